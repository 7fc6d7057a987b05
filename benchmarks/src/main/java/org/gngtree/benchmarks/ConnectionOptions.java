package org.gngtree.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.NodeRole;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that locate the cluster. By default, clients keep the Java client's timeouts and failover. */
final class ConnectionOptions {
    @Option(
            names = "--endpoint",
            split = ",",
            paramLabel = "URL",
            required = true,
            defaultValue = "${env:GNGTREE_ENDPOINT}",
            showDefaultValue = Visibility.NEVER,
            description = "Base URLs of nodes. Default: GNGTREE_ENDPOINT.")
    private List<String> endpoints = new ArrayList<>();

    @Option(names = "--token-file", description = "File with the bearer token. Default: the token in GNGTREE_TOKEN.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca-certificate",
            defaultValue = "${env:GNGTREE_CA_CERTIFICATE}",
            showDefaultValue = Visibility.NEVER,
            description = "PEM file of the cluster's CA. Default: GNGTREE_CA_CERTIFICATE.")
    private @Nullable Path caCertificate;

    @Option(
            names = "--discover-workers",
            description = "Send the load to the live workers that the cluster lists, not to --endpoint.")
    private boolean discoverWorkers;

    @Option(
            names = "--max-endpoints",
            description = "Send the load to at most this many endpoints, evenly spaced in the list.")
    private int maxEndpointCount = 60;

    @Option(names = "--no-query-retries", description = "Send each query once, so that refusals count as errors.")
    private boolean noQueryRetries;

    GngTreeClient createControlClient() throws IOException {
        return new GngTreeClient(createClientOptions(endpoints));
    }

    /** Returns a client that sends its queries to {@code queryEndpoints} in turn. */
    GngTreeClient createSpreadingClient(List<String> queryEndpoints) throws IOException {
        return new GngTreeClient(createClientOptions(queryEndpoints));
    }

    List<String> selectQueryEndpoints(ClusterApi api) {
        List<String> candidates = !discoverWorkers
                ? endpoints
                : api.getClusterStatus().nodes().stream()
                        .filter(node -> node.role() == NodeRole.WORKER && node.alive())
                        .map(ClusterStatus.Node::endpoint)
                        .toList();
        int count = Math.min(maxEndpointCount, candidates.size());
        return IntStream.range(0, count)
                .mapToObj(index -> candidates.get(index * candidates.size() / count))
                .toList();
    }

    /** Returns clients with separate connections. Client i starts at endpoint i, and fails over to the others. */
    List<ClusterApi> createQueryClients(List<String> queryEndpoints, int clientCount) throws IOException {
        ClientOptions defaults = createClientOptions(queryEndpoints);
        ClientOptions options = noQueryRetries ? defaults.withRetryTimeout(Duration.ZERO) : defaults;
        return IntStream.range(0, clientCount)
                .mapToObj(index -> new GngTreeClient(options).withFirstEndpoint(index))
                .toList();
    }

    private ClientOptions createClientOptions(List<String> urls) throws IOException {
        String token = tokenFile == null ? System.getenv("GNGTREE_TOKEN") : Files.readString(tokenFile);
        return ClientOptions.create(urls)
                .withToken(token == null || token.isBlank() ? null : token.strip())
                .withCaCertificate(caCertificate);
    }
}

package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.gngtree.api.AdoptionRequest;
import org.gngtree.api.ApiException;
import org.gngtree.api.NodeCluster;
import org.gngtree.api.NodeRole;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.console.Console;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.ConfigurationDirectory;
import org.gngtree.server.config.NodeConfiguration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Calls every node of a configuration itself, because nodes of different clusters exchange no messages. */
@Command(
        name = "adopt",
        description =
                "Move all running nodes to the cluster that a restore or a forced recovery has created. Repeat it for the nodes that it reports as missed.",
        footer = "On a loopback cluster, first start the nodes with 'cluster start --timeout 0', which reports them"
                + " as not ready.")
@SuppressWarnings("NullAway.Init") // Picocli sets required options.
final class AdoptCommand implements Callable<Integer> {
    /** Each node first searches for its former leader, which takes seconds. */
    private static final int CONCURRENCY = 512;

    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private final Console console;
    private final Map<String, String> missedReasons = new ConcurrentSkipListMap<>();

    @Parameters(paramLabel = "CLUSTER_ID", description = "The id that --restore or --force-recovery has printed.")
    UUID clusterId;

    @Option(
            names = "--configuration",
            required = true,
            paramLabel = "D",
            description = "The directory with cluster.json and ca.pem.")
    Path configurationDirectory;

    @Option(
            names = "--retry-timeout",
            paramLabel = "SECONDS",
            description = "How long to retry an unreachable node. Default: ${DEFAULT-VALUE}.")
    int retryTimeoutSeconds = 60;

    private record Result(UUID clusterId, int adoptedCount, List<MissedNode> missed) {}

    private record MissedNode(String name, String reason) {}

    AdoptCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException {
        ClusterConfiguration configuration = ClusterConfiguration.read(configurationDirectory);
        if (clusterId.equals(configuration.clusterId())) {
            throw new CommandFailure(clusterId
                    + " is the cluster_id of cluster.json; pass the id that --restore or --force-recovery has printed");
        }
        checkNodes(configuration, callNodes(configuration, GngTreeClient::getNodeCluster));
        int adoptedCount = callNodes(configuration, client -> {
                    client.adoptCluster(new AdoptionRequest(clusterId, configuration.clusterId()));
                    return true;
                })
                .size();
        console.printResult(new Result(
                clusterId,
                adoptedCount,
                missedReasons.entrySet().stream()
                        .map(entry -> new MissedNode(entry.getKey(), entry.getValue()))
                        .toList()));
        if (!missedReasons.isEmpty()) {
            throw new CommandFailure("the adoption has missed %s; remove the causes, and repeat this command"
                    .formatted(String.join(", ", missedReasons.keySet())));
        }
        return CommandLine.ExitCode.OK;
    }

    /** One node that hears a leader also protects those that are cut off from it. */
    private void checkNodes(ClusterConfiguration configuration, List<NodeCluster> nodes) {
        for (NodeCluster node : nodes) {
            if (node.configuredId().equals(configuration.clusterId())
                    && node.hearsLeader()
                    && !node.clusterId().equals(clusterId)) {
                throw new CommandFailure(
                        "no node was changed, because %s hears the leader of its cluster %s; to give that cluster up, stop its coordinators first"
                                .formatted(node.name(), node.clusterId()));
            }
        }
        List<NodeCluster> coordinators = nodes.stream()
                .filter(node -> node.role() == NodeRole.COORDINATOR)
                .toList();
        // The coordinator of a test restore can run at the address of a stopped original.
        if (coordinators.stream()
                .filter(node -> node.configuredId().equals(configuration.clusterId()))
                .noneMatch(node -> node.clusterId().equals(clusterId))) {
            Stream<String> states = Stream.concat(
                    coordinators.stream()
                            .map(node -> node.configuredId().equals(configuration.clusterId())
                                    ? node.name() + " runs in cluster " + node.clusterId()
                                    : node.name() + " has another cluster.json, with the cluster_id "
                                            + node.configuredId()),
                    configuration.getNodes(NodeRole.COORDINATOR).stream()
                            .map(NodeConfiguration::name)
                            .filter(missedReasons::containsKey)
                            .map(name -> name + ": " + missedReasons.get(name)));
            throw new CommandFailure("no node was changed, because no coordinator runs in cluster %s (%s)"
                    .formatted(clusterId, states.collect(Collectors.joining("; "))));
        }
    }

    /** Calls the nodes that have not been missed, and returns the results of those that succeed. */
    private <T> List<T> callNodes(ClusterConfiguration configuration, Function<GngTreeClient, T> call) {
        return configuration.nodes().stream()
                .filter(node -> !missedReasons.containsKey(node.name()))
                .gather(Gatherers.mapConcurrent(CONCURRENCY, node -> callNode(configuration, node, call)))
                .flatMap(Optional::stream)
                .toList();
    }

    private <T> Optional<T> callNode(
            ClusterConfiguration configuration, NodeConfiguration node, Function<GngTreeClient, T> call) {
        ClientOptions options = ClientOptions.create(List.of(configuration.getEndpoint(node)))
                .withToken(ConnectionOptions.readVariable("GNGTREE_TOKEN").orElse(null))
                .withCaCertificate(
                        configuration.security() == null
                                ? null
                                : new ConfigurationDirectory(configurationDirectory).getCaCertificateFile())
                .withRetryTimeout(Duration.ofSeconds(retryTimeoutSeconds));
        long deadlineNanos = System.nanoTime() + options.retryTimeout().toNanos();
        try (GngTreeClient client = new GngTreeClient(options)) {
            while (true) {
                try {
                    return Optional.of(call.apply(client));
                } catch (ApiException error) {
                    // The client does not retry a node that it has never reached, but this one may be starting.
                    if (!error.getCode().isRetryable() || System.nanoTime() - deadlineNanos >= 0) {
                        missedReasons.put(node.name(), String.valueOf(error.getMessage()));
                        return Optional.empty();
                    }
                    LockSupport.parkNanos(RETRY_DELAY.toNanos());
                }
            }
        }
    }
}

package org.gngtree.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that reaches a cluster. The token has no option, which would expose it to {@code ps}. */
final class ConnectionOptions {
    @Option(
            names = "--endpoint",
            paramLabel = "URL[,URL...]",
            description = "Base URLs of nodes. Default: GNGTREE_ENDPOINT.")
    @Nullable
    List<String> endpointLists;

    @Option(
            names = "--ca-certificate",
            paramLabel = "FILE",
            description = "The cluster's ca.pem. Default: GNGTREE_CA_CERTIFICATE.")
    @Nullable
    Path caCertificate;

    @Option(
            names = "--retry-timeout",
            paramLabel = "SECONDS",
            description = "How long to retry while the cluster is unavailable; 0 makes one attempt. Default: 60.")
    @Nullable
    Integer retryTimeoutSeconds;

    GngTreeClient createClient() {
        List<String> endpoints = Optional.ofNullable(endpointLists)
                .or(() -> readVariable("GNGTREE_ENDPOINT").map(List::of))
                .orElseThrow(
                        () -> new CommandFailure("no endpoint is set; pass --endpoint URL or set GNGTREE_ENDPOINT"))
                .stream()
                .flatMap(Pattern.compile("[,\\s]+")::splitAsStream)
                .filter(endpoint -> !endpoint.isEmpty())
                .toList();
        ClientOptions options = ClientOptions.create(endpoints)
                .withToken(readVariable("GNGTREE_TOKEN").orElse(null))
                .withCaCertificate(
                        caCertificate != null
                                ? caCertificate
                                : readVariable("GNGTREE_CA_CERTIFICATE")
                                        .map(Path::of)
                                        .orElse(null));
        return new GngTreeClient(
                retryTimeoutSeconds == null
                        ? options
                        : options.withRetryTimeout(Duration.ofSeconds(retryTimeoutSeconds)));
    }

    static Optional<String> readVariable(String name) {
        return Optional.ofNullable(System.getenv(name)).map(String::strip).filter(value -> !value.isEmpty());
    }
}

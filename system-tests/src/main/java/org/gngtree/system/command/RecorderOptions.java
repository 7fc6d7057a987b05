package org.gngtree.system.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.gngtree.system.history.RowBatch;
import org.gngtree.system.workload.ClusterAccess;
import org.gngtree.system.workload.WorkloadOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options of both recording commands. */
final class RecorderOptions {
    @Option(names = "--endpoint", required = true, split = ",", description = "Base URLs of the nodes.")
    List<String> endpoints = List.of();

    @Option(names = "--token-file", description = "File with the admin token. Default: variable GNGTREE_TOKEN.")
    @Nullable
    Path tokenFile;

    @Option(names = "--ca-certificate", defaultValue = "${env:GNGTREE_CA_CERTIFICATE}", description = "PEM file.")
    @Nullable
    Path caCertificate;

    @Option(names = "--output", description = "The history file to write.")
    Path output = Path.of("history.jsonl");

    @Option(names = "--dimension", description = "Values per row.")
    int dimension = 64;

    @Option(names = "--queries-per-second", description = "Upper limit of the total query rate.")
    double queriesPerSecond = 50;

    @Option(names = "--probes", description = "Distinct query vectors. The check takes probes times rows.")
    int probeCount = 200;

    @Option(names = "--settle-timeout-seconds", description = "Timeout of the first build and of the final calls.")
    int settleTimeoutSeconds = 600;

    ClusterAccess createAccess() throws IOException {
        String token = tokenFile == null
                ? System.getenv("GNGTREE_TOKEN")
                : Files.readString(tokenFile).strip();
        return new ClusterAccess(endpoints, token, caCertificate);
    }

    WorkloadOptions createWorkloadOptions(
            String dataset, RowBatch rows, int queryClientCount, int writeTimeoutSeconds) {
        return new WorkloadOptions(
                dataset,
                dimension,
                rows,
                queryClientCount,
                queriesPerSecond,
                probeCount,
                Duration.ofSeconds(writeTimeoutSeconds),
                Duration.ofSeconds(settleTimeoutSeconds));
    }

    static void printStage(String message) {
        System.err.println(Instant.now().getEpochSecond() + " " + message);
    }
}

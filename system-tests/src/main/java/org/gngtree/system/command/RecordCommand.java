package org.gngtree.system.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.gngtree.api.BuildRequest;
import org.gngtree.system.history.HistoryHeader;
import org.gngtree.system.history.HistoryWriter;
import org.gngtree.system.workload.ClusterAccess;
import org.gngtree.system.workload.Workload;
import org.gngtree.system.workload.WorkloadOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the workload against a cluster while something else injects faults. */
@Command(
        name = "record",
        showDefaultValues = true,
        description = "Creates a dataset, commits a first version, runs the clients for the duration, "
                + "and then waits for open calls and builds and reads the final state.")
final class RecordCommand implements Callable<Integer> {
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

    @Option(names = "--dataset", description = "The name of a dataset that does not exist yet.")
    String dataset = "history-" + Instant.now().getEpochSecond();

    @Option(names = "--duration-seconds", description = "Run time after the first version is committed.")
    int durationSeconds = 120;

    @Option(names = "--clients", description = "Concurrent clients, of which 6 write and poll.")
    int clientCount = 60;

    @Option(names = "--rows", description = "Initial row count.")
    long rowCount = 1_000_000;

    @Option(names = "--append-rows", description = "Mean row count of each later append.")
    int appendRowCount = 2_000;

    @Option(names = "--dimension", description = "Values per row.")
    int dimension = 64;

    @Option(names = "--leaf-size", description = "Leaf size of the builds.")
    int leafSize = BuildRequest.DEFAULT_LEAF_SIZE;

    @Option(names = "--queries-per-second", description = "Upper limit of the total query rate.")
    double queriesPerSecond = 50;

    @Option(names = "--probes", description = "Distinct query vectors. The check takes probes times rows.")
    int probeCount = 200;

    @Option(names = "--write-interval-seconds", description = "Mean pause between appends and between builds.")
    int writeIntervalSeconds = 2;

    @Option(names = "--write-timeout-seconds", description = "Timeout of one attempt to write or verify.")
    int writeTimeoutSeconds = 60;

    @Option(names = "--settle-timeout-seconds", description = "Timeout of the first build and of the final calls.")
    int settleTimeoutSeconds = 600;

    @Option(names = "--seed", description = "Seed of the rows and of the clients' choices.")
    long seed = 1;

    @Override
    public Integer call() throws IOException, InterruptedException, TimeoutException {
        String token = tokenFile == null
                ? System.getenv("GNGTREE_TOKEN")
                : Files.readString(tokenFile).strip();
        WorkloadOptions options = new WorkloadOptions(
                dataset,
                seed,
                clientCount,
                dimension,
                rowCount,
                appendRowCount,
                leafSize,
                queriesPerSecond,
                probeCount,
                Duration.ofSeconds(writeIntervalSeconds),
                Duration.ofSeconds(writeTimeoutSeconds),
                Duration.ofSeconds(settleTimeoutSeconds));
        try (HistoryWriter writer = new HistoryWriter(output, HistoryHeader.create(dataset, dimension));
                Workload workload = new Workload(new ClusterAccess(endpoints, token, caCertificate), options, writer)) {
            printStage("building the first version of dataset " + dataset);
            workload.startClients();
            printStage("clients started");
            Thread.sleep(Duration.ofSeconds(durationSeconds));
            printStage("clients stopping; all faults must end now");
            workload.stopClientsAndAudit();
            printStage("wrote " + output);
        }
        return 0;
    }

    private static void printStage(String message) {
        System.err.println(Instant.now().getEpochSecond() + " " + message);
    }
}

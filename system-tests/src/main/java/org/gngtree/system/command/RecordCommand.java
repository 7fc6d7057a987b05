package org.gngtree.system.command;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.gngtree.api.BuildRequest;
import org.gngtree.system.history.HistoryHeader;
import org.gngtree.system.history.HistoryWriter;
import org.gngtree.system.history.RowBatch;
import org.gngtree.system.workload.Workload;
import org.gngtree.system.workload.WorkloadOptions;
import org.gngtree.system.workload.WriteOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the workload against a cluster while something else injects faults. */
@Command(
        name = "record",
        showDefaultValues = true,
        description = "Creates a dataset, commits a first version, runs the clients for the duration, "
                + "and then waits for open calls and builds and reads the final state.")
final class RecordCommand implements Callable<Integer> {
    @Mixin
    RecorderOptions common = new RecorderOptions();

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

    @Option(names = "--leaf-size", description = "Leaf size of the builds.")
    int leafSize = BuildRequest.DEFAULT_LEAF_SIZE;

    @Option(names = "--write-interval-seconds", description = "Mean pause between appends and between builds.")
    int writeIntervalSeconds = 2;

    @Option(names = "--write-timeout-seconds", description = "Timeout of one attempt to write or verify.")
    int writeTimeoutSeconds = 60;

    @Option(names = "--seed", description = "Seed of the rows and of the clients' choices.")
    long seed = 1;

    @Option(
            names = "--extended",
            description = "Also use labels, file removal, batches, pages, row reads and a schedule.")
    boolean extended;

    @Option(
            names = "--worker-file",
            description =
                    "With --extended, the workers also import this path. On each of them it must hold the output of "
                            + "'gngtree generate' for skewed rows with --append-rows, --seed and --dimension.")
    @Nullable
    String workerFile;

    @Override
    public Integer call() throws IOException, InterruptedException, TimeoutException {
        WorkloadOptions options = common.createWorkloadOptions(
                dataset,
                new RowBatch(seed, 0, rowCount),
                clientCount - Workload.CONTROL_CLIENT_COUNT,
                writeTimeoutSeconds);
        WriteOptions writes = new WriteOptions(
                appendRowCount, leafSize, Duration.ofSeconds(writeIntervalSeconds), extended, workerFile);
        try (HistoryWriter writer =
                        new HistoryWriter(common.output, HistoryHeader.create(dataset, common.dimension, extended));
                Workload workload = new Workload(common.createAccess(), options, writes, writer)) {
            RecorderOptions.printStage("building the first version of dataset " + dataset);
            workload.startClients();
            RecorderOptions.printStage("clients started");
            Thread.sleep(Duration.ofSeconds(durationSeconds));
            RecorderOptions.printStage("clients stopping; all faults must end now");
            workload.stopClientsAndAudit();
            RecorderOptions.printStage("wrote " + common.output);
        }
        return 0;
    }
}

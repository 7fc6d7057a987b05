package org.gngtree.system.command;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.gngtree.system.history.HistoryHeader;
import org.gngtree.system.history.HistoryWriter;
import org.gngtree.system.history.RowBatch;
import org.gngtree.system.workload.RebuildWorkload;
import org.gngtree.system.workload.WorkloadOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Records one rebuild of an existing dataset while something else injects faults. */
@Command(
        name = "record-rebuild",
        showDefaultValues = true,
        description = "Repeats the build of a generated dataset's latest version while clients query and poll, "
                + "and then verifies the new version.")
final class RecordRebuildCommand implements Callable<Integer> {
    @Mixin
    RecorderOptions common = new RecorderOptions();

    @Option(names = "--dataset", required = true, description = "A dataset from one unsorted 'dataset generate'.")
    String dataset = "";

    @Option(names = "--rows", required = true, description = "The count that the dataset was generated with.")
    long rowCount;

    @Option(names = "--distribution", description = "The distribution that the dataset was generated with.")
    String distribution = RowBatch.DEFAULT_DISTRIBUTION;

    @Option(names = "--seed", description = "The seed that the dataset was generated with.")
    long seed = 1;

    @Option(names = "--clients", description = "Query clients. Four more clients submit and poll.")
    int queryClientCount = 60;

    @Option(names = "--margin-seconds", description = "Run time of the clients before and after the build.")
    int marginSeconds = 5;

    @Option(names = "--write-timeout-seconds", description = "Timeout of one attempt to submit or verify.")
    int writeTimeoutSeconds = 300;

    @Override
    public Integer call() throws IOException, InterruptedException, TimeoutException {
        RowBatch rows = new RowBatch(distribution, seed, 0, rowCount, false);
        WorkloadOptions options = common.createWorkloadOptions(dataset, rows, queryClientCount, writeTimeoutSeconds);
        HistoryHeader header = HistoryHeader.createForRebuild(dataset, common.dimension, rows);
        try (HistoryWriter writer = new HistoryWriter(common.output, header);
                RebuildWorkload workload =
                        new RebuildWorkload(common.createAccess(), options, writer, RecorderOptions::printStage)) {
            workload.runRebuild(Duration.ofSeconds(marginSeconds));
            RecorderOptions.printStage("wrote " + common.output);
        }
        return 0;
    }
}

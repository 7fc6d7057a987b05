package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.loopback.ClusterShape;
import org.gngtree.cli.loopback.LoopbackCluster;
import org.gngtree.cli.loopback.LoopbackStatus;
import org.gngtree.client.GngTreeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = "Run a cluster on this machine, one process per node, or upgrade any cluster.",
        synopsisSubcommandLabel = "COMMAND")
final class ClusterCommands {
    static final int DEFAULT_TIMEOUT_SECONDS = 180;
    private static final String DIRECTORY_DESCRIPTION = "Holds the cluster's configuration, data and logs.";

    private final Console console;

    ClusterCommands(Console console) {
        this.console = console;
    }

    @Command(
            name = "start",
            description = "Create the cluster if needed, start the nodes that are down and wait until ready.",
            footer = {
                "The nodes share half of the machine's memory, but each gets a heap limit of 1 to 4 GiB, so many"
                        + " busy nodes can exhaust a small machine. -Xmx in GNGTREE_JAVA_OPTIONS overrides the limit. The"
                        + " command waits only 5 s for a paused node, provided that there is a leader.",
                "D holds cluster.json and the directories nodes, logs and pids. A new cluster speaks plain HTTP on"
                        + " loopback. If D has tokens, admin.token or query.token must be valid."
            })
    void startCluster(
            @Option(names = "--directory", required = true, paramLabel = "D", description = DIRECTORY_DESCRIPTION)
                    Path directory,
            @Option(
                            names = "--workers",
                            paramLabel = "N",
                            description = "Default: " + ClusterShape.DEFAULT_WORKER_COUNT
                                    + ". A larger number adds workers to an existing cluster.")
                    @Nullable
                    Integer workerCount,
            @Option(
                            names = "--coordinators",
                            paramLabel = "N",
                            description = "Default: " + ClusterShape.DEFAULT_COORDINATOR_COUNT + ".")
                    @Nullable
                    Integer coordinatorCount,
            @Option(
                            names = "--zones",
                            paramLabel = "N",
                            description = "Spread new nodes over this many failure zones. Default: one zone.")
                    @Nullable
                    Integer zoneCount,
            @Option(
                            names = "--port",
                            paramLabel = "P",
                            description = "The first port; each node takes three. Default: a free range.")
                    @Nullable
                    Integer firstPort,
            @Option(
                            names = "--timeout",
                            paramLabel = "SECONDS",
                            defaultValue = "" + DEFAULT_TIMEOUT_SECONDS,
                            description = "How long to wait. Default: ${DEFAULT-VALUE}.")
                    int timeoutSeconds)
            throws IOException, InterruptedException {
        ClusterShape shape = new ClusterShape(coordinatorCount, workerCount, zoneCount, firstPort);
        printStatus(LoopbackCluster.startCluster(directory, shape, "", Duration.ofSeconds(timeoutSeconds)));
    }

    @Command(
            name = "status",
            description = "Show the nodes and their processes.",
            footer = "A node is 'ready', 'joining' if it answers but has not caught up, 'unresponsive' if its process"
                    + " is paused or does not answer within 30 s, or 'down' without a process.")
    void showCluster(
            @Option(names = "--directory", required = true, paramLabel = "D", description = DIRECTORY_DESCRIPTION)
                    Path directory)
            throws IOException {
        try (LoopbackCluster cluster = LoopbackCluster.open(directory)) {
            printStatus(cluster.getStatus());
        }
    }

    @Command(
            name = "stop",
            description = "End the processes and keep the data.",
            footer = "It signals only processes whose command line names a data directory in D, and fails if another"
                    + " process keeps one locked. Stop a cluster before moving D.")
    void stopCluster(
            @Option(names = "--directory", required = true, paramLabel = "D", description = DIRECTORY_DESCRIPTION)
                    Path directory)
            throws IOException, InterruptedException {
        try (LoopbackCluster cluster = LoopbackCluster.open(directory)) {
            cluster.stopNodes();
            printStatus(cluster.getStatus());
        }
    }

    @Command(
            name = "finalize-upgrade",
            description =
                    "Raise the feature level once all nodes run the new release. The previous one then cannot return.")
    void finalizeUpgrade(@Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.finalizeUpgrade(null));
        }
    }

    private void printStatus(LoopbackStatus status) {
        console.printResult(status, "name", "role", "zone", "state", "leader", "pid", "release", "data_directory");
    }
}

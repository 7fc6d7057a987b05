package org.gngtree.cli;

import java.util.Map;
import org.gngtree.api.BuildProfile;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.profile.ChromeTrace;
import org.gngtree.cli.profile.ProfileReport;
import org.gngtree.client.GngTreeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "build", description = "Submit and follow index builds.", synopsisSubcommandLabel = "COMMAND")
final class BuildCommands {
    private static final String WAIT_DESCRIPTION =
            "Show progress until the build ends, and fail unless it is committed.";

    private final Console console;

    BuildCommands(Console console) {
        this.console = console;
    }

    @Command(
            name = "submit",
            description = "Queue a build of the dataset's current rows.",
            footer = "Interrupting the command does not cancel the build.")
    void submitBuild(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Mixin BuildOptions buildOptions,
            @Option(
                            names = "--idempotency-key",
                            paramLabel = "KEY",
                            description = "Submissions with the same key, of printable ASCII, create one build.")
                    @Nullable
                    String idempotencyKey,
            @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean wait,
            @Mixin ConnectionOptions connection)
            throws InterruptedException {
        try (GngTreeClient client = connection.createClient()) {
            printBuild(client, client.submitBuild(name, buildOptions.createRequest(), idempotencyKey), wait);
        }
    }

    @Command(name = "status", description = "Show a build.")
    void showBuild(
            @Parameters(paramLabel = "ID", description = "The build.") long buildId,
            @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean wait,
            @Mixin ConnectionOptions connection)
            throws InterruptedException {
        try (GngTreeClient client = connection.createClient()) {
            printBuild(client, client.getBuild(buildId), wait);
        }
    }

    @Command(name = "list", description = "List the builds in submission order.")
    void listBuilds(@Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(
                    Map.of("builds", client.listBuilds()),
                    "id",
                    "dataset",
                    "row_count",
                    "state",
                    "progress",
                    "phase",
                    "version",
                    "elapsed_seconds");
        }
    }

    @Command(
            name = "profile",
            description = "Show the time and the resources that each worker used in each phase.",
            footer =
                    "Nodes keep the last four builds until they restart; incomplete_workers names those that lack this"
                            + " one. A phase with little idle time is limited by the processors. A max_cpu_seconds far above the"
                            + " mean indicates skew. Much idle time on every worker indicates barriers, the disk or the network.")
    void showProfile(
            @Parameters(paramLabel = "ID", description = "A running or recent build.") long buildId,
            @Mixin ConnectionOptions connection) {
        console.printResult(ProfileReport.create(fetchProfile(buildId, connection)));
    }

    @Command(
            name = "trace",
            description = "Print the tasks of each node as a Chrome trace, which Perfetto opens.",
            footer = "The first process has the phases, and each node is a further one. Its counters are the mean rates"
                    + " in each phase.")
    void printTrace(
            @Parameters(paramLabel = "ID", description = "A running or recent build.") long buildId,
            @Mixin ConnectionOptions connection) {
        console.printJsonLine(ChromeTrace.convertProfile(fetchProfile(buildId, connection)));
    }

    @Command(name = "cancel", description = "Cancel a queued or running build.")
    void cancelBuild(
            @Parameters(paramLabel = "ID", description = "The build.") long buildId,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.cancelBuild(buildId));
        }
    }

    private static BuildProfile fetchProfile(long buildId, ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            BuildProfile profile = client.getBuildProfile(buildId);
            if (profile.phases().isEmpty()
                    && profile.nodes().stream().allMatch(node -> node.spans().isEmpty())) {
                throw new CommandFailure("no node has a profile of build " + buildId
                        + "; a node keeps those of the last four builds that started, until it restarts");
            }
            return profile;
        }
    }

    private void printBuild(ClusterApi client, BuildStatus build, boolean wait) throws InterruptedException {
        BuildStatus status = wait ? BuildMonitor.awaitBuild(client, build, console) : build;
        console.printResult(status);
        if (wait) {
            BuildMonitor.checkCommitted(status);
        }
    }
}

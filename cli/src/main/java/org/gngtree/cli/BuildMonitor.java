package org.gngtree.cli;

import java.time.Duration;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.console.ProgressBar;

/** Follows a build with a progress bar. */
final class BuildMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private BuildMonitor() {}

    /** Returns the status of {@code build} once its state is final. */
    static BuildStatus awaitBuild(ClusterApi client, BuildStatus build, Console console) throws InterruptedException {
        BuildStatus status = build;
        try (ProgressBar progressBar = console.startProgressBar("build " + build.id())) {
            while (!status.state().isFinal()) {
                String reason = status.waitingReason();
                progressBar.updateProgress(
                        status.progress(), reason == null ? status.phase() : status.phase() + ", waiting: " + reason);
                Thread.sleep(POLL_INTERVAL);
                status = client.getBuild(build.id());
            }
            return status;
        } catch (ApiException exception) {
            throw new CommandFailure(
                    "cannot follow build " + build.id() + ", which is not cancelled by this", exception);
        }
    }

    static void checkCommitted(BuildStatus build) {
        if (build.state() != BuildState.COMMITTED) {
            String outcome = build.state() == BuildState.CANCELLED ? "was cancelled" : "failed: " + build.error();
            throw new CommandFailure("build " + build.id() + " " + outcome);
        }
    }
}

package org.gngtree.system.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildStatus;
import org.gngtree.system.history.Operation;

/**
 * Repeats the build of an existing dataset's latest version once, while clients query and poll. It stores only that one
 * version and ends soon after the commit, so it suits clusters whose disks and time are scarce.
 */
public final class RebuildWorkload implements AutoCloseable {
    private static final int MAX_POLL_INTERVAL_MILLIS = 250;
    private static final Duration VERIFY_INTERVAL = Duration.ofSeconds(5);

    /** The only build may end within a second, and must be read often enough meanwhile. */
    private static final Duration STATUS_POLL_INTERVAL = Duration.ofMillis(10);

    private final Session session;
    private final Consumer<String> stageListener;
    private final List<Operation> submissions = new CopyOnWriteArrayList<>();

    /** {@code stageListener} receives a line at the submission, at each phase of the build, and at its end. */
    public RebuildWorkload(
            ClusterAccess access, WorkloadOptions options, Consumer<Operation> listener, Consumer<String> stageListener)
            throws IOException {
        this.session = Session.open(access, options, true, listener);
        this.stageListener = stageListener;
    }

    /** Runs the clients from {@code margin} before the submission until {@code margin} after the end of the build. */
    public void runRebuild(Duration margin) throws InterruptedException, TimeoutException {
        ClientThreads threads = session.threads();
        AtomicReference<BuildStatus> reference = new AtomicReference<>();
        threads.runTask("the inspection", () -> reference.set(new DatasetInspector(session).findReferenceBuild()));
        long firstVersion = session.state().getLatestVersion();
        StatusPollers.startClients(session, STATUS_POLL_INTERVAL);
        QueryClient.startClients(session, new QueryPool(session.options(), false), firstVersion);
        stageListener.accept("clients started");
        Thread.sleep(margin);
        threads.runTask("the rebuild", () -> repeatBuild(Objects.requireNonNull(reference.get())));
        Thread.sleep(margin);
        // A query to a machine that has just disappeared ends only at its timeout, so the audit does not wait for it.
        threads.requestStop();
        stageListener.accept("clients stopping; verifying");
        Auditor auditor = new Auditor(session, VERIFY_INTERVAL);
        threads.runTask("the audit", () -> auditor.auditCluster(submissions, firstVersion + 1));
        threads.awaitClients();
    }

    @Override
    public void close() {
        session.close();
    }

    private void repeatBuild(BuildStatus reference) throws InterruptedException {
        RetryingClient client = session.createClient("submitter");
        Operation submission = client.callWithConcurrentDuplicate(
                session.requests().submitBuild(new BuildRequest(reference.seed(), null, reference.leafSize())));
        submissions.add(submission);
        BuildStatus build = submission.parseRequiredReply(BuildStatus.class);
        stageListener.accept("submitted build " + build.id());
        // The interval grows from 1 ms, so that a build of a second has enough readings for MONOTONIC_PROGRESS.
        for (int pollCount = 1; !build.state().isFinal(); pollCount++) {
            Thread.sleep(Math.min(pollCount, MAX_POLL_INTERVAL_MILLIS));
            String previousPhase = build.phase();
            build = client.callUntilDecided(session.requests().getBuild(build.id()))
                    .parseRequiredReply(BuildStatus.class);
            if (!build.phase().equals(previousPhase)) {
                stageListener.accept("phase " + build.phase());
                client.repeatCall(submission);
            }
        }
        stageListener.accept("build %d ended after %s s with tree_digest %s; build %d had %s"
                .formatted(
                        build.id(),
                        build.elapsedSeconds(),
                        build.treeDigest(),
                        reference.id(),
                        reference.treeDigest()));
    }
}

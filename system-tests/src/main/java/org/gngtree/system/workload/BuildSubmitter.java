package org.gngtree.system.workload;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.DatasetStatus;
import org.gngtree.system.history.Operation;

/**
 * The only client that submits, cancels and rolls back. Every submission has its own seed, which identifies its build
 * even if the reply is lost. A rollback runs only between builds, so its reply names the version that it published.
 */
final class BuildSubmitter {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final int[] PARTITION_COUNTS = {1, 7, 64};

    private final RetryingClient client;
    private final Requests requests;
    private final int leafSize;
    private final List<Operation> submissions = new CopyOnWriteArrayList<>();
    private int roundCount;

    BuildSubmitter(Session session, int leafSize) {
        this.client = session.createClient("submitter");
        this.requests = session.requests();
        this.leafSize = leafSize;
    }

    List<Operation> getSubmissions() {
        return List.copyOf(submissions);
    }

    /** Submits one build and returns the last reply about it. */
    Operation runBuild() throws InterruptedException {
        return awaitFinalState(submitBuild());
    }

    /** Commits one build. Some rounds also cancel a second build or roll back. */
    void runRound() throws InterruptedException {
        int roundIndex = roundCount++ % 4;
        if (roundIndex == 1) {
            Operation cancelled = submitBuild();
            Operation queued = submitBuild();
            cancelBuild(cancelled);
            awaitFinalState(cancelled);
            awaitFinalState(queued);
        } else {
            runBuild();
        }
        if (roundIndex == 2) {
            rollBackDataset();
        }
    }

    private Operation submitBuild() throws InterruptedException {
        int choice = client.getRandom().nextInt(2 * PARTITION_COUNTS.length);
        Integer partitionCount = choice < PARTITION_COUNTS.length ? PARTITION_COUNTS[choice] : null;
        BuildRequest build = new BuildRequest(submissions.size() + 1L, partitionCount, leafSize);
        Operation submission = client.callWithDuplicate(requests.submitBuild(build));
        submissions.add(client.repeatCall(submission));
        return submission;
    }

    /** Cancels once the build passes a random progress, so that some cancellations race with the commit. */
    private void cancelBuild(Operation submission) throws InterruptedException {
        double minProgress = client.getRandom().nextDouble();
        for (BuildStatus build : pollUntil(submission, status -> status.progress() >= minProgress)
                .parseBuilds()) {
            client.callUntilDecided(requests.cancelBuild(build.id()));
        }
    }

    private void rollBackDataset() throws InterruptedException {
        List<DatasetStatus.Version> versions = client.callUntilDecided(requests.getDataset())
                .parseDataset()
                .map(DatasetStatus::versions)
                .orElse(List.of());
        if (versions.size() > 1) {
            client.callWithDuplicate(
                    requests.rollBackDataset(versions.getFirst().version()));
        }
    }

    private Operation awaitFinalState(Operation submission) throws InterruptedException {
        return pollUntil(submission, status -> false);
    }

    /** Polls until the build meets {@code condition}, is final, or is refused. */
    private Operation pollUntil(Operation submission, Predicate<BuildStatus> condition) throws InterruptedException {
        Operation latest = submission;
        while (latest.hasSucceeded()) {
            BuildStatus build = latest.parseReply(BuildStatus.class);
            if (build.state().isFinal() || condition.test(build)) {
                break;
            }
            Thread.sleep(POLL_INTERVAL);
            latest = client.callUntilDecided(requests.getBuild(build.id()));
        }
        return latest;
    }
}

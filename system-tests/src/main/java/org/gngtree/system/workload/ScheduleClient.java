package org.gngtree.system.workload;

import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.system.history.HistoryHeader;
import org.gngtree.system.history.Operation;
import org.jspecify.annotations.Nullable;

/** Keeps a schedule that rebuilds a small second dataset every minute, and reads its status. */
final class ScheduleClient {
    private static final int ROW_COUNT = 2_000;
    private static final int LEAF_SIZE = 100;
    private static final long BUILD_SEED = 77;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final Session session;
    private final Requests requests;
    private final RetryingClient client;
    private @Nullable Operation creation;

    ScheduleClient(Session session) {
        this.session = session;
        this.requests = session.requests();
        this.client = session.createClient("schedule");
    }

    void startSchedule() throws InterruptedException {
        client.callUntilDecided(requests.generateScheduledDataset(
                session.options().initialRows().getSlice(0, ROW_COUNT)));
        BuildRequest build = new BuildRequest(BUILD_SEED, null, LEAF_SIZE);
        creation = client.callWithDuplicate(requests.setSchedule(new ScheduleRequest("* * * * *", null, build, null)));
    }

    void startPolling() {
        session.threads().startClient("schedule", POLL_INTERVAL, this::readSchedule);
    }

    /**
     * Waits until the schedule has run and no run is due, deletes it, and waits for its builds. A duplicate of the
     * request that set it then arrives late, and must have no effect.
     */
    void finishSchedule() throws InterruptedException {
        while (isRunPending(readSchedule())) {
            Thread.sleep(POLL_INTERVAL);
        }
        client.callWithDuplicate(requests.deleteSchedule());
        client.repeatCall(Objects.requireNonNull(creation));
        readSchedule();
        String dataset = session.options().dataset() + HistoryHeader.SCHEDULED_DATASET_SUFFIX;
        while (client.callUntilDecided(requests.listBuilds()).parseBuilds().stream()
                .anyMatch(build ->
                        build.dataset().equals(dataset) && !build.state().isFinal())) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private Operation readSchedule() throws InterruptedException {
        return client.callUntilDecided(requests.getSchedule());
    }

    private static boolean isRunPending(Operation read) {
        if (!read.hasSucceeded()) {
            return false;
        }
        ScheduleStatus status = read.parseReply(ScheduleStatus.class);
        return status.lastBuild() == null || status.nextDueTime().isBefore(Instant.now());
    }
}

package org.gngtree.system.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.gngtree.system.history.Operation;

/**
 * Concurrent clients that create one dataset and append, build, cancel, roll back, verify, poll and query it. The
 * workload judges nothing: it passes every exchange to a listener, and the checker reads them afterwards.
 */
public final class Workload implements AutoCloseable {
    /** The appender, the build submitter, the verifier and the pollers. */
    public static final int CONTROL_CLIENT_COUNT = 3 + StatusPollers.CLIENT_COUNT;

    private static final int VERIFY_INTERVAL_FACTOR = 8;
    private static final int EXTENDED_QUERY_CLIENT_COUNT = 3;
    private static final Duration EXTENDED_READ_INTERVAL = Duration.ofMillis(750);

    private final Session session;
    private final WriteOptions writes;
    private final Appender appender;
    private final BuildSubmitter submitter;
    private final ScheduleClient schedule;

    public Workload(ClusterAccess access, WorkloadOptions options, WriteOptions writes, Consumer<Operation> listener)
            throws IOException {
        this.session = Session.open(access, options, false, listener);
        this.writes = writes;
        this.appender = new Appender(session, writes);
        this.submitter = new BuildSubmitter(session, writes.leafSize());
        this.schedule = new ScheduleClient(session);
    }

    public Recorder getRecorder() {
        return session.recorder();
    }

    public Requests getRequests() {
        return session.requests();
    }

    /** Generates the initial rows, commits the first version, and then starts all clients. */
    public void startClients() throws InterruptedException, TimeoutException {
        ClientThreads threads = session.threads();
        threads.runTask("the first build", this::commitFirstVersion);
        threads.startClient("appender", writes.interval(), appender::changeRows);
        threads.startClient("submitter", writes.interval(), submitter::runRound);
        RetryingClient verifier = session.createClient("verifier");
        threads.startClient(
                "verifier",
                writes.interval().multipliedBy(VERIFY_INTERVAL_FACTOR),
                () -> verifier.callUntilDecided(
                        getRequests().verifyVersion(session.state().getLatestVersion())));
        StatusPollers.startClients(session);
        QueryPool pool = new QueryPool(session.options(), true);
        QueryClient.startClients(session, pool, 1);
        if (writes.extended()) {
            startExtendedClients(pool);
        }
    }

    /** Adds clients that delete rows of another dataset. */
    public void startDeletions() throws InterruptedException, TimeoutException {
        new DeletionClient(session).startClients();
    }

    /** Adds a client that exports and restores the dataset of {@link #startDeletions}. */
    public void startExports() {
        new ExportClient(session).startClient();
    }

    /** Lets every client finish its call or build, and then reads the final state. All faults must have ended. */
    public void stopClientsAndAudit() throws InterruptedException, TimeoutException {
        session.threads().requestStop();
        session.threads().awaitClients();
        if (writes.extended()) {
            session.threads().runTask("the end of the schedule", schedule::finishSchedule);
        }
        Auditor auditor = new Auditor(session, writes.interval());
        session.threads().runTask("the audit", () -> auditor.auditCluster(submitter.getSubmissions(), 1));
    }

    @Override
    public void close() {
        session.close();
    }

    private void startExtendedClients(QueryPool pool) throws InterruptedException, TimeoutException {
        ClientThreads threads = session.threads();
        threads.runTask("the start of the schedule", schedule::startSchedule);
        schedule.startPolling();
        threads.startClient("row-reader", EXTENDED_READ_INTERVAL, new RowReader(session)::readRows);
        QueryClient filtering = new QueryClient("filters", session, pool, session.assignEndpoints(0, 1), 1);
        threads.startClient("filters", EXTENDED_READ_INTERVAL, filtering::runFilteredBatch);
        QueryClient unindexed = new QueryClient("unindexed", session, pool, session.assignEndpoints(0, 1), 1);
        threads.startClient("unindexed", EXTENDED_READ_INTERVAL, unindexed::runUnindexedBatch);
        QueryClient identifier = new QueryClient("candidates", session, pool, session.assignEndpoints(0, 1), 1);
        threads.startClient("candidates", EXTENDED_READ_INTERVAL, identifier::findCandidates);
        for (int index = 0; index < EXTENDED_QUERY_CLIENT_COUNT; index++) {
            List<String> endpoints = session.assignEndpoints(index, EXTENDED_QUERY_CLIENT_COUNT);
            String name = "batch-and-page-" + index;
            QueryClient client = new QueryClient(name, session, pool, endpoints, 1);
            threads.startClient(name, EXTENDED_READ_INTERVAL, () -> {
                client.runBatch();
                client.readPages();
            });
        }
    }

    private void commitFirstVersion() throws InterruptedException {
        Operation last = appender.generateInitialRows();
        if (last.hasSucceeded()) {
            last = submitter.runBuild();
        }
        if (session.state().getLatestVersion() == 0) {
            throw new IllegalStateException("no version was committed: " + last.describeExchange() + last.reply());
        }
    }
}

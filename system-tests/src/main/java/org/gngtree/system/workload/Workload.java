package org.gngtree.system.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.VerifyReport;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.Request;

/**
 * Concurrent clients that append, build, cancel, roll back, verify, poll and query one dataset. The workload judges
 * nothing: it passes every exchange to a listener, and the checker reads them afterwards.
 */
public final class Workload implements AutoCloseable {
    private static final int POLLER_COUNT = 3;

    /** The appender, the build submitter, the verifier and the pollers. */
    public static final int CONTROL_CLIENT_COUNT = 3 + POLLER_COUNT;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int VERIFY_INTERVAL_FACTOR = 8;

    private final WorkloadOptions options;
    private final Recorder recorder;
    private final Requests requests;
    private final Appender appender;
    private final BuildSubmitter submitter;
    private final AtomicLong latestVersion = new AtomicLong();
    private final AtomicLong latestBuildId = new AtomicLong();
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, Future<?>> clients = new LinkedHashMap<>();

    public Workload(ClusterAccess access, WorkloadOptions options, Consumer<Operation> listener) throws IOException {
        this.options = options;
        this.requests = new Requests(options.dataset(), options.dimension());
        this.recorder = new Recorder(access, options.dimension(), listener.andThen(this::observeReply));
        this.appender = new Appender(new RetryingClient("appender", recorder, options), requests, options);
        this.submitter = new BuildSubmitter(new RetryingClient("submitter", recorder, options), requests, options);
    }

    public Recorder getRecorder() {
        return recorder;
    }

    public Requests getRequests() {
        return requests;
    }

    /** Generates the initial rows, commits the first version, and then starts all clients. */
    public void startClients() throws InterruptedException, TimeoutException {
        awaitTask("the first build", submitTask(this::commitFirstVersion), options.settleTimeout());
        startClient("appender", options.writeInterval(), appender::appendBatch);
        startClient("submitter", options.writeInterval(), submitter::runRound);
        RetryingClient verifier = new RetryingClient("verifier", recorder, options);
        startClient(
                "verifier",
                options.writeInterval().multipliedBy(VERIFY_INTERVAL_FACTOR),
                () -> verifier.callUntilDecided(requests.verifyVersion(latestVersion.get())));
        for (int index = 0; index < POLLER_COUNT; index++) {
            String name = "poller-" + index;
            Random random = createRandom(name);
            List<String> endpoints = assignEndpoints(index, POLLER_COUNT);
            startClient(name, POLL_INTERVAL, () -> pollStatus(name, endpoints, random));
        }
        QueryPool pool = new QueryPool(options);
        int queryClientCount = options.clientCount() - CONTROL_CLIENT_COUNT;
        Duration queryInterval = Duration.ofNanos((long) (1e9 * queryClientCount / options.queriesPerSecond()));
        for (int index = 0; index < queryClientCount; index++) {
            String name = "query-" + index;
            QueryClient client = new QueryClient(
                    name, recorder, requests, pool, assignEndpoints(index, queryClientCount), createRandom(name));
            startClient(name, queryInterval, () -> client.runQuery(latestVersion.get()));
        }
    }

    /** Lets every client finish its call or build, and then reads the final state. All faults must have ended. */
    public void stopClientsAndAudit() throws InterruptedException, TimeoutException {
        stopSignal.countDown();
        for (Map.Entry<String, Future<?>> client : clients.entrySet()) {
            awaitTask("client " + client.getKey(), client.getValue(), options.settleTimeout());
        }
        awaitTask("the audit", submitTask(this::auditCluster), options.settleTimeout());
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
        recorder.close();
    }

    private void commitFirstVersion() throws InterruptedException {
        Operation last = appender.generateInitialRows();
        if (last.hasSucceeded()) {
            last = submitter.runBuild();
        }
        if (latestVersion.get() == 0) {
            throw new IllegalStateException("no version was committed: " + last.describeExchange() + last.reply());
        }
    }

    private void auditCluster() throws InterruptedException {
        RetryingClient auditor = new RetryingClient(Operation.AUDITOR, recorder, options);
        for (Operation submission : submitter.getSubmissions()) {
            auditor.repeatCall(submission);
        }
        auditor.callUntilDecided(requests.listBuilds());
        List<DatasetStatus.Version> versions = auditor.callUntilDecided(requests.getDataset())
                .parseDataset()
                .map(DatasetStatus::versions)
                .orElse(List.of());
        for (DatasetStatus.Version version : versions) {
            while (reportsDamagedReplicas(auditor.callUntilDecided(requests.verifyVersion(version.version())))) {
                Thread.sleep(options.writeInterval());
            }
        }
    }

    private static boolean reportsDamagedReplicas(Operation verify) {
        return verify.hasSucceeded()
                && !verify.parseReply(VerifyReport.class).damagedReplicas().isEmpty();
    }

    /** Reads once, without failover, so that a deposed leader or a restarted node gets the chance to answer. */
    private void pollStatus(String name, List<String> endpoints, Random random) throws InterruptedException {
        Request request = switch (random.nextInt(12)) {
            case 0 -> requests.listBuilds();
            case 1, 2, 3 -> requests.getDataset();
            default -> requests.getBuild(latestBuildId.get());
        };
        String endpoint = endpoints.get(random.nextInt(endpoints.size()));
        recorder.sendRequest(name, recorder.createCallId(), endpoint, request, RetryingClient.READ_TIMEOUT);
    }

    private void observeReply(Operation operation) {
        for (BuildStatus build : operation.parseBuilds()) {
            if (operation.hasType(OperationType.SUBMIT_BUILD)) {
                latestBuildId.accumulateAndGet(build.id(), Math::max);
            }
            if (build.state() == BuildState.COMMITTED
                    && build.version() != null
                    && build.dataset().equals(options.dataset())) {
                latestVersion.accumulateAndGet(build.version(), Math::max);
            }
        }
        if (operation.hasType(OperationType.ROLLBACK)) {
            operation.parseDataset().stream()
                    .flatMap(dataset -> dataset.versions().stream())
                    .forEach(version -> latestVersion.accumulateAndGet(version.version(), Math::max));
        }
    }

    /** Divides the endpoints among the clients of one kind, so that each endpoint has at least one. */
    private List<String> assignEndpoints(int clientIndex, int clientCount) {
        List<String> endpoints = recorder.getEndpoints();
        return IntStream.iterate(
                        clientIndex % endpoints.size(), index -> index < endpoints.size(), i -> i + clientCount)
                .mapToObj(endpoints::get)
                .toList();
    }

    private void startClient(String name, Duration meanInterval, Task step) {
        Random random = createRandom(name + "-timing");
        clients.put(name, submitTask(() -> {
            while (!stopSignal.await(random.nextLong(2 * meanInterval.toNanos() + 1), TimeUnit.NANOSECONDS)) {
                step.run();
            }
        }));
    }

    private Random createRandom(String name) {
        return new Random(options.seed() ^ name.hashCode());
    }

    private Future<?> submitTask(Task task) {
        return executor.submit(() -> {
            task.run();
            return null;
        });
    }

    private static void awaitTask(String name, Future<?> task, Duration timeout)
            throws InterruptedException, TimeoutException {
        try {
            task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException exception) {
            throw new IllegalStateException(name + " failed: " + exception.getCause(), exception);
        } catch (TimeoutException exception) {
            throw new TimeoutException(name + " did not finish within " + timeout.toSeconds() + " s");
        }
    }

    @FunctionalInterface
    private interface Task {
        void run() throws InterruptedException;
    }
}

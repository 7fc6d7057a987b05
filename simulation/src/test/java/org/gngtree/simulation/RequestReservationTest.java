package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.DATASET;
import static org.gngtree.simulation.DeletionScenario.DIMENSION;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.Filter;
import org.gngtree.api.GroupBy;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.runtime.Transport;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.Test;

/** What a request holds without a reservation or a limit ends a node once enough such requests arrive together. */
class RequestReservationTest {
    private static final Duration CALL_DELAY = Duration.ofMillis(100);
    private static final int MIN_LARGE_MESSAGE_BYTES = 256 << 10;

    /** Ids and chunk names, which do not grow with the filter. */
    private static final int MAX_OTHER_FIELD_BYTES = 4 << 10;

    private static final Filter LARGE_FILTER = Filter.createIn(
            "person",
            IntStream.range(0, 10_000)
                    .mapToObj(RequestReservationTest::createKey)
                    .toList());
    private static final QueryRequest QUERY =
            QueryRequest.createKnn(new float[DIMENSION], 1).withFilter(LARGE_FILTER);

    /** By method: the most bytes of pending large calls that a node had not reserved when it sent or received one. */
    private final Map<String, Long> maxUnreservedBytes = new TreeMap<>();

    /** The most bytes in a node's request pools when it sent a call before the first large one. */
    private long maxPreparationBytes;

    private final List<MemoryBudget> budgets = new ArrayList<>();

    private final DeletionScenario scenario =
            new DeletionScenario(new ScriptedCluster((descriptor, settings, runtime, log) -> {
                CountingTransport transport = new CountingTransport(runtime.transport());
                ClusterNode node = new ClusterNode(
                        descriptor,
                        settings,
                        new NodeRuntime(
                                runtime.scheduler(),
                                transport,
                                runtime.disk(),
                                runtime.importSources(),
                                runtime.identity()),
                        log);
                transport.budgets.add(node.getMemoryBudget());
                budgets.add(node.getMemoryBudget());
                node.start();
                return node.getApi();
            }));

    @Test
    void copiesOfTheFilterOfACandidateListAreReserved() {
        CandidatesRequest request = CandidatesRequest.createBuilder(
                        new float[512][DIMENSION], GroupBy.fromColumn("person"))
                .setK(1)
                .setFilter(LARGE_FILTER)
                .build();
        scenario.runWithVersion(() ->
                checkReservations(api -> api.findCandidates(DATASET, request), "query.search", "candidates.count"));
    }

    @Test
    void copiesOfTheFilterOfAQueryAreReserved() {
        scenario.runWithVersion(() -> {
            scenario.importFile("second.csv", 10, RequestReservationTest::createKey);
            checkReservations(
                    api -> api.runQuery(DATASET, QUERY.withIncludeUnindexed(true)), "query.search", "tail.search");
        });
    }

    /** A request keeps its largest reservation, so the calls for shards would cover those for the unindexed rows. */
    @Test
    void copiesOfTheFilterOfAQueryWithoutShardsAreReserved() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("first.csv", 10, RequestReservationTest::createKey);
            checkReservations(api -> api.runQuery(DATASET, QUERY.withIncludeUnindexed(true)), "tail.search");
        });
    }

    @Test
    void copiesOfTheFilterOfAScanAreReserved() {
        scenario.runWithVersion(
                () -> checkReservations(api -> api.runScan(DATASET, QUERY), "query.scan", "columns.select-rows"));
    }

    /** The scans stay on the workers for the delay of their row selections, and their messages exceed {@code background_messages}. */
    @Test
    void concurrentScansDoNotRefuseTheirOwnRowSelections() {
        Tasks tasks = new Tasks(scenario.cluster.getClientProcess());
        scenario.runWithVersion(() -> {
            for (MemoryBudget budget : budgets) {
                budget.openReservation(MemoryPool.BACKGROUND_MESSAGES)
                        .forceResize(budget.getLimitBytes(MemoryPool.BACKGROUND_MESSAGES) - (9 << 20));
            }
            scenario.cluster.getNetwork().delayCalls(_ -> true, "columns.select-rows", CALL_DELAY);

            List<Answer> answers = tasks.mapParallel(
                    List.of("worker-0", "worker-1", "worker-2"),
                    3,
                    name -> scenario.client.callNode(
                            scenario.cluster.getNode(name), api -> api.runScan(DATASET, QUERY)));

            assertThat(answers)
                    .hasSize(3)
                    .allSatisfy(answer -> assertThat(answer.ids()).isEmpty());
        });
    }

    @Test
    void copiesOfTheFilterOfADeletionAreReserved() {
        scenario.runWithVersion(() -> checkReservations(
                api -> api.submitDeletion(DATASET, new DeletionRequest(LARGE_FILTER, null), "key"), "deletion.filter"));
    }

    @Test
    void keysOfAReplacingCommitAreReserved() {
        scenario.runWithVersion(() -> {
            long firstId = scenario.model.countRows();
            scenario.addRows(10, RequestReservationTest::createKey);
            long importId = scenario.uploadFile("second.csv", firstId, 10, "person");

            checkReservations(api -> api.commitImport(importId, 10), "deletion.filter");

            assertThat(maxPreparationBytes)
                    .as("bytes reserved while the keys are collected")
                    .isGreaterThan(2
                            * (scenario.model.countRows() - firstId)
                            * createKey(0).length());
        });
    }

    @Test
    void importsAreRefusedBeforeTheirFileNamesExceedTheHeap() {
        long heapBytes = 1 << 20;
        ScriptedCluster scripted = createCluster(heapBytes);
        scripted.runUnchecked(() -> {
            int openedCount = 0;
            while (openedCount < 64 && tryOpenImport(scripted, "import-" + openedCount)) {
                openedCount++;
            }

            assertThat(openedCount).isPositive();
            assertThat(scripted.cluster.getCommittedCatalog().imports().values().stream()
                            .map(Import::files)
                            .flatMap(files -> files.fingerprints().keySet().stream())
                            .mapToLong(String::length)
                            .sum())
                    .as("bytes of the file names of open imports")
                    .isLessThan(heapBytes);
        });
    }

    /** K1052: such a character takes 2 bytes in each of a coordinator's two catalogs, and up to 2.2 in each of three encoded snapshots. */
    @Test
    void importsAreRefusedBeforeTheirSnapshotsExceedTheHeap() {
        long heapBytes = 8 << 20;
        ScriptedCluster scripted = createCluster(heapBytes);
        scripted.runUnchecked(() -> {
            int openedCount = 0;
            while (openedCount < 64 && tryOpenImport(scripted, "import-" + openedCount, "指")) {
                openedCount++;
            }

            assertThat(openedCount * 32 * 980 * (2 * 2 + 3 * 2.2)).isBetween(heapBytes / 4.0, heapBytes * 2 / 3.0);
        });
    }

    @Test
    void chunksAreRefusedBeforeTheirFileNamesExceedTheHeapAndAcceptedAfterAnAbort() {
        long heapBytes = 1 << 20;
        ScriptedCluster scripted = createCluster(heapBytes);
        scripted.runUnchecked(() -> {
            long importId = scripted.client
                    .callWithRetries("begin", api -> api.beginImport("other", new ImportRequest(1, 0), "key"))
                    .id();
            IntConsumer uploader = index -> scripted.client.callNode(scripted.cluster.getNode("coordinator-0"), api -> {
                api.uploadChunk(importId, index, index + "x".repeat(1000), new byte[Float.BYTES]);
                return true;
            });

            assertThatThrownBy(() -> IntStream.range(0, 1100).forEach(uploader))
                    .hasMessageContainingAll("coordinator-0", "import abort");
            uploader.accept(0);
            assertThat(tryOpenImport(scripted, "refused")).isFalse();
            scripted.client.runWithRetries("abort", api -> api.abortImport(importId));
            assertThat(tryOpenImport(scripted, "accepted")).isTrue();
        });
    }

    /** Each task holds 3/8 of the heap, and then needs 1/4 of it in a later pool that is empty. */
    @Test
    void waitersThatHoldTheTotalDoNotDeadlock() {
        long heapBytes = 1L << 30;
        Scheduler scheduler = scenario.cluster.getClientProcess();
        MemoryBudget budget = new MemoryBudget(scheduler, heapBytes);
        Tasks tasks = new Tasks(scheduler);
        scenario.scripted.runUnchecked(() -> {
            List<List<MemoryPool>> poolsByTask = List.of(
                    List.of(MemoryPool.DECODERS, MemoryPool.IMPORTS),
                    List.of(MemoryPool.BUILD_TASKS, MemoryPool.SORTS));

            List<Boolean> outcomes = tasks.mapParallel(
                    poolsByTask,
                    2,
                    pools -> Tasks.tryAction("Reserving", () -> {
                        try (var _ = budget.reserveBytes(pools.getFirst(), heapBytes * 3 / 8)) {
                            tasks.sleep(Duration.ofSeconds(1 + poolsByTask.indexOf(pools)));
                            budget.reserveBytes(pools.getLast(), heapBytes / 4).close();
                        }
                    }));

            assertThat(outcomes).containsExactly(false, true);
        });
    }

    private static ScriptedCluster createCluster(long heapBytes) {
        ClusterSettings settings = ClusterSettings.createDefault(List.of("coordinator-0"), 1, heapBytes);
        return new ScriptedCluster(
                NodeFactory.PRODUCTION,
                new ClusterShape(1, 1, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), settings));
    }

    private static boolean tryOpenImport(ScriptedCluster scripted, String key) {
        return tryOpenImport(scripted, key, "x");
    }

    /** Opens an import with 32 file names of about 1,000 characters, and returns false if that is refused. */
    private static boolean tryOpenImport(ScriptedCluster scripted, String key, String character) {
        Map<String, String> fingerprints = new TreeMap<>();
        IntStream.range(0, 32)
                .forEach(index -> fingerprints.put(key + "/" + index + character.repeat(980), "file-" + index));
        ImportRequest request = new ImportRequest(1, 0, null, fingerprints, false);
        try {
            scripted.client.callNode(
                    scripted.cluster.getNode("coordinator-0"), api -> api.beginImport("other", request, key));
            return true;
        } catch (ApiException _) {
            return false;
        }
    }

    /** Delays the calls of {@code methods} so that they overlap, and checks that senders and receivers reserve at least their size. */
    private void checkReservations(Function<ClusterApi, ?> request, String... methods) {
        for (String method : methods) {
            scenario.cluster.getNetwork().delayCalls(_ -> true, method, CALL_DELAY);
        }
        maxUnreservedBytes.clear();
        maxPreparationBytes = 0;

        scenario.client.callWithRetries("request", request);

        assertThat(maxUnreservedBytes)
                .containsKeys(methods)
                .allSatisfy((method, byteCount) -> assertThat(byteCount)
                        .as("unreserved bytes at a call of %s", method)
                        .isNotPositive());
    }

    private static String createKey(int index) {
        return "%0200d".formatted(index);
    }

    /** Compares the large requests that one node is sending or handling with its reservations outside the caches. */
    private final class CountingTransport implements Transport {
        private final Transport delegate;
        private final List<MemoryBudget> budgets = new ArrayList<>();
        private long pendingBytes;

        CountingTransport(Transport delegate) {
            this.delegate = delegate;
        }

        @Override
        public CompletableFuture<byte[]> sendRequest(
                String address, TrafficClass trafficClass, String method, byte[] request) {
            if (maxUnreservedBytes.isEmpty() && request.length < MIN_LARGE_MESSAGE_BYTES) {
                maxPreparationBytes =
                        Math.max(maxPreparationBytes, sumReservedBytes(name -> name.endsWith("_requests")));
            }
            return countCall(method, request.length, delegate.sendRequest(address, trafficClass, method, request));
        }

        @Override
        public void startListening(Handler handler) {
            delegate.startListening(
                    (method, request) -> countCall(method, request.length, handler.handleRequest(method, request)));
        }

        private CompletableFuture<byte[]> countCall(String method, int messageBytes, CompletableFuture<byte[]> call) {
            if (messageBytes < MIN_LARGE_MESSAGE_BYTES || call.isDone()) {
                return call;
            }
            int byteCount = messageBytes - MAX_OTHER_FIELD_BYTES;
            pendingBytes += byteCount;
            long reservedBytes = sumReservedBytes(name -> !name.endsWith("_cache"));
            maxUnreservedBytes.merge(Rpc.removeDestination(method), pendingBytes - reservedBytes, Math::max);
            return call.whenComplete((_, _) -> pendingBytes -= byteCount);
        }

        private long sumReservedBytes(Predicate<String> poolNameFilter) {
            return budgets.stream()
                    .flatMap(budget -> budget.listUsage().stream())
                    .filter(usage -> poolNameFilter.test(usage.poolName()))
                    .mapToLong(MemoryBudget.Usage::reservedBytes)
                    .sum();
        }
    }
}

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;
import static org.gngtree.simulation.DeletionScenario.DIMENSION;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.Filter;
import org.gngtree.api.GroupBy;
import org.gngtree.api.ImportRequest;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a request holds without a reservation or a limit ends a node once enough such requests arrive together. */
class RequestReservationTest {
    private static final Duration CALL_DELAY = Duration.ofSeconds(1);

    private final List<MemoryBudget> budgets = new ArrayList<>();
    private final DeletionScenario scenario =
            new DeletionScenario(new ScriptedCluster((descriptor, settings, runtime, log) -> {
                ClusterNode node = new ClusterNode(descriptor, settings, runtime, log);
                budgets.add(node.getMemoryBudget());
                node.start();
                return node.getApi();
            }));

    @Test
    @ExpectedToFail("K743: the copies of a filter in delegated batches and in searches are in no pool")
    void copiesOfTheFilterOfACandidateListAreReserved() {
        List<String> persons = IntStream.range(0, 10_000)
                .mapToObj(RequestReservationTest::createKey)
                .toList();
        CandidatesRequest request = CandidatesRequest.createBuilder(
                        new float[512][DIMENSION], GroupBy.fromColumn("person"))
                .setK(1)
                .setFilter(Filter.createIn("person", persons))
                .build();
        scenario.runWithVersion(() -> checkReservation(
                "query.search",
                () -> scenario.client.callWithRetries("candidates", api -> api.findCandidates(DATASET, request))));
    }

    @Test
    @ExpectedToFail("K744: the keys of a commit with replace_by and their copies are in no pool")
    void keysOfAReplacingCommitAreReserved() {
        scenario.runWithVersion(() -> {
            long firstId = scenario.model.countRows();
            scenario.addRows(10, RequestReservationTest::createKey);
            long importId = scenario.uploadFile("second.csv", firstId, 10, "person");

            checkReservation(
                    "deletion.filter",
                    () -> scenario.client.callWithRetries("commit", api -> api.commitImport(importId, 10)));
        });
    }

    @Test
    @ExpectedToFail("K748: nothing limits the total size of the open imports in the catalog")
    void importsAreRefusedBeforeTheirFileNamesExceedTheHeap() {
        long heapBytes = 1 << 20;
        ClusterSettings settings = ClusterSettings.createDefault(List.of("coordinator-0"), 1, heapBytes);
        ScriptedCluster scripted = new ScriptedCluster(
                NodeFactory.PRODUCTION,
                new ClusterShape(1, 1, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), settings));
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

    /** Opens an import with 32 file names of about 1,000 characters, and returns false if that is refused. */
    private static boolean tryOpenImport(ScriptedCluster scripted, String key) {
        Map<String, String> fingerprints = new TreeMap<>();
        IntStream.range(0, 32).forEach(index -> fingerprints.put(key + "/" + index + "x".repeat(980), "file-" + index));
        ImportRequest request = new ImportRequest(1, 0, null, fingerprints, false);
        try {
            scripted.client.callNode(
                    scripted.cluster.getNode("coordinator-0"), api -> api.beginImport("other", request, key));
            return true;
        } catch (ApiException _) {
            return false;
        }
    }

    /** Delays the calls of {@code method}, and checks that {@code request} has reserved at least the size of those that are in flight. */
    private void checkReservation(String method, Runnable request) {
        AtomicLong sentBytes = new AtomicLong();
        scenario.cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String sentMethod, boolean reply, int size) {
                sentBytes.addAndGet(sentMethod.equals(method) && !reply ? size : 0);
            }
        });
        scenario.cluster.getNetwork().delayCalls(_ -> true, method, CALL_DELAY);
        long idleBytes = sumWorkingBytes();

        var _ = scenario.client.startTask(request);
        scenario.scripted.convergence.runWithDeadline("call of " + method, () -> {
            while (sentBytes.get() == 0) {
                scenario.client.sleep(Duration.ofMillis(1));
            }
        });
        // Other work also reserves memory, but only briefly.
        long minBytes = Long.MAX_VALUE;
        for (int sampleIndex = 0; sampleIndex < 10; sampleIndex++) {
            scenario.client.sleep(CALL_DELAY.dividedBy(20));
            minBytes = Math.min(minBytes, sumWorkingBytes());
        }

        assertThat(minBytes - idleBytes)
                .as("reserved bytes, compared with those of the pending calls of %s", method)
                .isGreaterThanOrEqualTo(sentBytes.get());
    }

    /** Returns the bytes that all nodes have reserved outside their caches. */
    private long sumWorkingBytes() {
        return budgets.stream()
                .flatMap(budget -> budget.listUsage().stream())
                .filter(usage -> !usage.poolName().endsWith("_cache"))
                .mapToLong(MemoryBudget.Usage::reservedBytes)
                .sum();
    }

    private static String createKey(int index) {
        return "%0200d".formatted(index);
    }
}

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.UpdateRequest;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ten times the corrections, datasets or attribute bytes must cost about ten times the work and memory. See journal/cost-growth.md. */
class CostGrowthTest {
    private static final int SCALE = 10;

    /** Exceeds the age and the interval at which the leader merges edit files. */
    private static final Duration MERGE_DELAY = Duration.ofSeconds(100);

    @Test
    void lastTenthOfTheCorrectionsCostsAsMuchAsTheFirst() {
        compareCorrections(MERGE_DELAY);
    }

    @Test
    @ExpectedToFail(
            value = "K1121: the calls of a correction list every unmerged earlier one of their chunks",
            withExceptions = AssertionError.class)
    void lastTenthOfABurstOfCorrectionsCostsAsMuchAsTheFirst() {
        compareCorrections(Duration.ZERO);
    }

    @Test
    void lastTenthOfTheDatasetsCostsAsMuchAsTheFirst() {
        MeteredCluster cluster = new MeteredCluster();

        cluster.compareTenths(() -> {}, cluster::buildAndQueryDataset, 10, Duration.ZERO);
    }

    @Test
    void costIsLinearInTheAttributeBytes() {
        requireProportionalCost(measureAttributeCost(100), measureAttributeCost(100 * SCALE), SCALE);
    }

    private static void compareCorrections(Duration delay) {
        MeteredCluster cluster = new MeteredCluster();
        Runnable setup = () -> {
            cluster.scenario.importFile("base.csv", 10, row -> "p" + row % DeletionScenario.CHUNK_ROW_COUNT);
            cluster.scenario.buildVersion();
            // The loads of indexes and columns would otherwise count for the first corrections.
            cluster.callWorker(api -> api.runQuery(DATASET, DeletionScenario.createPersonQuery("p0")));
            cluster.scenario.client.sleep(Duration.ofSeconds(10));
        };

        cluster.compareTenths(setup, cluster::correctAndQueryPerson, 15, delay);
    }

    /** Covers an import, a build, a query with the attributes of all rows, a correction and a rebuild. */
    private static Map<Resource, Long> measureAttributeCost(int valueLength) {
        MeteredCluster cluster = new MeteredCluster();
        DeletionScenario scenario = cluster.scenario;
        Random random = new Random(1);
        QueryRequest query = DeletionScenario.ALL_ROWS.withAttributes(List.of("person"));
        List<Map<Resource, Long>> costs = new ArrayList<>();
        scenario.scripted.runUnchecked(() -> costs.add(cluster.measureCost(() -> {
            scenario.importFile("base.csv", 10, row -> row % 100 == 0 ? "old" : drawText(random, valueLength));
            scenario.buildVersion();
            scenario.checkAnswer(query, cluster.callWorker(api -> api.runQuery(DATASET, query)));
            scenario.updatePerson("old", drawText(random, valueLength), null);
            scenario.buildVersion();
        })));
        return costs.getFirst();
    }

    private static String drawText(Random random, int length) {
        return random.ints(length, 'a', 'z').mapToObj(Character::toString).collect(Collectors.joining());
    }

    private static void requireProportionalCost(Map<Resource, Long> base, Map<Resource, Long> scaled, int ratio) {
        for (Resource resource : Resource.values()) {
            assertThat(base.get(resource)).as("base %s", resource).isPositive();
            assertThat(scaled.get(resource))
                    .as("%s, against %d times %d", resource, ratio, base.get(resource))
                    .isLessThanOrEqualTo((long) (resource.toleranceFactor * ratio * base.get(resource)));
        }
    }

    private enum Resource {
        WORK_UNITS(1.5),
        NETWORK_BYTES(1.5),
        WRITTEN_BYTES(1.5),

        /** The datasets also differ in how many of their standby indexes are loaded yet. */
        RESERVED_BYTES(2),

        /** Stands for the processor time. Unlike the other counts, it depends on the JIT compiler. */
        ALLOCATED_BYTES(4);

        private final double toleranceFactor;

        Resource(double toleranceFactor) {
            this.toleranceFactor = toleranceFactor;
        }
    }

    /** Three workers, and the totals of their resources. */
    private static final class MeteredCluster implements ClusterListener {
        /** The simulation runs all its virtual threads on this one. */
        private final long carrierThreadId = Thread.currentThread().threadId();

        private final List<MemoryBudget> budgets = new ArrayList<>();
        private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster(
                (descriptor, settings, runtime, log) -> {
                    ClusterNode node = new ClusterNode(descriptor, settings, runtime, log);
                    budgets.add(node.getMemoryBudget());
                    node.start();
                    return node.getApi();
                },
                ScriptedCluster.createShape(3, 3)));
        private long networkBytes;
        private long writtenBytes;

        MeteredCluster() {
            scenario.cluster.addListener(this);
        }

        @Override
        public void observeMessage(SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
            networkBytes += size;
        }

        @Override
        public void observeDiskOperation(
                SimulatedNode node, SimulatedDisk.Operation operation, String fileName, @Nullable SimulatedFile file) {
            if (operation == SimulatedDisk.Operation.RENAME && file != null) {
                writtenBytes += file.getContents().length;
            }
        }

        /** Runs {@code step} for {@link #SCALE} times {@code stepCount} indexes. The last {@code stepCount} ones start after {@code delay}. */
        void compareTenths(Runnable setup, IntConsumer step, int stepCount, Duration delay) {
            int lastStart = (SCALE - 1) * stepCount;
            List<Map<Resource, Long>> costs = new ArrayList<>();
            scenario.scripted.runUnchecked(() -> {
                setup.run();
                costs.add(measureCost(() -> IntStream.range(0, stepCount).forEach(step)));
                IntStream.range(stepCount, lastStart).forEach(step);
                scenario.client.sleep(delay);
                costs.add(measureCost(
                        () -> IntStream.range(lastStart, lastStart + stepCount).forEach(step)));
            });
            requireProportionalCost(costs.getFirst(), costs.getLast(), 1);
        }

        /** Each correction concerns one row of each of the ten chunks. */
        void correctAndQueryPerson(int index) {
            UpdateRequest request = new UpdateRequest(
                    DeletionScenario.selectPersons("p" + index),
                    ColumnValues.fromMap(Map.of("person", "q" + index)),
                    null);
            scenario.awaitUpdate(callWorker(api -> api.submitUpdate(DATASET, request, "update-" + index)));
            assertThat(callWorker(api -> api.runQuery(DATASET, DeletionScenario.createPersonQuery("q" + index)))
                            .ids())
                    .hasSize(10);
            callWorker(api -> api.runQuery(DATASET, QueryRequest.createKnn(new float[DeletionScenario.DIMENSION], 5)));
        }

        void buildAndQueryDataset(int index) {
            String name = "dataset-" + index;
            callWorker(api -> api.generateDataset(name, new GenerateRequest(20L, "uniform", 1, 2, false), name));
            long buildId = callWorker(api -> api.submitBuild(name, new BuildRequest(1L, null, 32), "build-" + name))
                    .id();
            while (scenario.cluster.getCommittedCatalog().requireBuild(buildId).state() != BuildState.COMMITTED) {
                scenario.client.sleep(Duration.ofMillis(20));
            }
            callWorker(api -> api.runQuery(name, QueryRequest.createKnn(new float[2], 1)));
        }

        /** Makes one attempt, because the random retries of the client would vary the cost. */
        <T> T callWorker(Function<ClusterApi, T> call) {
            return scenario.client.callNode(scenario.cluster.getNode("worker-0"), call);
        }

        Map<Resource, Long> measureCost(Runnable action) {
            Map<Resource, Long> cost = new EnumMap<>(Resource.class);
            Arrays.stream(Resource.values()).forEach(resource -> cost.put(resource, getTotal(resource)));
            action.run();
            cost.replaceAll((resource, start) -> getTotal(resource) - start);
            return cost;
        }

        private long getTotal(Resource resource) {
            return switch (resource) {
                case WORK_UNITS ->
                    scenario.cluster.getNodes().stream()
                            .map(SimulatedNode::getMachine)
                            .flatMapToInt(machine ->
                                    Arrays.stream(Scheduler.WorkClass.values()).mapToInt(machine::getWorkCount))
                            .sum();
                case NETWORK_BYTES -> networkBytes;
                case WRITTEN_BYTES -> writtenBytes;
                case RESERVED_BYTES ->
                    budgets.stream()
                            .flatMap(budget -> budget.listUsage().stream())
                            .mapToLong(MemoryBudget.Usage::reservedBytes)
                            .sum();
                case ALLOCATED_BYTES ->
                    ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getThreadAllocatedBytes(carrierThreadId);
            };
        }
    }
}

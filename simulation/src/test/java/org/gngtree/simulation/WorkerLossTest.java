package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.gngtree.simulation.workload.Importer;
import org.junit.jupiter.api.Test;

/** Counts the work that the loss of 2 of 40 workers adds to the survivors. The scenario checks every answer and digest. */
class WorkerLossTest {
    private static final int WORKER_COUNT = 40;
    private static final int ROW_COUNT = 24_000;
    private static final int QUERY_COUNT = 50;
    private static final int QUERIES_PER_PAIR = 15;
    private static final int PAIR_COUNT = WORKER_COUNT / 2;
    private static final int LOST_PAIR_INDEX = 3;
    private static final int PAIR_QUERY_COUNT = 200;
    private static final int NEIGHBOR_COUNT = 100;
    private static final int MEAN_HITS_PER_PAIR = NEIGHBOR_COUNT / PAIR_COUNT;

    /** The hits in the shards of one pair vary with the trace, so its limit is per hit: 6 calls for the mean pair. */
    private static final double MAX_CALLS_PER_LOST_HIT = 6.0 / MEAN_HITS_PER_PAIR;

    private final RowFileScenario scenario = new RowFileScenario(16, WORKER_COUNT);
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;
    private final List<Message> messages = new ArrayList<>();

    /** The workers are lost once this many more shards have been built. */
    private int remainingShardCount = Integer.MAX_VALUE;

    @Test
    void queriesSpreadOverManySubstitutesAndAddFewCalls() {
        runAfterFirstBuild(createFixedImporter(), () -> {
            cluster.listNodes(SimulatedNode::isWorker).forEach(this::checkSecondReplicas);
            long lostHitCount = countHitsOfPair(LOST_PAIR_INDEX, PAIR_QUERY_COUNT);
            assertThat(lostHitCount).isLessThanOrEqualTo(MEAN_HITS_PER_PAIR * PAIR_QUERY_COUNT * 13 / 10);

            cutPower();
            sendQueries(QueryPlan.FanOut.DIRECT, 0, QUERY_COUNT);

            assertThat((double) countRowCalls(0, PAIR_QUERY_COUNT) / lostHitCount)
                    .isLessThanOrEqualTo(MAX_CALLS_PER_LOST_HIT);
            sendQueries(QueryPlan.FanOut.RELAY, 0, QUERY_COUNT);
        });
    }

    @Test
    void lossOfEachPairAddsFewCallsOnAverage() {
        runAfterFirstBuild(createFixedImporter(), () -> {
            cluster.listNodes(SimulatedNode::isWorker).forEach(this::checkSecondReplicas);

            // The calls for one pair depend on which shards it has built, so each worker is lost once.
            int[] callCounts = new int[PAIR_COUNT];
            for (int index = 0; index < PAIR_COUNT; index++) {
                List<String> pair = listPair(index);
                pair.forEach(
                        name -> cluster.getNode(name).getMachine().getProcess().pauseProcess());
                callCounts[index] = countRowCalls(index * QUERIES_PER_PAIR, QUERIES_PER_PAIR);
                pair.forEach(
                        name -> cluster.getNode(name).getMachine().getProcess().resumeProcess());
            }
            assertThat(IntStream.of(callCounts).sum()).isLessThanOrEqualTo(6 * QUERIES_PER_PAIR * PAIR_COUNT);

            cutPower();
            sendQueries(QueryPlan.FanOut.DIRECT, 0, QUERY_COUNT);
            assertThat(countRowCalls(LOST_PAIR_INDEX * QUERIES_PER_PAIR, QUERIES_PER_PAIR))
                    .isLessThanOrEqualTo(callCounts[LOST_PAIR_INDEX]);
            sendQueries(QueryPlan.FanOut.RELAY, 0, QUERY_COUNT);
        });
    }

    @Test
    void buildRepeatsOnlyTheUnfinishedShards() {
        runAfterFirstBuild(scripted.importer, () -> {
            int shardCount = scenario.getVersion().shardCount();
            Map<String, Integer> healthyBytes = sumShuffleBytes();
            messages.clear();
            remainingShardCount = shardCount / 2;

            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);

            Map<String, Integer> bytes = sumShuffleBytes();
            assertThat(listMessages("build.shard", /* isReply= */ false))
                    .hasSizeBetween(shardCount + 1, shardCount * 11 / 10);
            assertThat(sumValues(bytes)).isLessThan(sumValues(healthyBytes) * 11 / 10);
            assertThat(Collections.max(bytes.values())).isLessThan(Collections.max(healthyBytes.values()) * 13 / 10);
        });
    }

    /** The row calls of a query depend on the data. */
    private Importer createFixedImporter() {
        return new Importer(cluster, scripted.dataset, new SimulationRandom(1));
    }

    /** Returns how many hits of the first {@code queryCount} queries are in shards that the pair has built. */
    private long countHitsOfPair(int pairIndex, int queryCount) {
        Set<Long> pairIds = IntStream.range(0, scenario.getVersion().shardCount())
                .filter(shard -> listPair(pairIndex)
                        .contains(scenario.getIndexBlob(shard).replicas().getFirst()))
                .mapToObj(scenario::readShardIds)
                .flatMapToLong(LongStream::of)
                .boxed()
                .collect(Collectors.toSet());
        return IntStream.range(0, queryCount)
                .mapToObj(id -> scripted.client.callNode(
                        cluster.getNode("coordinator-0"),
                        api -> api.runQuery(scripted.dataset.getName(), createQuery(id))))
                .flatMapToLong(answer -> LongStream.of(answer.ids()))
                .filter(pairIds::contains)
                .count();
    }

    private QueryRequest createQuery(int id) {
        return QueryRequest.createKnn(scripted.dataset.getRow(id), NEIGHBOR_COUNT);
    }

    private void runAfterFirstBuild(Importer importer, Runnable checks) {
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                messages.add(new Message(source.getName(), target, method, reply, size));
                if (reply && method.equals("build.shard") && --remainingShardCount == 0) {
                    cutPower();
                }
            }
        });
        scripted.runScenario(() -> {
            importer.uploadDistinctRows(ROW_COUNT);
            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
            assertThat(scenario.getVersion().shardCount()).isGreaterThan(6 * WORKER_COUNT);
            checks.run();
        });
    }

    /** Waits until the leader has noticed the loss, and returns the row calls of the queries. */
    private int countRowCalls(int firstId, int queryCount) {
        scripted.client.sleep(Duration.ofSeconds(10));
        messages.clear();
        sendQueries(QueryPlan.FanOut.DIRECT, firstId, queryCount);
        List<Message> calls = listMessages("rows.measure", /* isReply= */ false);
        assertThat(calls).isNotEmpty().allMatch(message -> message.source.equals("coordinator-0"));
        assertThat(calls)
                .allMatch(message -> message.target.getMachine().getProcess().isRunning());
        return calls.size();
    }

    private void checkSecondReplicas(SimulatedNode builder) {
        List<String> substitutes = IntStream.range(0, scenario.getVersion().shardCount())
                .mapToObj(shard -> scenario.getIndexBlob(shard).replicas())
                .filter(replicas -> replicas.getFirst().equals(builder.getName()))
                .map(replicas -> replicas.get(1))
                .toList();
        assertThat(substitutes.stream().distinct()).hasSizeGreaterThanOrEqualTo(Math.min(6, substitutes.size() - 1));
    }

    private static List<String> listPair(int pairIndex) {
        return List.of("worker-" + pairIndex, "worker-" + (pairIndex + PAIR_COUNT));
    }

    private void cutPower() {
        listPair(LOST_PAIR_INDEX)
                .forEach(name -> cluster.getNode(name).getMachine().cutPower());
    }

    private void sendQueries(QueryPlan.FanOut fanOut, int firstId, int queryCount) {
        for (int id = firstId; id < firstId + queryCount; id++) {
            scenario.requireAnswer(
                    cluster.getNode("coordinator-0"), createQuery(id).withPlan(new QueryPlan(fanOut, null)));
        }
    }

    private List<Message> listMessages(String method, boolean isReply) {
        return messages.stream()
                .filter(message -> message.method.equals(method) && message.isReply == isReply)
                .toList();
    }

    /** Returns the bytes of rows that each worker has sent to builders. */
    private Map<String, Integer> sumShuffleBytes() {
        Map<String, Integer> bytesByWorker = new TreeMap<>();
        listMessages("build.pull-shard", /* isReply= */ true)
                .forEach(reply -> bytesByWorker.merge(reply.source, reply.size, Integer::sum));
        return bytesByWorker;
    }

    private static int sumValues(Map<String, Integer> counts) {
        return counts.values().stream().mapToInt(Integer::intValue).sum();
    }

    private record Message(String source, SimulatedNode target, String method, boolean isReply, int size) {}
}

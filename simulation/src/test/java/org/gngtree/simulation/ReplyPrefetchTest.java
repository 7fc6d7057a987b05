package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.Transport;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Rebuilds in a large cluster, after an import that adds a few rows to every shard. Every tree is compared with a local build. */
class ReplyPrefetchTest implements ClusterListener {
    private static final int WORKER_COUNT = 10;
    private static final String SHARD_METHOD = "build.shard";
    private static final String PULL_METHOD = "build.pull-shard";
    private static final String PREFETCH_METHOD = "build.pull-small-replies";
    private static final ClusterSettings SETTINGS = new ClusterSettings(
            List.of("coordinator-0"),
            WORKER_COUNT,
            1L << 30,
            1 << 20,
            8 << 10,
            256 << 10,
            3,
            Duration.ofMinutes(5),
            Duration.ofHours(1));

    private final ScriptedCluster scripted = new ScriptedCluster(
            this::startNode,
            new ClusterShape(1, WORKER_COUNT, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), SETTINGS));
    private final Map<String, Integer> callCountsBySource = new TreeMap<>();
    private final Map<String, Set<ShardTask>> prefetchedTasksBySource = new TreeMap<>();
    private final Set<ShardTask> runningTasks = new HashSet<>();
    private final Set<ShardTask> finishedTasks = new HashSet<>();
    private final Set<ShardTask> tasksWithReplacements = new HashSet<>();
    private int maxRequestedShardCount;
    private int prefetchReplyCount;
    private int shardReplyCount;

    @BeforeEach
    void addListener() {
        scripted.cluster.addListener(this);
    }

    @Override
    public void observeMessage(SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
        if (!reply && (method.equals(PULL_METHOD) || method.equals(PREFETCH_METHOD))) {
            callCountsBySource.merge(target.getName(), 1, Integer::sum);
        } else if (method.equals(PREFETCH_METHOD)) {
            prefetchReplyCount++;
        } else if (reply && method.equals(SHARD_METHOD)) {
            shardReplyCount++;
        }
    }

    @Test
    void sourceOfNewRowsIsNotCalledForEachShard() {
        scripted.runScenario(() -> {
            long buildId = submitRebuild();

            assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
            int shardCount = scripted.cluster
                    .getCommittedCatalog()
                    .shardLayouts()
                    .get(buildId)
                    .builders()
                    .size();
            assertThat(Collections.max(callCountsBySource.values())).isLessThan(shardCount / 2);
        });
    }

    @Test
    void rowsArriveOnceAlthoughASourceOfPrefetchedRepliesIsLost() {
        scripted.runScenario(() -> {
            long buildId = submitRebuild();
            while (prefetchReplyCount < WORKER_COUNT) {
                scripted.client.sleep(Duration.ofMillis(1));
            }
            assertThat(scripted.cluster
                            .getCommittedCatalog()
                            .requireBuild(buildId)
                            .version())
                    .isNull();

            scripted.cluster.getNode(findBusiestSource()).getMachine().killProcess();

            assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
        });
    }

    /** Once the holder counts as down, the builders request the rows of its chunks from other replicas. */
    @ParameterizedTest(name = "the shards start after the heartbeat timeout: {0}")
    @ValueSource(booleans = {false, true})
    void shardsWithPrefetchedRowsOfALostHolderNeedNoReplacement(boolean isStartDelayed) {
        scripted.runScenario(() -> {
            long buildId = submitRebuild(3000);
            while (shardReplyCount < 3 * WORKER_COUNT) {
                scripted.client.sleep(Duration.ofMillis(1));
            }
            // Many shards have some of the new rows, and call their worker for its row files too.
            Catalog catalog = scripted.cluster.getCommittedCatalog();
            Blob newChunk =
                    catalog.requireBlob(catalog.getInput(buildId).getLast().blobName());
            String holder = newChunk.replicas().getFirst();
            scripted.cluster.getNode(holder).getMachine().killProcess();
            assertThat(maxRequestedShardCount)
                    .as("shards in one request, against a builder's mean share")
                    .isGreaterThan(
                            catalog.shardLayouts().get(buildId).builders().size() / WORKER_COUNT * 5 / 6);
            finishedTasks.clear();
            scripted.cluster.getNetwork().delayCalls(_ -> true, "leader.report-holders", Duration.ofSeconds(8));
            Runnable removeDelay = isStartDelayed
                    ? scripted.cluster.getNetwork().delayCalls(_ -> true, SHARD_METHOD, Duration.ofSeconds(6))
                    : () -> {};

            scripted.client.sleep(Duration.ofSeconds(6));
            removeDelay.run();
            scripted.client.sleep(Duration.ofSeconds(1));

            Set<ShardTask> prefetchedTasks = prefetchedTasksBySource.getOrDefault(holder, Set.of());
            assertThat(runningTasks).noneMatch(prefetchedTasks::contains);
            assertThat(finishedTasks)
                    .filteredOn(prefetchedTasks::contains)
                    .hasSizeGreaterThan(
                            catalog.shardLayouts().get(buildId).builders().size() / 3);
            assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
            // The leader can replace the holder for its backlog, without the delayed reports.
            assertThat(tasksWithReplacements).isNotEmpty().doesNotContainAnyElementsOf(prefetchedTasks);
        });
    }

    @Test
    void buildFailsOverFromASourceWhosePrefetchHangs() {
        scripted.runScenario(() -> {
            scripted.cluster.getNetwork().delayCalls("worker-3"::equals, PREFETCH_METHOD, Duration.ofDays(1));

            BuildStatus build = scripted.builds.awaitBuild(submitRebuild());

            assertThat(build.state()).isEqualTo(BuildState.COMMITTED);
            assertThat(build.elapsedSeconds()).isLessThan(180);
        });
    }

    private ClusterApi startNode(
            NodeDescriptor descriptor, ClusterSettings settings, NodeRuntime runtime, @Nullable ReplicatedLog log) {
        Transport transport = new ObservedTransport(runtime.transport(), (address, method, request, reply) -> {
            switch (method) {
                case SHARD_METHOD -> recordShardCall(address, request, reply);
                case PULL_METHOD -> recordPull(descriptor.name(), request);
                case PREFETCH_METHOD -> {
                    recordPull(descriptor.name(), request);
                    reply.thenAccept(bytes -> recordPrefetch(descriptor.name(), address, request, bytes));
                }
                default -> {}
            }
        });
        return NodeFactory.PRODUCTION.startNode(
                descriptor, settings, new NodeRuntime(runtime.scheduler(), transport, runtime.disk()), log);
    }

    private void recordShardCall(String builder, byte[] request, CompletableFuture<byte[]> reply) {
        ShardTask task =
                new ShardTask(builder, decodeMessage(request).get("treeNodeIds").toString());
        runningTasks.add(task);
        reply.whenComplete((_, _) -> runningTasks.remove(task));
        reply.thenRun(() -> finishedTasks.add(task));
    }

    private void recordPull(String builder, byte[] request) {
        JsonNode message = decodeMessage(request);
        if (message.get("job").get("sourceGeneration").intValue() > 0) {
            JsonNode treeNodeIds = message.has("shards") ? message.get("shards").get(0) : message.get("treeNodeIds");
            tasksWithReplacements.add(new ShardTask(builder, treeNodeIds.toString()));
        }
    }

    /** The reply has an empty element for a shard with too many rows, and none while {@code source} is sorting. */
    private void recordPrefetch(String builder, String source, byte[] request, byte[] reply) {
        JsonNode shards = decodeMessage(request).get("shards");
        maxRequestedShardCount = Math.max(maxRequestedShardCount, shards.size());
        JsonNode messages = decodeMessage(reply);
        for (int index = 0; messages.isArray() && index < messages.size(); index++) {
            if (messages.get(index).binaryValue().length > 0) {
                prefetchedTasksBySource
                        .computeIfAbsent(source, _ -> new HashSet<>())
                        .add(new ShardTask(builder, shards.get(index).toString()));
            }
        }
    }

    private static JsonNode decodeMessage(byte[] message) {
        return Codec.createCbor(JsonNode.class).decoder().apply(message);
    }

    private String findBusiestSource() {
        return Collections.max(callCountsBySource.entrySet(), Map.Entry.comparingByValue())
                .getKey();
    }

    private long submitRebuild() {
        return submitRebuild(500);
    }

    private long submitRebuild(int newRowCount) {
        BuildRequest request = new BuildRequest(1L, null, 32);
        scripted.importer.uploadDistinctRows(20_000);
        scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset, request));
        scripted.importer.uploadDistinctRows(newRowCount);
        callCountsBySource.clear();
        shardReplyCount = 0;
        return scripted.builds.submitBuild(scripted.dataset, request);
    }

    /** The shard with the subtrees {@code treeNodeIds} on one worker. */
    private record ShardTask(String builder, String treeNodeIds) {}
}

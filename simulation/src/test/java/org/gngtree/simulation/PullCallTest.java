package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.Transport;
import org.gngtree.core.data.ByteSource;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.runtime.Machine;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Counts the calls with which the builders of a large cluster pull their rows. The tree is compared with a local build. */
class PullCallTest {
    private static final int WORKER_COUNT = 10;
    private static final int DIMENSION = 32;
    private static final int TRANSFER_BYTES = 256 << 10;

    private ScriptedCluster scripted = createCluster(1L << 30);

    /** The shards that the leader has requested, each by its tree node ids. */
    private final Set<String> requestedShards = new HashSet<>();

    private int callCount;
    private long earlyReplyBytes;
    private int scratchFileCount;
    private int scratchReadCount;

    /** The chunk of the new rows has several kilobytes for each shard. */
    @Test
    void repliesOfSeveralKilobytesShareACall() {
        scripted.runScenario(() -> {
            int shardCount = rebuildWithNewRows();

            assertThat(callCount).isLessThan(shardCount * 5 / 2);
        });
    }

    @Test
    void largeRepliesAreFetchedBeforeTheirShardStarts() {
        scripted.runScenario(() -> {
            rebuildWithNewRows();

            assertThat(earlyReplyBytes).isGreaterThan(TRANSFER_BYTES / 8);
        });
    }

    /** The copied rows exceed the share of this heap for whole runs. */
    @Test
    void fewRowsOfARunOnDiskAreServedWithoutARead() {
        scripted = createCluster(8 << 20);
        scripted.runScenario(() -> {
            int shardCount = rebuildWithNewRows();

            assertThat(scratchFileCount).isPositive();
            assertThat(scratchReadCount).isLessThan(shardCount / 2);
        });
    }

    private ScriptedCluster createCluster(long memoryBytes) {
        ClusterSettings settings = new ClusterSettings(
                List.of("coordinator-0"),
                WORKER_COUNT,
                memoryBytes,
                1 << 20,
                32 << 10,
                TRANSFER_BYTES,
                3,
                Duration.ofMinutes(5),
                Duration.ofHours(1));
        return new ScriptedCluster(
                this::startNode,
                new ClusterShape(
                        1, WORKER_COUNT, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), settings),
                DIMENSION);
    }

    /** Returns the shard count. */
    private int rebuildWithNewRows() {
        BuildRequest request = new BuildRequest(1L, null, 32);
        scripted.importer.uploadDistinctRows(14_000);
        scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset, request));
        scripted.importer.uploadDistinctRows(6000);
        requestedShards.clear();
        callCount = 0;
        scratchFileCount = 0;
        scratchReadCount = 0;

        long buildId = scripted.builds.submitBuild(scripted.dataset, request);

        assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
        return scripted.cluster
                .getCommittedCatalog()
                .shardLayouts()
                .get(buildId)
                .builders()
                .size();
    }

    private ClusterApi startNode(
            NodeDescriptor descriptor, ClusterSettings settings, NodeRuntime runtime, @Nullable ReplicatedLog log) {
        Transport transport = new ObservedTransport(
                runtime.transport(), (_, method, request, reply) -> recordCall(method, request, reply));
        return NodeFactory.PRODUCTION.startNode(
                descriptor,
                settings,
                new NodeRuntime(runtime.scheduler(), transport, observeScratchReads(Disk.class, runtime.disk())),
                log);
    }

    /** Wraps a disk, or the source of one of its scratch files. */
    private <T> T observeScratchReads(Class<T> type, T target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    scratchReadCount += method.getName().equals("readFully") ? 1 : 0;
                    try {
                        Object result = method.invoke(target, arguments);
                        if (result instanceof ByteSource source
                                && method.getName().equals("openUncached")
                                && arguments[0].toString().startsWith("tmp-")
                                && source.getSize() == 0) {
                            scratchFileCount++;
                            return observeScratchReads(ByteSource.class, source);
                        }
                        return result;
                    } catch (InvocationTargetException error) {
                        throw error.getCause();
                    }
                }));
    }

    private void recordCall(String method, byte[] request, CompletableFuture<byte[]> reply) {
        if (method.equals("build.shard")) {
            requestedShards.add(decodeShard(request));
        } else if (method.startsWith("build.pull-")) {
            callCount++;
            if (!requestedShards.contains(decodeShard(request))) {
                reply.thenAccept(bytes -> earlyReplyBytes += bytes.length);
            }
        }
    }

    /** Returns the tree node ids of the first shard that {@code request} names. */
    private static String decodeShard(byte[] request) {
        JsonNode message = Codec.createCbor(JsonNode.class).decoder().apply(request);
        return (message.has("shards") ? message.get("shards").get(0) : message.get("treeNodeIds")).toString();
    }
}

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.Transport;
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
    private static final ClusterSettings SETTINGS = new ClusterSettings(
            List.of("coordinator-0"),
            WORKER_COUNT,
            1L << 30,
            1 << 20,
            32 << 10,
            256 << 10,
            3,
            Duration.ofMinutes(5),
            Duration.ofHours(1));

    private final ScriptedCluster scripted = new ScriptedCluster(
            this::startNode,
            new ClusterShape(1, WORKER_COUNT, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), SETTINGS),
            DIMENSION);

    /** The shards that the leader has requested, each by its tree node ids. */
    private final Set<String> requestedShards = new HashSet<>();

    private int callCount;
    private long earlyReplyBytes;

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

            assertThat(earlyReplyBytes).isGreaterThan(SETTINGS.transferBytes() / 8);
        });
    }

    /** Returns the shard count. */
    private int rebuildWithNewRows() {
        BuildRequest request = new BuildRequest(1L, null, 32);
        scripted.importer.uploadDistinctRows(14_000);
        scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset, request));
        scripted.importer.uploadDistinctRows(6000);
        requestedShards.clear();
        callCount = 0;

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
                descriptor, settings, new NodeRuntime(runtime.scheduler(), transport, runtime.disk()), log);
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

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rebuilds in a large cluster, after an import that adds a few rows to every shard. Every tree is compared with a local build. */
class ReplyPrefetchTest implements ClusterListener {
    private static final int WORKER_COUNT = 10;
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
            NodeFactory.PRODUCTION,
            new ClusterShape(1, WORKER_COUNT, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), SETTINGS));
    private final Map<String, Integer> callCountsBySource = new TreeMap<>();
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
        } else if (reply && method.equals("build.shard")) {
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

    @Test
    void shardsWithPrefetchedRowsOfALostHolderNeedNoReplacement() {
        scripted.runScenario(() -> {
            long buildId = submitRebuild(3000);
            while (shardReplyCount < 3 * WORKER_COUNT) {
                scripted.client.sleep(Duration.ofMillis(1));
            }
            // Many shards have some of the new rows, and call their worker for its row files too.
            Catalog catalog = scripted.cluster.getCommittedCatalog();
            Blob newChunk =
                    catalog.requireBlob(catalog.getInput(buildId).getLast().blobName());
            scripted.cluster
                    .getNode(newChunk.replicas().getFirst())
                    .getMachine()
                    .killProcess();
            scripted.cluster.getNetwork().delayCalls(_ -> true, "leader.report-holders", Duration.ofSeconds(8));

            scripted.client.sleep(Duration.ofSeconds(7));

            int earlyCount = shardReplyCount;
            assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
            assertThat(earlyCount).isGreaterThan(shardReplyCount * 5 / 6);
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
}

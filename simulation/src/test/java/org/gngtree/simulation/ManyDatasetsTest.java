package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.query.cache.ShardCache;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.Scheduler;
import org.junit.jupiter.api.Test;

/** K963: the work for one index must not grow with the number of datasets while the cache has room. */
class ManyDatasetsTest {
    private static final int DATASET_COUNT = 40;

    /** The cache reads the clock for each visit of an index that a query has used. */
    private long visitCount;

    private final ScriptedCluster scripted = new ScriptedCluster(
            (descriptor, settings, runtime, log) -> {
                ClusterNode node = new ClusterNode(
                        descriptor,
                        settings,
                        new NodeRuntime(countVisits(runtime.scheduler()), runtime.transport(), runtime.disk()),
                        log);
                node.start();
                return node.getApi();
            },
            SmallHeapFixture.createShape(ClusterSettings.createDefault(List.of("coordinator-0"), 1, 1L << 30)));

    @Test
    void newIndexDoesNotVisitTheOthersRepeatedly() {
        scripted.runUnchecked(() -> {
            for (int index = 0; index < DATASET_COUNT; index++) {
                buildAndQueryDataset("dataset-" + index);
            }
            visitCount = 0;

            buildAndQueryDataset("last");

            assertThat(visitCount).isBetween(1L, 10L * DATASET_COUNT);
        });
    }

    private void buildAndQueryDataset(String name) {
        scripted.client.callWithRetries(
                "generate", api -> api.generateDataset(name, new GenerateRequest(20L, "uniform", 1, 2, false), name));
        long buildId = scripted.client
                .callWithRetries(
                        "submit", api -> api.submitBuild(name, new BuildRequest(1L, null, 32), "build-" + name))
                .id();
        assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
        scripted.client.callWithRetries("query", api -> api.runQuery(name, QueryRequest.createKnn(new float[2], 1)));
    }

    private Scheduler countVisits(Scheduler scheduler) {
        return (Scheduler) Proxy.newProxyInstance(
                Scheduler.class.getClassLoader(), new Class<?>[] {Scheduler.class}, (_, method, arguments) -> {
                    if (method.getName().equals("getNanoTime") && isCalledByCache()) {
                        visitCount++;
                    }
                    try {
                        return method.invoke(scheduler, arguments);
                    } catch (InvocationTargetException error) {
                        throw error.getCause();
                    }
                });
    }

    private static boolean isCalledByCache() {
        return StackWalker.getInstance()
                .walk(frames ->
                        frames.limit(6).anyMatch(frame -> frame.getClassName().equals(ShardCache.class.getName())));
    }
}

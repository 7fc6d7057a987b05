package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A holder becomes slow after the pass, but keeps delivering rows. The scan that replaces its row files must take over its work. */
class BacklogReplacementTest implements ClusterListener {
    private static final String SLOW_WORKER = "worker-3";
    private static final int USUAL_SLOWDOWN = 200;

    /** By then each call that the replacement found or started has become long. */
    private static final Duration SWITCH_DURATION = Duration.ofSeconds(6);

    private final RowFileScenario scenario = new RowFileScenario(128, 12);
    private final SimulatedCluster cluster = scenario.scripted.cluster;
    private int scanCount;
    private boolean hasSwitchEnded;
    private int latePageCount;

    @Test
    void replacedHolderStopsSendingTheRowsOfItsShards() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            cluster.addListener(this);

            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);

            assertThat(scanCount).isOne();
            assertThat(latePageCount)
                    .as("pages from %s, against one for each of its shards", SLOW_WORKER)
                    .isLessThan(scenario.getVersion().shardCount() / 12);
        });
    }

    @Test
    @ExpectedToFail(
            value = "K753: every worker scans its chunks to replace the row files of one slow holder",
            withExceptions = AssertionError.class)
    void oneSlowHolderMakesAtMostHalfOfTheWorkersScan() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            cluster.addListener(this);
            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
        });

        assertThat(scenario.getCallCount("build.start-scan"))
                .as("workers that scan")
                .isLessThanOrEqualTo(6);
    }

    /** K1093. */
    @Test
    void holderKeepsItsRowFilesInAnOverload() {
        QueryFlood flood = new QueryFlood(scenario);
        flood.runInOverload(() -> {
            cluster.addListener(this);

            var build =
                    scenario.scripted.client.startTask(() -> scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER));
            while (!build.isDone()) {
                flood.sendQueries(Duration.ofSeconds(1));
            }
            build.join();

            assertThat(scanCount).isZero();
        });
    }

    @Override
    public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
        if (committed && command instanceof ShardLayout.SaveShardLayout) {
            cluster.getNodes().forEach(node -> node.getMachine().setBackgroundSlowdown(USUAL_SLOWDOWN));
            cluster.getNode(SLOW_WORKER).getMachine().setBackgroundSlowdown(5 * USUAL_SLOWDOWN);
        } else if (committed && command instanceof BuildSources.ReplaceRowFiles) {
            scanCount++;
            scenario.scripted.client.startTask(() -> {
                scenario.scripted.client.sleep(SWITCH_DURATION);
                hasSwitchEnded = true;
            });
        }
    }

    @Override
    public void observeMessage(SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
        if (hasSwitchEnded && reply && source.getName().equals(SLOW_WORKER) && method.equals("build.pull-shard")) {
            latePageCount++;
        }
    }
}

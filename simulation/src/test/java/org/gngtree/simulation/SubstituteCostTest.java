package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A search that reads its candidates from the chunks loads many workers, and their disks. */
class SubstituteCostTest {
    private static final String CHUNK_READ_METHOD = "rows.measure";

    private final RowFileScenario scenario = new RowFileScenario(16, 12);
    private final SimulatedCluster cluster = scenario.scripted.cluster;

    @Test
    void queryReadsNoChunkWhileAllWorkersAreUp() {
        scenario.runChecks(
                ExecutionPlan.RowFiles.ON_BUILDER,
                () -> assertThat(countChunkReadsAfter(() -> {})).isZero());
    }

    @Test
    void queryReadsNoChunkTwoMinutesAfterTheLossOfAWorker() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            String holder = scenario.getIndexBlob(0).replicas().getFirst();

            assertThat(countChunkReadsAfter(cluster.getNode(holder).getMachine()::killProcess))
                    .isZero();
        });
    }

    /** The build cannot end, because its shard tasks do not arrive. */
    @Test
    @ExpectedToFail("K500: during a build, a substitute keeps reading its candidates from the chunks")
    void queryReadsNoChunkTwoMinutesAfterALossDuringABuild() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            String holder = scenario.getIndexBlob(0).replicas().getFirst();
            Runnable endDelay = cluster.getNetwork().delayCalls(_ -> true, "build.shard", Duration.ofMinutes(3));
            long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER);

            int readCount = countChunkReadsAfter(cluster.getNode(holder).getMachine()::killProcess);

            endDelay.run();
            scenario.scripted.builds.awaitBuild(buildId);
            assertThat(readCount).isZero();
        });
    }

    /** The returned worker and its substitutes then have the same row files. */
    @Test
    void rebuildReadsEachRowOnceAfterALostWorkerHasReturned() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            SimulatedNode holder =
                    cluster.getNode(scenario.getIndexBlob(0).replicas().getFirst());
            assertThat(countChunkReadsAfter(holder.getMachine()::killProcess)).isZero();
            assertThat(countChunkReadsAfter(() -> cluster.startNode(holder))).isZero();

            long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER);

            assertThat(scenario.scripted.builds.awaitBuild(buildId).rowFileRowCount())
                    .isEqualTo(RowFileScenario.ROW_COUNT);
            scenario.requireAnswers();
        });
    }

    /** Queries a row of shard 0 two minutes after {@code fault}. */
    private int countChunkReadsAfter(Runnable fault) {
        float[] row = scenario.scripted.dataset.getRow((int) scenario.readShardIds(0)[0]);
        fault.run();
        scenario.scripted.client.sleep(Duration.ofMinutes(2));
        scenario.takeCallCount(CHUNK_READ_METHOD);
        scenario.requireAnswer(cluster.getNode("coordinator-0"), QueryRequest.createKnn(row, 10));
        return scenario.takeCallCount(CHUNK_READ_METHOD);
    }
}

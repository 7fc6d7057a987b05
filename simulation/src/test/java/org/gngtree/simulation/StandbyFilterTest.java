package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the rows that substitutes read from the input chunks for narrow boxes with two bounded axes. Every answer is compared with a scan. */
class StandbyFilterTest {
    private static final int DIMENSION = 64;
    private static final int ROW_COUNT = 3000;
    private static final int BOX_COUNT = 100;
    private static final float HALF_WIDTH = 1e-4f;

    /** Each box has about one hit, which lies in a lost shard. */
    private static final int MAX_REMOTE_ROW_COUNT = 3 * BOX_COUNT;

    /** The substitutes scan their codes at first, like the target of a hedge, and later the cells that they have decoded. */
    @ParameterizedTest
    @ValueSource(ints = {0, 45})
    void substitutesReadFewRowsByDefault(int delaySeconds) {
        assertThat(countRemoteRows(null, Duration.ofSeconds(delaySeconds))).isBetween(1L, (long) MAX_REMOTE_ROW_COUNT);
    }

    @Test
    void substitutesReadFewRowsWithCopiedCells() {
        assertThat(countRemoteRows(ExecutionPlan.StandbyFilter.EXACT_CELLS, Duration.ZERO))
                .isBetween(1L, (long) MAX_REMOTE_ROW_COUNT);
    }

    /** Shows that the boxes of the other tests need a filter. */
    @Test
    void codesAloneExceedTheBound() {
        assertThat(countRemoteRows(ExecutionPlan.StandbyFilter.CODES, Duration.ZERO))
                .isGreaterThan(2 * MAX_REMOTE_ROW_COUNT);
    }

    /** Returns the remote rows of all boxes, which start {@code delay} after the loss of a worker. */
    private static long countRemoteRows(ExecutionPlan.@Nullable StandbyFilter filter, Duration delay) {
        RowFileScenario scenario = new RowFileScenario(DIMENSION);
        ScriptedCluster scripted = scenario.scripted;
        SimulatedCluster cluster = scripted.cluster;
        AtomicLong rowCount = new AtomicLong();
        scripted.runScenario(() -> {
            scripted.importer.uploadCorrelatedRows(ROW_COUNT);
            long buildId = scripted.builds.submitBuild(
                    scripted.dataset, new BuildRequest(1L, null, 1024, new ExecutionPlan(null, null, null, filter)));
            assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
            long[] lostIds = scenario.readShardIds(0);
            scripted.listHolders(scenario.getIndexBlob(0))
                    .getFirst()
                    .getMachine()
                    .killProcess();
            scripted.client.sleep(delay);
            for (int index = 0; index < BOX_COUNT; index++) {
                float[] row = scripted.dataset.getRow((int) lostIds[index % lostIds.length]);
                scenario.requireAnswer(cluster.getNode("coordinator-0"), createBox(row, index % 16, 32 + index % 32));
            }
            rowCount.set(scenario.sumWorkCounts(WorkCounters.Event.REMOTE_ROW));
        });
        return rowCount.get();
    }

    private static QueryRequest createBox(float[] centre, int... axes) {
        float[] lower = new float[DIMENSION];
        float[] upper = new float[DIMENSION];
        Arrays.fill(lower, -Float.MAX_VALUE);
        Arrays.fill(upper, Float.MAX_VALUE);
        for (int axis : axes) {
            lower[axis] = centre[axis] - HALF_WIDTH;
            upper[axis] = centre[axis] + HALF_WIDTH;
        }
        return QueryRequest.createBox(lower, upper);
    }
}

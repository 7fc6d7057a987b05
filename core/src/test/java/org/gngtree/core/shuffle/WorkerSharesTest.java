package org.gngtree.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Only the speed of the first worker varies. */
class WorkerSharesTest {
    private static final List<String> WORKERS = List.of("worker-0", "worker-1", "worker-2", "worker-3");
    private static final double[] EVEN_ROW_COUNTS = {100, 100, 100, 100};

    private final WorkerShares shares = new WorkerShares();

    @Test
    void workersAreOrderedByThroughputAndSlowOnesComeLast() {
        WorkerShares measured = new WorkerShares();
        List<String> names = List.of("half", "marked", "unmeasured", "median", "double");
        assertThat(measured.orderFastestFirst(names, _ -> false)).isEqualTo(names);

        measured.addSamples(Map.of(
                "half",
                new WorkerShares.Sample(5, 10),
                "median",
                new WorkerShares.Sample(10, 10),
                "double",
                new WorkerShares.Sample(20, 10)));

        assertThat(measured.orderFastestFirst(names, "marked"::equals))
                .containsExactly("double", "unmeasured", "median", "half", "marked");
    }

    @Test
    void weightApproachesALastingSpeed() {
        for (int night = 0; night < 3; night++) {
            addSamples(0.7, 30);
        }

        assertThat(computeWeight()).isBetween(0.75, 0.8);
    }

    @Test
    void oneSlowerNightHardlyChangesTheWeight() {
        for (int night = 0; night < 3; night++) {
            addSamples(1, 30);
        }
        addSamples(0.7, 30);

        assertThat(computeWeight()).isBetween(0.92, 0.95);
    }

    @Test
    void shortMeasurementHardlyChangesTheWeight() {
        addSamples(0.3, 0.1);

        assertThat(computeWeight()).isBetween(0.98, 1.0);
    }

    @Test
    void largeChangeAppliesAtOnceInBothDirections() {
        for (int night = 0; night < 3; night++) {
            addSamples(1, 30);
        }

        addSamples(1.0 / 3, 30);
        assertThat(computeWeight()).isBetween(0.5, 0.6);
        addSamples(1, 30);
        assertThat(computeWeight()).isEqualTo(1);
    }

    @Test
    void workerWithoutSamplesGetsAnEvenShareUnlessItWasSlow() {
        assertThat(computeWeight()).isEqualTo(1);

        shares.markSlow(WORKERS.getFirst());

        assertThat(computeWeight()).isLessThan(0.5);
    }

    @Test
    void newLeaderStartsFromTheHeldRowsOfWorkersThatAreNotNew() {
        double[] weights = shares.computeWeights(WORKERS, new double[] {64, 100, 100, 10}, 1.3);

        assertThat(weights[0]).isBetween(0.79, 0.81);
        assertThat(weights[3]).isEqualTo(1);
    }

    @Test
    void workerWithManyShardsGetsAtMostATenthMoreRows() {
        addSamples(3, 30);

        assertThat(shares.computeWeights(WORKERS, EVEN_ROW_COUNTS, WorkerShares.computeLoadLimit(8))[0])
                .isBetween(1.2, 1.3);
        assertThat(shares.computeWeights(WORKERS, EVEN_ROW_COUNTS, WorkerShares.computeLoadLimit(30))[0])
                .isBetween(1.05, 1.1);
    }

    private void addSamples(double speed, double seconds) {
        Map<String, WorkerShares.Sample> samples = new HashMap<>();
        WORKERS.forEach(worker -> samples.put(worker, new WorkerShares.Sample(seconds, seconds)));
        samples.put(WORKERS.getFirst(), new WorkerShares.Sample(speed * seconds, seconds));
        shares.addSamples(samples);
    }

    private double computeWeight() {
        return shares.computeWeights(WORKERS, EVEN_ROW_COUNTS, 1.3)[0];
    }
}

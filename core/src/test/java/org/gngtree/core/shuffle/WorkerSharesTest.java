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
    void weightApproachesALastingSpeed() {
        for (int night = 0; night < 3; night++) {
            addSamples(0.7, 30);
        }

        assertThat(computeWeight(EVEN_ROW_COUNTS)).isBetween(0.7, 0.75);
    }

    @Test
    void oneSlowerNightHardlyChangesTheWeight() {
        for (int night = 0; night < 3; night++) {
            addSamples(1, 30);
        }
        addSamples(0.7, 30);

        assertThat(computeWeight(EVEN_ROW_COUNTS)).isBetween(0.91, 0.95);
    }

    @Test
    void shortMeasurementHardlyChangesTheWeight() {
        addSamples(0.3, 0.1);

        assertThat(computeWeight(EVEN_ROW_COUNTS)).isBetween(0.98, 1.0);
    }

    @Test
    void largeChangeAppliesAtOnceInBothDirections() {
        for (int night = 0; night < 3; night++) {
            addSamples(1, 30);
        }

        addSamples(1.0 / 3, 30);
        assertThat(computeWeight(EVEN_ROW_COUNTS)).isBetween(0.33, 0.5);
        addSamples(1, 30);
        assertThat(computeWeight(EVEN_ROW_COUNTS)).isEqualTo(1);
    }

    @Test
    void newLeaderStartsFromTheHeldRows() {
        assertThat(computeWeight(new double[] {70, 100, 100, 100})).isBetween(0.7, 0.8);
    }

    @Test
    void workerWithoutRowsGetsAnEvenShareUnlessItWasSlow() {
        double[] heldRowCounts = {0, 100, 100, 100};
        assertThat(computeWeight(heldRowCounts)).isEqualTo(1);

        shares.markSlow(WORKERS.getFirst());

        assertThat(computeWeight(heldRowCounts)).isLessThan(0.4);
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

    private double computeWeight(double[] heldRowCounts) {
        return shares.computeWeights(WORKERS, heldRowCounts, 1.3)[0];
    }
}

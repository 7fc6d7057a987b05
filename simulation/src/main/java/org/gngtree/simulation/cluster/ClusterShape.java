package org.gngtree.simulation.cluster;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.core.gng.TrainingVariant;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulationRandom;

/** The size, the hardware and the settings of a simulated cluster. */
public record ClusterShape(
        int coordinatorCount,
        int workerCount,
        int zoneCount,
        long latencyNanos,
        Machine.Hardware hardware,
        ClusterSettings settings) {
    public static final int LARGE_WORKER_COUNT = 1000;

    /**
     * Draws a cluster whose limits are so small that {@code rowCount} rows of {@code dimension} values fill many
     * chunks, upper levels and shards.
     */
    public static ClusterShape draw(SimulationRandom random, int workerCount, int rowCount, int dimension) {
        int coordinatorCount = random.drawElement(List.of(1, 3, 3, 3, 3, 5));
        int rowBytes = dimension * Float.BYTES + Long.BYTES + Integer.BYTES;
        // An import cuts chunks down to 1/32 of the limit to give each worker several.
        long maxChunkRowCount = workerCount == LARGE_WORKER_COUNT
                ? 32L * rowCount / workerCount
                : Math.ceilDiv(32L * rowCount, random.drawLogUniform(1, 200));
        long maxSubtreeRowCount = Math.ceilDiv(rowCount, random.drawLogUniform(1, 60));
        ClusterSettings settings = new ClusterSettings(
                IntStream.range(0, coordinatorCount)
                        .mapToObj(index -> "coordinator-" + index)
                        .toList(),
                workerCount,
                random.drawLogUniform(1 << 13, 1L << 30),
                (int) maxChunkRowCount * rowBytes,
                maxSubtreeRowCount * rowBytes,
                (int) random.drawLogUniform(1 << 10, 1 << 18),
                workerCount == LARGE_WORKER_COUNT ? 8 : random.nextInt(2, 9),
                Duration.ofSeconds(random.drawLogUniform(5, 90)),
                Duration.ofSeconds(random.drawLogUniform(20, 90)),
                // Without a draw of its own, the rest of the scenario of each seed stays the same.
                rowCount % 4 == 0 ? TrainingVariant.STABLE : TrainingVariant.STABLE_MINIATURE,
                List.of());
        Machine.Hardware hardware = new Machine.Hardware(
                random.drawElement(List.of(1, 1, 2, 4)),
                random.drawNanos(Duration.ofNanos(200_000), Duration.ofMillis(50)),
                random.drawNanos(Duration.ofNanos(100_000), Duration.ofMillis(10)));
        return new ClusterShape(
                coordinatorCount,
                workerCount,
                random.drawElement(List.of(1, 2, 3, 3, 4, 5)),
                random.drawNanos(Duration.ofNanos(100_000), Duration.ofMillis(10)),
                hardware,
                settings);
    }

    public boolean isLarge() {
        return workerCount == LARGE_WORKER_COUNT;
    }
}

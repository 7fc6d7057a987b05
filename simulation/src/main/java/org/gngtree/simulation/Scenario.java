package org.gngtree.simulation;

import java.time.Duration;
import java.util.List;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.fault.FaultKind;
import org.gngtree.simulation.runtime.SimulationRandom;

/**
 * The parameters that a seed determines before its cluster starts.
 *
 * @param rowCount the rows of the first import of each dataset
 * @param buildsBeforeFaults whether the first version is built before faults begin
 * @param faultDuration how long new faults and new client operations start
 */
record Scenario(
        ClusterShape shape,
        int datasetCount,
        int dimension,
        int rowCount,
        boolean buildsBeforeFaults,
        Duration faultDuration,
        List<FaultKind> faultKinds) {

    static Scenario draw(long seed, SimulationRandom random) {
        boolean large = seed % 1000 == 999;
        int workerCount = large ? ClusterShape.LARGE_WORKER_COUNT : drawWorkerCount(random);
        int dimension = random.nextInt(large ? 2 : 1, 7);
        int rowCount = large ? 30_000 : (int) random.drawLogUniform(200, 3000);
        List<FaultKind> allKinds = List.of(FaultKind.values());
        return new Scenario(
                ClusterShape.draw(random, workerCount, rowCount, dimension),
                !large && random.drawChance(0.2) ? 2 : 1,
                dimension,
                rowCount,
                large || random.drawChance(0.6),
                Duration.ofSeconds(random.nextLong(20, large ? 40 : 100)),
                random.drawElements(allKinds, (int) random.drawLogUniform(2, allKinds.size())));
    }

    private static int drawWorkerCount(SimulationRandom random) {
        return (int) (random.drawChance(0.05) ? random.nextInt(1, 3) : random.drawLogUniform(3, 24));
    }
}

package org.gngtree.simulation;

import static org.gngtree.simulation.DeletionScenario.DATASET;

import org.gngtree.api.QueryRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that needs an uncached edit file or unindexed chunk gets it from another replica if one disk hangs. */
class HungDiskFetchTest {
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());

    /** The client's timeout is shorter than the detection of the hung disk. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void queryLoadsItsFilesFromOtherReplicas(int workerIndex) {
        scenario.runWithVersion(() -> {
            scenario.importFile("new.csv", 5, _ -> "new");
            scenario.updatePerson("p1", "zoe", null);
            scenario.cluster.getNode("worker-" + workerIndex).getMachine().hangDisk();

            QueryRequest query = DeletionScenario.createPersonQuery("zoe", "new")
                    .withIncludeUnindexed(true)
                    .withTimeout(20.0);
            scenario.checkAnswer(
                    query,
                    scenario.client.callNode(
                            scenario.cluster.getNode("coordinator-0"), api -> api.runQuery(DATASET, query)));
        });
    }
}

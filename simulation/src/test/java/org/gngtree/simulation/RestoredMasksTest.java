package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.ALL_ROWS;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.util.List;
import org.gngtree.api.QueryRequest;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Restores the catalog while the workers keep running, and with them their caches. */
class RestoredMasksTest {
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    @Test
    void discardedEditsDoNotReturnWithTheNextDeletion() {
        scenario.runWithVersion(() -> {
            long[] correctedIds = scenario.model.listPersonIds("p8");
            Runnable restoreLog = cluster.backUpLog();
            scenario.deletePersons("p7");
            scenario.updatePerson("p8", "p9", null);
            scenario.checkPersons("p8");

            List<SimulatedNode> coordinators =
                    cluster.listNodes(node -> node.getName().startsWith("coordinator"));
            coordinators.forEach(node -> node.getMachine().cutPower());
            restoreLog.run();
            cluster.getLogGroup().forceRecovery();
            coordinators.forEach(cluster::startNode);
            scenario.scripted.adoptCluster();
            client.callWithRetries("recover", api -> api.recoverDeletions(DATASET, false, "decision"));
            long deletedCount = scenario.deletePersons("p2").deletedRowCount();

            assertThat(queryIds(ALL_ROWS)).hasSize((int) (2000 - deletedCount));
            assertThat(queryIds(DeletionScenario.createPersonQuery("p8"))).containsExactlyInAnyOrder(correctedIds);
        });
    }

    private long[] queryIds(QueryRequest request) {
        return client.callWithRetries("query", api -> api.runQuery(DATASET, request))
                .ids();
    }
}

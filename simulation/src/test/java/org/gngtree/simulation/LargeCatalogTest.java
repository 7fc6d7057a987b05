package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.membership.SnapshotTransfer;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A catalog whose snapshot has several pieces reaches a node in messages whose size does not depend on it. */
class LargeCatalogTest {
    private static final int IMPORT_COUNT = 12;
    private static final int FILES_PER_IMPORT = 1500;
    private static final QueryRequest QUERY = QueryRequest.createKnn(new float[2], 1);

    private final ScriptedCluster scripted = new ScriptedCluster(3, 1);
    private final SimulatedCluster cluster = scripted.cluster;
    private final Client client = scripted.client;
    private final SimulatedNode worker = cluster.getNode("worker-0");
    private int maxReceivedBytes;

    @Test
    void restartedWorkerLoadsTheSnapshotOfTheLeaderInPieces() {
        scripted.runUnchecked(() -> {
            scripted.importer.uploadDistinctRows(100);
            buildVersion();
            growCatalog();
            worker.getMachine().killProcess();
            recordMessageSizes();

            cluster.startNode(worker);
            scripted.convergence.awaitNodes();

            assertAnswerAfterSmallMessages();
        });
    }

    @Test
    void laggingWorkerLoadsTheSnapshotOfAPeerInPieces() {
        scripted.runUnchecked(() -> {
            cluster.addWorker("zone-0");
            scripted.convergence.awaitNodes();
            scripted.importer.uploadDistinctRows(100);
            worker.getMachine().getProcess().pauseProcess();
            client.sleep(Duration.ofSeconds(10));
            growCatalog();
            buildVersion();
            cluster.listNodes(node -> !node.isWorker())
                    .forEach(node -> node.getMachine().killProcess());
            recordMessageSizes();

            worker.getMachine().getProcess().resumeProcess();

            assertAnswerAfterSmallMessages();
        });
    }

    private void buildVersion() {
        scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
    }

    private void growCatalog() {
        Random random = new Random(1);
        for (int importIndex = 0; importIndex < IMPORT_COUNT; importIndex++) {
            beginLargeImport(client, cluster.getNode("worker-1"), "other-" + importIndex, random);
        }
    }

    /** Commits an entry of about 270 KB. Entries and snapshots are compressed, so only random file names make them large. */
    static void beginLargeImport(Client client, SimulatedNode node, String name, Random random) {
        Map<String, String> fingerprints = new TreeMap<>();
        for (int fileIndex = 0; fileIndex < FILES_PER_IMPORT; fileIndex++) {
            fingerprints.put(drawHexString(random, 110), drawHexString(random, 64));
        }
        var request = new ImportRequest(2, FILES_PER_IMPORT, null, fingerprints, null);
        client.callNode(node, api -> api.beginImport(name, request, name));
    }

    private void recordMessageSizes() {
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                if (target.equals(worker)) {
                    maxReceivedBytes = Math.max(maxReceivedBytes, size);
                }
            }
        });
    }

    private void assertAnswerAfterSmallMessages() {
        assertThat(client.callNode(worker, api -> api.runQuery(scripted.dataset.getName(), QUERY.withMinVersion(1L)))
                        .version())
                .isEqualTo(1);
        assertThat(maxReceivedBytes).isBetween(SnapshotTransfer.PIECE_BYTES, 2 * SnapshotTransfer.PIECE_BYTES);
    }

    private static String drawHexString(Random random, int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}

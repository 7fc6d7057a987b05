package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.gngtree.api.ImportRequest;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A worker with a new name starts at the address of a dead one, which the leader still counts as alive. */
class ReusedAddressTest {
    private static final String DEAD_WORKER = "worker-0";
    private static final String NEW_WORKER = "worker-9";
    private static final int CHUNK_COUNT = 12;

    private boolean isReplaced;
    private final ScriptedCluster scripted = new ScriptedCluster((descriptor, settings, runtime, log) ->
            NodeFactory.PRODUCTION.startNode(renameReplacedWorker(descriptor), settings, runtime, log));

    @Test
    void noChunkIsAcknowledgedOnTheDeadWorker() {
        scripted.runUnchecked(() -> {
            long importId = scripted.client
                    .callWithRetries("begin", api -> api.beginImport("rows", new ImportRequest(1, 0), "key"))
                    .id();
            SimulatedNode machine = scripted.cluster.getNode(DEAD_WORKER);
            isReplaced = true;
            machine.getMachine().killProcess();
            scripted.cluster.startNode(machine);
            while (!scripted.cluster.getCommittedCatalog().members().containsKey(NEW_WORKER)) {
                scripted.client.sleep(Duration.ofMillis(10));
            }
            IntStream.range(0, CHUNK_COUNT)
                    .forEach(index -> scripted.client.runWithRetries(
                            "upload", api -> api.uploadChunk(importId, index, null, new byte[Float.BYTES])));

            assertThat(scripted.cluster.getCommittedCatalog().blobs().values())
                    .hasSize(CHUNK_COUNT)
                    .allSatisfy(chunk -> assertThat(chunk.replicas()).hasSize(3).doesNotContain(DEAD_WORKER));
        });
    }

    private NodeDescriptor renameReplacedWorker(NodeDescriptor node) {
        return isReplaced && node.name().equals(DEAD_WORKER)
                ? new NodeDescriptor(NEW_WORKER, node.role(), node.zone(), node.address(), node.endpoint())
                : node;
    }
}

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Destroys the replicas of a chunk between its upload and the commit. */
class UncommittedChunkLossTest {
    private static final byte[] ROW = new byte[2 * Float.BYTES];

    private final ScriptedCluster scripted = new ScriptedCluster();
    private final Client client = scripted.client;

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void commitDropsALostChunkSoThatItIsSentAgain(boolean losesLabels, boolean keepsFileSize) {
        scripted.runUnchecked(() -> {
            long importId = uploadTwoChunks();
            Import stored = scripted.cluster.getCommittedCatalog().requireImport(importId);
            Blob blob = findBlob((losesLabels ? stored.labels() : stored.chunks())
                    .firstEntry()
                    .getValue());
            for (SimulatedNode holder : scripted.listHolders(blob)) {
                SimulatedDisk disk = holder.getMachine().getDisk();
                if (keepsFileSize) {
                    Objects.requireNonNull(disk.getFiles().get(blob.name())).invertByte(0);
                } else {
                    disk.destroyFile(blob.name());
                }
            }

            assertThatThrownBy(() -> commitImport(importId)).hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
            assertThat(beginImport().storedChunkIndexes()).containsExactly(1);
            uploadChunk(importId, 0);

            assertThat(commitImport(importId).rowCount()).isEqualTo(2);
            assertReadable(0);
        });
    }

    @Test
    void commitNeedsOneReachableReplicaAndKeepsUnreachableChunks() {
        scripted.runUnchecked(() -> {
            long importId = uploadTwoChunks();
            List<SimulatedNode> holders = scripted.listHolders(findBlob(scripted.cluster
                    .getCommittedCatalog()
                    .requireImport(importId)
                    .listParts()
                    .getFirst()));
            holders.forEach(holder -> holder.getMachine().killProcess());

            assertThatThrownBy(() -> client.callNode(
                            scripted.cluster.getNode("coordinator-0"), api -> api.commitImport(importId, 2)))
                    .hasMessageContaining("no reachable worker has an intact replica");
            scripted.cluster.startNode(holders.getLast());

            assertThat(commitImport(importId).rowCount()).isEqualTo(2);
        });
    }

    @Test
    void generationRepeatsALostChunk() {
        AtomicBoolean hasLostChunks = new AtomicBoolean();
        scripted.cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (command instanceof ImportCommands.AddChunks addition && !hasLostChunks.getAndSet(true)) {
                    addition.chunks()
                            .forEach(chunk -> scripted.listHolders(chunk.blob())
                                    .forEach(holder -> holder.getMachine()
                                            .getDisk()
                                            .destroyFile(chunk.blob().name())));
                }
            }
        });
        scripted.runUnchecked(() -> {
            client.runWithRetries(
                    "generate",
                    api -> api.generateDataset("d", new GenerateRequest(100, "uniform", 1, 2, false), "key"));

            assertThat(hasLostChunks).isTrue();
            assertReadable(99);
        });
    }

    private ImportSession beginImport() {
        return client.callWithRetries("begin", api -> api.beginImport("d", new ImportRequest(2, 2), "key"));
    }

    private long uploadTwoChunks() {
        long importId = beginImport().id();
        uploadChunk(importId, 0);
        uploadChunk(importId, 1);
        // Lets the attempts that timed out finish.
        client.sleep(Duration.ofSeconds(1));
        return importId;
    }

    private void uploadChunk(long importId, int index) {
        client.runWithRetries("labels", api -> api.uploadLabels(importId, index, List.of("label")));
        client.runWithRetries("rows", api -> api.uploadChunk(importId, index, null, ROW));
    }

    private DatasetStatus commitImport(long importId) {
        return client.callWithRetries("commit", api -> api.commitImport(importId, 2));
    }

    private Blob findBlob(Import.Part part) {
        return scripted.cluster.getCommittedCatalog().requireBlob(part.blobName());
    }

    private void assertReadable(long rowId) {
        assertThat(client.callNode(client.drawNode(), api -> api.getRow("d", rowId))
                        .id())
                .isEqualTo(rowId);
    }
}

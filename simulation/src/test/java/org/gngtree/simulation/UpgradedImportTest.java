package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.RequestCommands;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client continues an import that was open during the upgrade from release 0.3.0. */
class UpgradedImportTest {
    private static final String FILE_NAME = "a.h5";
    private static final Map<String, String> FINGERPRINTS = Map.of(FILE_NAME, "fingerprint");

    private final ScriptedCluster scripted = new ScriptedCluster();
    private final SimulatedCluster cluster = scripted.cluster;
    private final Client client = scripted.client;

    @Test
    void repetitionStartsOver() {
        scripted.runUnchecked(() -> {
            uploadChunk(beginImport(FINGERPRINTS, "key-0").id(), FILE_NAME);
            restartWithLogOfEarlierRelease();

            ImportSession earlier = beginImport(FINGERPRINTS, "key-0");

            assertThat(earlier.open()).isFalse();
            assertThatThrownBy(() -> commitImport(earlier.id())).hasMessageContaining("aborted");
            long importId = beginImport(FINGERPRINTS, "key-1").id();
            uploadChunk(importId, FILE_NAME);
            assertThat(beginImport(FINGERPRINTS, "key-1").storedChunkIndexes()).containsExactly(0);
            assertThat(commitImport(importId).rowCount()).isEqualTo(1);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void commitOfFileChunksIsRefused(boolean hasFingerprints) {
        scripted.runUnchecked(() -> {
            long importId = beginImport(hasFingerprints ? FINGERPRINTS : Map.of(), "key")
                    .id();
            uploadChunk(importId, FILE_NAME);
            restartWithLogOfEarlierRelease();

            assertThatThrownBy(() -> commitImport(importId))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
                    .hasMessageContaining("opened before an upgrade");
            assertThat(cluster.getCommittedCatalog().blobs()).isEmpty();
        });
    }

    @Test
    void committedImportIsStillReported() {
        scripted.runUnchecked(() -> {
            long importId = beginImport(FINGERPRINTS, "key").id();
            uploadChunk(importId, FILE_NAME);
            commitImport(importId);
            restartWithLogOfEarlierRelease();

            assertThat(beginImport(FINGERPRINTS, "key").open()).isFalse();
            assertThat(commitImport(importId).rowCount()).isEqualTo(1);
        });
    }

    @Test
    void importWithoutFilesIsResumed() {
        scripted.runUnchecked(() -> {
            long importId = beginImport(Map.of(), "key").id();
            uploadChunk(importId, null);
            restartWithLogOfEarlierRelease();

            assertThat(beginImport(Map.of(), "key").storedChunkIndexes()).containsExactly(0);
            assertThat(commitImport(importId).rowCount()).isEqualTo(1);
        });
    }

    private void restartWithLogOfEarlierRelease() {
        cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        cluster.rewriteLog(UpgradedImportTest::removeWorkerReaderVersion);
        cluster.getNodes().forEach(cluster::startNode);
        scripted.convergence.awaitNodes();
    }

    private static Command removeWorkerReaderVersion(Command command) {
        if (!(command instanceof RequestCommands.ApplyRequest request
                && request.action() instanceof ImportCommands.BeginImport begin)) {
            return command;
        }
        Import.Options options = begin.options();
        return request.request()
                .wrapCommand(new ImportCommands.BeginImport(
                        begin.key(),
                        begin.parameters(),
                        begin.dataset(),
                        begin.dimension(),
                        begin.maxChunkRowCount(),
                        begin.files(),
                        new Import.Options(
                                options.expectedRowCount(),
                                options.resumable(),
                                options.schema(),
                                null,
                                null,
                                null,
                                null,
                                null,
                                null)));
    }

    private ImportSession beginImport(Map<String, String> fingerprints, String key) {
        ImportRequest request = new ImportRequest(2, 1, false, fingerprints, true);
        return client.callWithRetries("begin", api -> api.beginImport("d", request, key));
    }

    private void uploadChunk(long importId, @Nullable String fileName) {
        client.runWithRetries("rows", api -> api.uploadChunk(importId, 0, fileName, new byte[2 * Float.BYTES]));
    }

    private DatasetStatus commitImport(long importId) {
        return client.callWithRetries("commit", api -> api.commitImport(importId, 1));
    }
}

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.ApiException;
import org.gngtree.api.CommitRequest;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.RequestCommands;
import org.gngtree.cluster.catalog.SequenceDigest;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.core.data.Buffers;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.NodeFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The checks of a commit that need feature level 2, at both levels. The rows have one dimension. */
class CommitChecksTest {
    private static final String DATASET = "rows";
    private static final float[] ROWS = {1, 2, 3, 4, 5, 6};
    private static final float[] OTHER_ROWS = {7, 8, 9, 10, 11, 12};

    private FeatureLevels installedLevels = FeatureLevels.SUPPORTED;
    private final ScriptedCluster scripted = new ScriptedCluster(NodeFactory.createWithLevels(() -> installedLevels));
    private final Client client = scripted.client;
    private int keyCount;

    @Test
    void reencodedCopyOfAFileWithoutADigestIsSkipped() {
        scripted.runUnchecked(() -> {
            importRows(DATASET, null, ROWS, 2);

            assertThat(importRows(DATASET, "copy.parquet", ROWS, 3).rowCount()).isEqualTo(ROWS.length);
        });
    }

    @Test
    @ExpectedToFail("K603: at feature level 1, a copy with other bytes and other chunks is appended")
    void reencodedCopyOfAFileWithoutADigestIsSkippedAtFeatureLevel1() {
        installedLevels = new FeatureLevels(1, 1);
        reencodedCopyOfAFileWithoutADigestIsSkipped();
    }

    /** The collision is injected, because the constructed files of FileComparisonIT have 12 million rows each. */
    @Test
    void otherFileWithAHeldDigestIsNotSkipped() {
        scripted.runUnchecked(() -> {
            String digest = SequenceDigest.digestVectors(ROWS, 1);
            scripted.cluster.rewriteProposals(command -> replaceDigests(command, digest));
            importRows(DATASET, "first.fbin", ROWS, 1);

            assertThatThrownBy(() -> importRows(DATASET, "second.fbin", OTHER_ROWS, 1))
                    .hasMessageContaining("has the vector digest of first.fbin, but other vectors");
        });
    }

    @Test
    @ExpectedToFail("K610: at feature level 1, a file with the digest of a held one is skipped without a comparison")
    void otherFileWithAHeldDigestIsNotSkippedAtFeatureLevel1() {
        installedLevels = new FeatureLevels(1, 1);
        otherFileWithAHeldDigestIsNotSkipped();
    }

    /** In either order of the two requests, the dataset must be absent afterwards. The delays cover the duration of a commit. */
    @Test
    void commitForAGenerationRecreatesNoDeletedDataset() {
        scripted.runUnchecked(() -> {
            for (int delayMillis = 0; delayMillis < 60; delayMillis++) {
                String dataset = DATASET + delayMillis;
                CommitRequest request = new CommitRequest(
                        null, importRows(dataset, "held.fbin", ROWS, 1).generation());
                long importId = uploadRows(dataset, "new.fbin", OTHER_ROWS, 1);
                CompletableFuture<Void> commit = client.startTask(() -> {
                    try {
                        client.callWithRetries("commit", api -> api.commitImport(importId, 1, request));
                    } catch (ApiException error) {
                        assertThat(error.getCode()).isIn(ErrorCode.CONFLICT, ErrorCode.NOT_FOUND);
                    }
                });
                client.sleep(Duration.ofMillis(delayMillis));
                client.runWithRetries("delete", api -> api.deleteDataset(dataset, "delete " + dataset));
                commit.join();

                assertThat(scripted.cluster.getCommittedCatalog().datasets().keySet())
                        .doesNotContain(dataset);
            }
        });
    }

    @Test
    @ExpectedToFail("K855: at feature level 1, a dataset that is deleted just before the commit gets the new files")
    void commitForAGenerationRecreatesNoDeletedDatasetAtFeatureLevel1() {
        installedLevels = new FeatureLevels(1, 1);
        commitForAGenerationRecreatesNoDeletedDataset();
    }

    private static Command replaceDigests(Command command, String digest) {
        return command instanceof RequestCommands.ApplyRequest applied
                        && applied.action() instanceof ImportCommands.AddChunks added
                ? applied.request()
                        .wrapCommand(new ImportCommands.AddChunks(
                                added.importId(),
                                added.chunks().stream()
                                        .map(chunk -> chunk.withDigest(digest))
                                        .toList()))
                : command;
    }

    private DatasetStatus importRows(String dataset, @Nullable String fileName, float[] rows, int chunkCount) {
        long importId = uploadRows(dataset, fileName, rows, chunkCount);
        return client.callWithRetries("commit", api -> api.commitImport(importId, chunkCount));
    }

    /** Returns the id of the open import. Rows without a {@code fileName} get no digest. */
    private long uploadRows(String dataset, @Nullable String fileName, float[] rows, int chunkCount) {
        String key = "key-" + keyCount++;
        ImportRequest request = new ImportRequest(
                1, 0, null, fileName == null ? null : Map.of(fileName, "bytes of " + fileName), false);
        long importId = client.callWithRetries("begin", api -> api.beginImport(dataset, request, key))
                .id();
        int rowCount = rows.length / chunkCount;
        for (int index = 0; index < chunkCount; index++) {
            int chunkIndex = index;
            ByteBuffer vectors = Buffers.allocate(rowCount * Float.BYTES);
            vectors.asFloatBuffer().put(rows, index * rowCount, rowCount);
            client.runWithRetries("upload", api -> api.uploadChunk(importId, chunkIndex, fileName, vectors.array()));
        }
        return importId;
    }
}

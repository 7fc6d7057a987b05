package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.ALL_ROWS;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.MatchedFile;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.MergedFiles;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports 16 files of 4 chunks, which the leader merges, and checks that each still behaves as a file of its own. Person n owns file n + 1. */
class MergedFilesTest {
    private static final int FILE_COUNT = 16;
    private static final int FILE_CHUNK_COUNT = 4;
    private static final int CHUNK_ROW_COUNT = 25;
    private static final int FILE_ROW_COUNT = FILE_CHUNK_COUNT * CHUNK_ROW_COUNT;

    private final DeletionScenario scenario =
            new DeletionScenario(new ScriptedCluster()).setChunkRowCount(CHUNK_ROW_COUNT);
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    /** The version is built from the small chunks, and its lost shards are rebuilt from the merged one. */
    @Test
    void mergingChangesNoFileAnswerOrDigest() {
        scenario.scripted.runUnchecked(() -> {
            Runnable resumeMerging =
                    cluster.getNetwork().delayCalls(_ -> true, "erasure.rewrite", Duration.ofSeconds(30));
            importFiles();
            List<ImportedFile> files = listFiles();
            List<FileIdentity> identities =
                    client.callWithRetries("identities", api -> api.listFileIdentities(DATASET));
            String digest = scenario.buildVersion().treeDigest();
            client.callWithRetries("pin", api -> api.pinVersion(DATASET, 1, "pin"));
            assertThat(scenario.listChunks()).hasSize(FILE_COUNT * FILE_CHUNK_COUNT);
            resumeMerging.run();
            awaitChunkCount(1);

            assertThat(listFiles()).isEqualTo(files);
            assertThat(client.<List<FileIdentity>>callWithRetries("identities", api -> api.listFileIdentities(DATASET)))
                    .isEqualTo(identities);
            assertThat(scenario.getStatus().revision()).isEqualTo(FILE_COUNT);
            assertThat(scenario.sendFile("copy.csv", 3 * FILE_ROW_COUNT, FILE_CHUNK_COUNT)
                            .matchedFiles())
                    .containsExactly(new MatchedFile("copy.csv", MatchedFile.Outcome.SKIPPED, 4));
            assertThatThrownBy(() -> scenario.sendFile("p5.csv", 1, 1)).hasMessageContaining("has the same path");
            BuildStatus rebuild = scenario.buildVersion();
            assertThat(rebuild.treeDigest()).isEqualTo(digest);
            assertThat(rebuild.rowFileRowCount()).isEqualTo(rebuild.rowCount());
            scenario.checkShardRepair();
            assertThat(cluster.getCommittedCatalog().blobs().keySet().stream().filter(BlobKind.LABELS::matchesName))
                    .as("the merged file, and that of the refused import")
                    .hasSize(2);
        });
    }

    @Test
    void removedFileStaysInItsVersionsAndInARunningBuild() {
        runWithMergedFiles(() -> {
            scenario.deletePersons("shared");
            scenario.removeFile(1);
            Runnable resumeBuild = cluster.getNetwork().delayCalls(_ -> true, "build.shard", Duration.ofSeconds(40));
            long buildId = scenario.submitBuild();
            scenario.scripted.convergence.waitUntilResolved(
                    "start",
                    () -> cluster.getCommittedCatalog().requireBuild(buildId).state() == BuildState.RUNNING
                            ? null
                            : "queued");
            scenario.removeFile(9);
            scenario.removeFile(12);
            scenario.submitDeletion("p6");
            assertThat(cluster.getCommittedCatalog()
                            .requireDataset(DATASET)
                            .input()
                            .supersededFiles())
                    .hasSize(2);
            resumeBuild.run();
            scenario.model.checkDigest(scenario.awaitBuild(buildId));
            scenario.checkReads(client.drawNode());
            assertThat(listFiles().stream().filter(ImportedFile::removed).map(ImportedFile::id))
                    .containsExactly(9L, 12L);

            scenario.buildVersion();
            scenario.buildVersion();
            scenario.awaitErasure();
            scenario.checkShardRepair();
            assertThat(cluster.getCommittedCatalog().blobs().keySet().stream().filter(BlobKind.CHUNK::matchesName))
                    .hasSize(3);
        });
    }

    @Test
    void importReplacesAMergedFileUnlessItHasDeletedRows() {
        runWithMergedFiles(() -> {
            scenario.deletePersons("p2");
            assertThatThrownBy(() -> replaceFile("p2.csv")).hasMessageContaining("--replace could restore the rows");
            assertThat(replaceFile("p7.csv").matchedFiles())
                    .containsExactly(new MatchedFile("p7.csv", MatchedFile.Outcome.REPLACED, 8));
            assertThat(scenario.getStatus().rowCount())
                    .isEqualTo(15 * FILE_ROW_COUNT - scenario.model.listPersonIds("p2").length + CHUNK_ROW_COUNT);
        });
    }

    @Test
    void erasureDropsTheNameOfAnEmptiedFileWhichStaysHeld() {
        runWithMergedFiles(() -> {
            scenario.buildVersion();
            scenario.deletePersons("p3", "p15", "shared");
            List<ImportedFile> files = listFiles();
            assertThat(files).map(ImportedFile::deletedRowCount).startsWith(4L, 4L, 4L, 100L, 4L);
            scenario.setRetention(1);
            scenario.buildVersion();
            scenario.awaitErasure();

            assertThat(listFiles())
                    .isEqualTo(files.stream()
                            .filter(file -> file.deletedRowCount() < FILE_ROW_COUNT)
                            .toList());
            assertThat(client.<List<FileIdentity>>callWithRetries("identities", api -> api.listFileIdentities(DATASET)))
                    .map(FileIdentity::name)
                    .hasSize(FILE_COUNT)
                    .doesNotContain("p3.csv", "p15.csv");
            assertThat(scenario.sendFile("copy.csv", 3 * FILE_ROW_COUNT, FILE_CHUNK_COUNT)
                            .revision())
                    .isEqualTo(scenario.revision);
            scenario.removeFile(2);
            assertThat(scenario.sendFile("copy.csv", FILE_ROW_COUNT, FILE_CHUNK_COUNT)
                            .revision())
                    .isEqualTo(scenario.revision);
            scenario.buildVersion();
            scenario.checkReads(client.drawNode());
        });
    }

    /** The row files can restore the rows of the lost chunks, but not their columns. */
    @ParameterizedTest(name = "backup after the merge: {0}")
    @ValueSource(booleans = {true, false})
    void restoredCatalogFindsItsRowsInMergedAndSplitChunks(boolean knowsMerge) {
        scenario.scripted.runUnchecked(() -> {
            Runnable resumeMerging =
                    cluster.getNetwork().delayCalls(_ -> true, "erasure.rewrite", Duration.ofSeconds(30));
            importFiles();
            String digest = scenario.buildVersion().treeDigest();
            List<ImportedFile> files = listFiles();
            Runnable restoreEarlyLog = cluster.backUpLog();
            List<Chunk> lostChunks = new ArrayList<>(scenario.listChunks());
            resumeMerging.run();
            awaitChunkCount(1);
            Runnable restoreLog = knowsMerge ? cluster.backUpLog() : restoreEarlyLog;
            lostChunks.addAll(scenario.listChunks());
            client.callWithRetries("remove", api -> api.removeFile(DATASET, 7, "remove"));
            scenario.scripted.convergence.awaitStorage();

            // The power cut would undo the deletions that no directory sync has covered.
            lostChunks.stream().flatMap(chunk -> chunk.listBlobNames().stream()).forEach(scenario::destroyFile);
            scenario.forceRecovery(restoreLog, List.of());
            scenario.scripted.convergence.runWithDeadline(
                    "build",
                    () -> assertThat(scenario.buildVersion().treeDigest()).isEqualTo(digest));
            scenario.scripted.convergence.waitUntilResolved(
                    "recovery",
                    () -> scenario.listChunks().stream().anyMatch(lostChunks::contains) ? "a chunk is lost" : null);
            assertThat(listFiles()).isEqualTo(files);
            scenario.verifyVersions();
            scenario.checkAnswer(
                    ALL_ROWS, client.callWithRetries("query", api -> api.runQuery(DATASET, ALL_ROWS.withVersion(1L))));
        });
    }

    /** A stopped worker keeps the merged chunk. No orphaned piece has the rows of the removed file, and only one piece has the correction. */
    @ParameterizedTest(name = "apply: {0}")
    @ValueSource(booleans = {true, false})
    void restoredCatalogCombinesACorrectedPieceWithTheMergedChunk(boolean applies) {
        runWithMergedFiles(() -> {
            Runnable restoreLog = cluster.backUpLog();
            Blob merged = cluster.getCommittedCatalog()
                    .requireBlob(scenario.listChunks().getFirst().blobName());
            Blob columns = cluster.getCommittedCatalog()
                    .requireBlob(scenario.listChunks().getFirst().labelBlobName());
            assertThat(columns.replicas()).contains(merged.replicas().getFirst());
            scenario.scripted.listHolders(merged).getFirst().getMachine().cutPower();
            client.callWithRetries("remove", api -> api.removeFile(DATASET, 5, "remove"));
            scenario.updatePerson("p1", "folded", null);
            scenario.scripted.convergence.waitUntilResolved(
                    "rewrite", () -> scenario.listEdits().getFirst().firstRevision() == null ? "pending" : null);
            scenario.forceRecovery(restoreLog, List.of());

            assertThatThrownBy(
                            () -> client.callWithRetries("apply", api -> api.recoverDeletions(DATASET, true, "first")))
                    .isInstanceOfSatisfying(
                            ApiException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CONFLICT))
                    .hasMessageContaining("p4.csv");
            client.callWithRetries("recover", api -> api.recoverDeletions(DATASET, applies, applies, "decision"));
            if (applies) {
                scenario.model.recordRemoval(5, scenario.revision);
            }

            assertThat(scenario.buildVersion().rowCount())
                    .isEqualTo((applies ? FILE_COUNT - 1 : FILE_COUNT) * FILE_ROW_COUNT);
            scenario.checkPersons("p1", "folded", "p3", "p4", "p5", "p9", "shared");
        });
    }

    @Test
    void exportAndRestoreKeepTheMergedRecords() {
        runWithMergedFiles(() -> {
            scenario.buildVersion();
            scenario.deletePersons("p0", "p9", "shared");
            DeletionScenario.Export export = scenario.exportDataset(() -> assertThatThrownBy(
                            () -> client.callNode(client.drawNode(), api -> api.removeFile(DATASET, 3, null)))
                    .hasMessageContaining("shares a chunk that export"));
            scenario.restoreDataset("copy", export);
            scenario.checkRestored("copy", export);
            assertThat(client.<List<ImportedFile>>callWithRetries("files", api -> api.listFiles("copy")))
                    .isEqualTo(listFiles().stream()
                            .filter(file -> file.deletedRowCount() < FILE_ROW_COUNT)
                            .toList());
            assertThat(client.callWithRetries("remove", api -> api.removeFile("copy", 3, "remove"))
                            .rowCount())
                    .isEqualTo(13 * (FILE_ROW_COUNT - 4));
        });
    }

    /** Without a file name, a record keeps no checksum. */
    @Test
    void rowsFromMemoryTakeFewBytesPerImport() {
        scenario.scripted.runUnchecked(() -> {
            List<ImportedFile> importedFiles = new ArrayList<>();
            for (int index = 0; index < 200; index++) {
                String key = scenario.createKey();
                byte[] rows = new byte[(1 + index % 3) * DeletionScenario.DIMENSION * Float.BYTES];
                long id = client.callWithRetries(
                                "begin",
                                api -> api.beginImport(DATASET, new ImportRequest(DeletionScenario.DIMENSION, 0), key))
                        .id();
                client.runWithRetries("upload", api -> api.uploadChunk(id, 0, null, rows));
                client.callWithRetries("commit", api -> api.commitImport(id, 1));
                ImportedFile file = listFiles().getLast();
                assertThat(file)
                        .isEqualTo(new ImportedFile(
                                index + 1, "import-" + id, file.firstId(), 1 + index % 3, false, false, null));
                importedFiles.add(file);
            }
            scenario.scripted.convergence.waitUntilResolved(
                    "merge", () -> scenario.listChunks().size() < 64 ? null : "pending");
            assertThat(listFiles()).isEqualTo(importedFiles);
            assertThat(client.<List<FileIdentity>>callWithRetries("identities", api -> api.listFileIdentities(DATASET)))
                    .hasSizeLessThan(64);
            MergedFiles merged = cluster.getCommittedCatalog()
                    .requireDataset(DATASET)
                    .input()
                    .files()
                    .getFirst()
                    .merged();
            assertThat(merged.countBytes()).isLessThan(3L * merged.fileCount());
            assertThat(client.callWithRetries("remove", api -> api.removeFile(DATASET, 2, "remove"))
                            .rowCount())
                    .isEqualTo(397);
        });
    }

    private void runWithMergedFiles(Runnable checks) {
        scenario.scripted.runUnchecked(() -> {
            importFiles();
            awaitChunkCount(1);
            checks.run();
        });
    }

    private void importFiles() {
        IntStream.range(0, FILE_COUNT)
                .forEach(index -> scenario.importFile(
                        "p" + index + ".csv",
                        FILE_CHUNK_COUNT,
                        row -> row % CHUNK_ROW_COUNT == 0 ? "shared" : "p" + index));
    }

    private DatasetStatus replaceFile(String name) {
        long importId = scenario.uploadFile(name, 1, 1, null, true);
        return client.callWithRetries("commit", api -> api.commitImport(importId, 1));
    }

    private void awaitChunkCount(int count) {
        scenario.scripted.convergence.waitUntilResolved(
                "merge", () -> scenario.listChunks().size() == count ? null : "pending");
    }

    private List<ImportedFile> listFiles() {
        return client.callWithRetries("files", api -> api.listFiles(DATASET));
    }
}

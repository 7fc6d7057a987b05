package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.gngtree.simulation.DeletionScenario.DATASET;
import static org.gngtree.simulation.DeletionScenario.DIMENSION;

import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExportApi;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.ErasureCommands;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrections that give a chunk more attribute bytes than an import could. A chunk holds 300 rows here, and so 300 kB of corrected values. */
class LargeCorrectionTest {
    private static final int CHUNK_ROW_COUNT = 300;
    private static final int MERGED_ROW_COUNT = 70 + 64 * 3;
    private static final String PERSON = "p".repeat(1000);

    private DeletionScenario scenario;

    @Test
    void chunkIsSplitWhileAVersionNeedsItsOldValues() {
        createScenario(FeatureLevels.SUPPORTED);
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 2, row -> row % 10 == 3 ? "deleted" : "old");
            String digest = scenario.buildVersion().treeDigest();
            enlargeRows();
            scenario.deletePersons("deleted");

            DeletionScenario.Export export = scenario.exportDataset(() -> {});

            assertThat(scenario.listChunks()).hasSizeGreaterThan(2).allMatch(Chunk::hasEdits);
            assertThat(export.parts()).hasSameSizeAs(scenario.listChunks());
            scenario.restoreDataset("copy", export);
            scenario.checkRestored("copy", export);
            scenario.checkShardRepair();
            assertThat(scenario.getStatus().versions().getFirst().treeDigest()).isEqualTo(digest);
            assertThat(scenario.sendFile("base.csv", 0, 2).rowCount()).isEqualTo(540);
            checkFoldedValues();
        });
    }

    @Test
    void buildWaitsUntilTheChunkOfMergedFilesIsSplit() {
        createScenario(FeatureLevels.SUPPORTED);
        scenario.scripted.runUnchecked(() -> {
            importMergedFiles();
            scenario.buildVersion();
            enlargeRows();

            scenario.buildVersion();

            assertThat(scenario.listChunks()).hasSizeGreaterThan(1);
            assertThat(scenario.setChunkRowCount(70).sendFile("long", 0, 1).rowCount())
                    .isEqualTo(MERGED_ROW_COUNT);
            assertThat(scenario.setChunkRowCount(3).sendFile("file-0", 70, 1).rowCount())
                    .isEqualTo(MERGED_ROW_COUNT);
            scenario.removeFile(30);
            checkFoldedValues();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredCatalogFindsThePartsOfASplitChunk(boolean mergesFiles) {
        createScenario(FeatureLevels.SUPPORTED);
        scenario.scripted.runUnchecked(() -> {
            if (mergesFiles) {
                importMergedFiles();
            } else {
                scenario.importFile("base.csv", 2, _ -> "old");
            }
            scenario.buildVersion();
            Runnable restoreLog = scenario.cluster.backUpLog();
            enlargeRows();
            checkFoldedValues();

            scenario.forceRecovery(restoreLog, List.of());
            scenario.client.callWithRetries("recover", api -> api.recoverDeletions(DATASET, true, "decision"));

            scenario.buildVersion();
            QueryRequest query = DeletionScenario.createPersonQuery(PERSON);
            assertThat(scenario.client
                            .callWithRetries("query", api -> api.runQuery(DATASET, query))
                            .ids())
                    .hasSize(mergesFiles ? MERGED_ROW_COUNT : 600);
            scenario.verifyVersions();
        });
    }

    /** With the limits of production, one chunk without columns holds all files, and the long one alone exceeds a chunk with columns. */
    @Test
    void mergedFileWithoutColumnsIsSplitIntoSeveralChunks() {
        scenario = new DeletionScenario(new ScriptedCluster(3, 3));
        scenario.scripted.runUnchecked(() -> {
            IntStream.range(0, 64)
                    .forEach(index -> scenario.importPlainFile("file-" + index, index == 30 ? 34_000 : 2));
            scenario.scripted.convergence.waitUntilResolved(
                    "merge", () -> scenario.listChunks().size() == 1 ? null : "pending");
            scenario.addRows(1, _ -> "other");
            scenario.sendFile("attributes.csv", 0, 1);
            List<ImportedFile> files = listFiles();

            scenario.backfillPerson(PERSON);
            scenario.awaitErasure();

            assertThat(scenario.listChunks()).allMatch(chunk -> chunk.rowCount() <= 32_000 && !chunk.hasEdits());
            assertThat(listFiles()).isEqualTo(files);
            for (long id : new long[] {0, 60, 34_059, 34_125}) {
                assertThat(scenario.client
                                .callWithRetries("row", api -> api.getRow(DATASET, id))
                                .attributes())
                        .containsEntry("person", PERSON);
            }
        });
    }

    @Test
    void valuesAboveTheMeanRowSizeAreRefusedUnlessFewRowsGetThem() {
        createScenario(FeatureLevels.SUPPORTED);
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 1, row -> row < 10 ? "rare" : "old");

            assertThatThrownBy(() -> scenario.updatePerson("old", PERSON, PERSON))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.REQUEST_TOO_LARGE)
                    .hasMessageContaining("1048 bytes on average");

            assertThat(scenario.listEdits()).isEmpty();
            assertThat(scenario.updatePerson("rare", PERSON, PERSON).updatedRowCount())
                    .isEqualTo(10);
        });
    }

    @Test
    void correctionThatNeedsASplitIsRefusedBeforeTheUpgradeIsFinalized() {
        createScenario(FeatureLevels.INITIAL);
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 1, _ -> "old");
            scenario.buildVersion();

            scenario.updatePerson("old", "middle", "l".repeat(1000));
            Throwable refusal;
            // The client abandons some attempts, and the catalog does not record the reason for a retry.
            do {
                refusal = catchThrowable(() -> scenario.updatePerson("middle", PERSON, null));
                assertThat(refusal).isNotNull();
            } while (String.valueOf(refusal.getMessage()).contains("the reply to an earlier attempt"));
            assertThat(refusal).hasMessageContaining("finalize-upgrade");

            assertThat(scenario.updatePerson("middle", PERSON.substring(990), "l".repeat(1000))
                            .updatedRowCount())
                    .isEqualTo(CHUNK_ROW_COUNT);
        });
    }

    private void importMergedFiles() {
        scenario.setChunkRowCount(70).importFile("long", 1, _ -> "old");
        IntStream.range(0, 64)
                .forEach(index -> scenario.setChunkRowCount(3).importFile("file-" + index, 1, _ -> "old"));
        scenario.scripted.convergence.waitUntilResolved(
                "merge", () -> scenario.listChunks().size() <= 2 ? null : "pending");
    }

    private List<ImportedFile> listFiles() {
        return scenario.client.callWithRetries("files", api -> api.listFiles(DATASET));
    }

    /** Release 0.5.0 folded a correction into a column file of any size. */
    @Test
    void exportRefusesAPartThatNoRestoreAcceptsBeforeTheUpgradeIsFinalized() {
        createScenario(FeatureLevels.INITIAL);
        scenario.cluster.rewriteProposals(command -> command instanceof ErasureCommands.ReplaceChunks compaction
                ? new ErasureCommands.ReplaceChunks(
                        compaction.ownerId(),
                        DATASET,
                        compaction.replacements().stream()
                                .map(LargeCorrectionTest::enlargeColumnFile)
                                .toList(),
                        false)
                : command);
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 1, _ -> "old");
            scenario.updatePerson("old", "new", null);
            scenario.scripted.convergence.waitUntilResolved(
                    "compaction", () -> scenario.listChunks().getFirst().hasEdits() ? "pending" : null);

            assertThatThrownBy(() -> scenario.exportDataset(() -> {}))
                    .hasMessageContaining("a restore accepts " + ExportApi.MAX_FILE_BYTES);
        });
    }

    private static ErasureCommands.Replacement enlargeColumnFile(ErasureCommands.Replacement replacement) {
        Blob columns = replacement.blobs().getLast();
        return new ErasureCommands.Replacement(
                replacement.replaced(),
                replacement.successor(),
                List.of(
                        replacement.blobs().getFirst(),
                        new Blob(columns.name(), ExportApi.MAX_FILE_BYTES, columns.checksum(), columns.replicas())),
                replacement.rowCounts(),
                null);
    }

    /** Each of the two corrections is within the limit. */
    private void enlargeRows() {
        scenario.updatePerson("old", "middle", "l".repeat(1000));
        scenario.updatePerson("middle", PERSON, null);
    }

    private void checkFoldedValues() {
        scenario.setRetention(1);
        scenario.buildVersion();
        scenario.awaitErasure();
        assertThat(scenario.listChunks()).noneMatch(Chunk::hasEdits);
        scenario.checkPersons(PERSON, "old");
        scenario.verifyVersions();
    }

    private void createScenario(FeatureLevels levels) {
        ClusterShape shape = ScriptedCluster.createShape(
                3, 3, CHUNK_ROW_COUNT * (DIMENSION * Float.BYTES + Long.BYTES + Integer.BYTES), 64 << 20);
        scenario = new DeletionScenario(new ScriptedCluster(NodeFactory.createWithLevels(() -> levels), shape))
                .setChunkRowCount(CHUNK_ROW_COUNT);
    }
}

package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gngtree.api.DatasetSchema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The entries of catalog formats 2 to 5 replay with the outcomes that they had, and their names become the schema. */
class LegacyImportRulesTest {
    private final CatalogFixture fixture = new CatalogFixture();

    @Test
    void commitRefusesPresentFileUnlessDuplicatesAreAllowed() {
        long first = storeFile(false);
        long second = storeFile(false);
        long deliberate = storeFile(true);

        commitImport(first);
        commitImport(first);
        assertThatThrownBy(() -> commitImport(second)).hasMessageContaining("conflicts with a file");
        commitImport(deliberate);

        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(20);
    }

    @Test
    void commitRefusesOtherContentsOfPresentFileUntilItIsRemoved() {
        long first = storeFile(false);
        long grown = storeFile("f2", false, RowSchema.NONE);

        commitImport(first);
        assertThatThrownBy(() -> commitImport(grown)).hasMessageContaining("conflicts with a file");
        fixture.applyCommand(new DatasetCommands.RemoveFile(fixture.createKey(), "d", 1));
        commitImport(grown);

        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(10);
    }

    @Test
    void releasedEntryAppendsOtherContentsOfPresentFile() {
        commitImport(storeFile(false));
        fixture.applyCommand(new ImportCommands.CommitImport(
                storeFile("f2", false, RowSchema.NONE), 1, null, null, null, null, null));

        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(20);
    }

    @Test
    void removedFileReturnsOnlyIfDuplicatesAreAllowed() {
        commitImport(storeFile(false));
        fixture.applyCommand(new DatasetCommands.RemoveFile(fixture.createKey(), "d", 1));
        assertThat(fixture.getCatalog().blobs()).isEmpty();
        fixture.checkSnapshot();

        long repetition = storeFile(false);
        assertThatThrownBy(() -> commitImport(repetition)).hasMessageContaining("conflicts with a file");
        commitImport(storeFile(true));

        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(10);
    }

    /** Entries of format 2 lack the last field of both commands. */
    @Test
    void releasedEntriesRestoreRemovedFiles() {
        commitImport(storeFile(false));
        fixture.commitBuild();
        fixture.applyCommand(new DatasetCommands.RemoveFile(fixture.createKey(), "d", 1, null, null, null));

        commitImport(storeFile(false));
        fixture.commitBuild();

        assertThat(fixture.applyCommand(new DatasetCommands.RollBack("k", "d", 1, null)))
                .isEqualTo(3);
        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(10);
    }

    @Test
    void commitRefusesSchemaThatConflictsWithConcurrentImport() {
        long first = storeFile(true, new RowSchema(List.of("x", "y", "z", "t"), false));
        long permuted = storeFile(true, new RowSchema(List.of("x", "z", "y", "t"), false));
        long normalized = storeFile(true, new RowSchema(List.of(), true));
        commitImport(storeFile(true, new RowSchema(List.of("a", "b", "c", "d"), false)));
        commitImport(first);

        assertThatThrownBy(() -> commitImport(permuted)).hasMessageContaining("column order");
        assertThatThrownBy(() -> commitImport(normalized)).hasMessageContaining("normalization");
        assertThat(fixture.getCatalog().describeDataset("d").columnNames()).containsExactly("a", "b", "c", "d");
        fixture.checkSnapshot();
    }

    @Test
    void acknowledgedCommitSurvivesDelayedDuplicates() {
        long importId = storeFile(true);
        Command acknowledgement = new ImportCommands.AcknowledgeImport(importId);
        for (int round = 0; round < 2; round++) {
            commitImport(importId);
            fixture.applyCommand(acknowledgement);
        }
        commitImport(importId);

        assertThat(fixture.getCatalog().requireImport(importId).state()).isEqualTo(Import.State.COMMITTED);
        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(10);
    }

    @Test
    void commitIsRefusedAfterALaterFileWithItsContents() {
        commitImport(storeFile("other", true, RowSchema.NONE));
        long delayedId = storeFile(true);
        long unrelatedId = storeFile("unrelated", true, RowSchema.NONE);
        commitImport(storeFile(true));

        assertThatThrownBy(() ->
                        fixture.applyCommand(new ImportCommands.CommitImport(delayedId, 1, true, null, 1L, null, null)))
                .hasMessageContaining("conflicts with a file");
        fixture.applyCommand(new ImportCommands.CommitImport(unrelatedId, 1, true, null, 1L, null, null));
        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(30);
    }

    /** Release 0.3.0 recorded units, and the first line of a two-line header, as names. */
    @ParameterizedTest
    @CsvSource({"x y z t, x y z t", "mm mm mm s, X Y Z T"})
    void nextImportAddsTheLabelColumnToTheUsableNames(String recordedNames, String expectedNames) {
        commitImport(storeFile(true, new RowSchema(List.of(recordedNames.split(" ")), false)));
        DatasetSchema schema = new DatasetSchema(4, List.of("X", "Y", "Z", "T"), "name", List.of(), false);

        fixture.commitImport(fixture.applyCommand(new ImportCommands.BeginImport(
                "next", "", "d", 4, 100, Import.SourceFiles.NONE, new Import.Options(0, true, schema, null))));

        assertThat(fixture.getCatalog().requireDataset("d").getSchema())
                .isEqualTo(new DatasetSchema(4, List.of(expectedNames.split(" ")), "name", List.of(), false));
    }

    private long storeFile(boolean allowsDuplicates) {
        return storeFile(allowsDuplicates, RowSchema.NONE);
    }

    private long storeFile(boolean allowsDuplicates, RowSchema schema) {
        return storeFile("f1", allowsDuplicates, schema);
    }

    private long storeFile(String fingerprint, boolean allowsDuplicates, RowSchema schema) {
        Import.SourceFiles files =
                new Import.SourceFiles(new TreeMap<>(Map.of("a.csv", fingerprint)), allowsDuplicates, null, null);
        long importId = fixture.applyCommand(new ImportCommands.BeginImport(
                fixture.createKey(),
                "",
                "d",
                4,
                100,
                files,
                new Import.Options(10, true, schema, null, null, null, null, null, null)));
        fixture.addBlob(importId, 0, BlobNames.getChunkName(importId, 0, 0), "a.csv");
        return importId;
    }

    private void commitImport(long importId) {
        fixture.applyCommand(new ImportCommands.CommitImport(importId, 1, true, null, null, null, null));
    }
}

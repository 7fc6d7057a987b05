package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Two overlapping imports can both be open, so the commit itself must refuse the second copy of a file. */
class RepeatedImportTest {
    private final CatalogFixture fixture = new CatalogFixture();

    @Test
    void commitRefusesPresentFileUnlessDuplicatesAreAllowed() {
        long first = storeFile(false);
        long second = storeFile(false);
        long deliberate = storeFile(true);

        commitImport(first);
        commitImport(first);
        assertThatThrownBy(() -> commitImport(second)).hasMessageContaining("has meanwhile added a.csv");
        commitImport(deliberate);

        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(20);
    }

    @Test
    void commitRefusesOtherContentsOfPresentFileUntilItIsRemoved() {
        long first = storeFile(false);
        long grown = storeFile("f2", false, RowSchema.NONE);

        commitImport(first);
        assertThatThrownBy(() -> commitImport(grown)).hasMessageContaining("holds a.csv with another fingerprint");
        fixture.applyCommand(new DatasetCommands.RemoveFile(fixture.createKey(), "d", 1));
        commitImport(grown);

        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(10);
    }

    @Test
    void releasedEntryAppendsOtherContentsOfPresentFile() {
        commitImport(storeFile(false));
        fixture.applyCommand(new ImportCommands.CommitImport(storeFile("f2", false, RowSchema.NONE), 1, null, null));

        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(20);
    }

    @Test
    void removedFileReturnsOnlyIfDuplicatesAreAllowed() {
        commitImport(storeFile(false));
        fixture.applyCommand(new DatasetCommands.RemoveFile(fixture.createKey(), "d", 1));
        assertThat(fixture.getCatalog().blobs()).isEmpty();
        fixture.checkSnapshot();

        long repetition = storeFile(false);
        assertThatThrownBy(() -> commitImport(repetition)).hasMessageContaining("a.csv was removed");
        commitImport(storeFile(true));

        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(10);
    }

    /** Entries of format 2 lack the last field of both commands. */
    @Test
    void releasedEntriesRestoreRemovedFiles() {
        commitImport(storeFile(false));
        fixture.commitBuild();
        fixture.applyCommand(new DatasetCommands.RemoveFile(fixture.createKey(), "d", 1, null));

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

        assertThatThrownBy(() -> commitImport(permuted)).hasMessageContaining("axis 1 is 'z' in the import, but 'y'");
        assertThatThrownBy(() -> commitImport(normalized)).hasMessageContaining("are not normalized");
        assertThat(fixture.getCatalog().describeDataset("d").columnNames()).containsExactly("a", "b", "c", "d");
        fixture.checkSnapshot();
    }

    @Test
    void acknowledgementNeedsCommitAndSurvivesDelayedDuplicates() {
        long importId = storeFile(true);
        Command acknowledgement = new ImportCommands.AcknowledgeImport(importId);
        assertThatThrownBy(() -> fixture.applyCommand(acknowledgement)).hasMessageContaining("is not committed");

        for (int round = 0; round < 2; round++) {
            commitImport(importId);
            fixture.applyCommand(acknowledgement);
        }
        commitImport(importId);

        assertThat(fixture.getCatalog().requireImport(importId).state()).isEqualTo(Import.State.ACKNOWLEDGED);
        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(10);
    }

    private long storeFile(boolean allowsDuplicates) {
        return storeFile(allowsDuplicates, RowSchema.NONE);
    }

    private long storeFile(boolean allowsDuplicates, RowSchema schema) {
        return storeFile("f1", allowsDuplicates, schema);
    }

    private long storeFile(String fingerprint, boolean allowsDuplicates, RowSchema schema) {
        Import.SourceFiles files =
                new Import.SourceFiles(new TreeMap<>(Map.of("a.csv", fingerprint)), allowsDuplicates);
        long importId = fixture.applyCommand(new ImportCommands.BeginImport(
                fixture.createKey(), "", "d", 4, 100, files, new Import.Options(10, true, schema, null, null, null)));
        fixture.addBlob(importId, 0, BlobNames.getChunkName(importId, 0, 0), "a.csv");
        return importId;
    }

    private void commitImport(long importId) {
        fixture.applyCommand(new ImportCommands.CommitImport(importId, 1, true, null));
    }
}

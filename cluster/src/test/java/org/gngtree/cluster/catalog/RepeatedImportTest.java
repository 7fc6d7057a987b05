package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
    void removedFileCanBeImportedAgain() {
        commitImport(storeFile(false));
        fixture.commitBuild();
        fixture.applyCommand(new DatasetCommands.RemoveFile(fixture.createKey(), "d", 1));

        commitImport(storeFile(false));

        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(10);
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
        Import.SourceFiles files = new Import.SourceFiles(new TreeMap<>(Map.of("a.csv", "f1")), allowsDuplicates);
        long importId =
                fixture.applyCommand(new ImportCommands.BeginImport(fixture.createKey(), "", "d", 4, 100, files));
        fixture.addBlob(importId, 0, BlobNames.getChunkName(importId, 0, 0), "a.csv");
        return importId;
    }

    private void commitImport(long importId) {
        fixture.applyCommand(new ImportCommands.CommitImport(importId, 1));
    }
}

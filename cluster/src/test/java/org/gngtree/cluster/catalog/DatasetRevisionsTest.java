package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.gngtree.api.BuildRequest;
import org.gngtree.cluster.rpc.Codec;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class DatasetRevisionsTest {
    private final CatalogFixture fixture = new CatalogFixture();

    @Test
    void countsEachImportAndEachRemovalOnce() {
        fixture.importFiles(false, "a", "b", "c");
        assertThat(getRevision()).isEqualTo(1);
        fixture.commitBuild();
        removeFile(2);
        removeFile(2);
        assertThat(getRevision()).isEqualTo(2);

        // The retirement of the first version drops the removed file.
        fixture.commitBuild();
        fixture.commitBuild();
        fixture.applyCommand(new DatasetCommands.RollBack("key", "d", 2, true));
        fixture.applyCommand(new ImportCommands.AbortImport(fixture.beginImport()));
        assertThat(getRevision()).isEqualTo(2);

        fixture.importFiles(false, "unbuilt");
        removeFile(4);
        assertThat(getRevision()).isEqualTo(4);
        fixture.checkSnapshot();
    }

    @Test
    void continuesAfterADeletion() {
        fixture.importFiles(false, "a");
        fixture.importFiles(false, "b");
        fixture.applyCommand(new DatasetCommands.DeleteDataset("key", "d"));
        fixture.importFiles(false, "c");

        assertThat(getRevision()).isEqualTo(3);
    }

    @Test
    void buildKeepsTheRevisionAndTheChunksOfItsSubmission() {
        fixture.importFiles(false, "a");
        long firstId = fixture.submitBuild();
        long repeatedId = fixture.submitBuild();
        fixture.importFiles(false, "b");
        assertThatThrownBy(() -> SnapshotChunks.selectForBuild(fixture.getCatalog(), firstId)
                        .requireChunk(10))
                .hasMessageContaining("has no row 10");
        removeFile(2);
        long laterId = fixture.submitBuild();

        Catalog catalog = fixture.getCatalog();
        assertThat(catalog.requireBuild(firstId).toStatus().revision()).isEqualTo(1);
        assertThat(catalog.getInput(laterId)).isEqualTo(catalog.getInput(firstId));
        assertThat(catalog.computeContentHash(firstId, 100))
                .isEqualTo(catalog.computeContentHash(repeatedId, 100))
                .isNotEqualTo(catalog.computeContentHash(laterId, 100));
    }

    @Test
    void commandOfFormat5StoresNoRevisionButTheDerivedOneGrows() {
        fixture.importFiles(false, "a", "b", "c");
        ObjectNode fields = Codec.CBOR.valueToTree(fixture.getCatalog());
        Catalog stored = Codec.CBOR.treeToValue(fields.without("datasetRevisions"), Catalog.class);

        Catalog replayed = applyEntry(stored, 5, new DatasetCommands.RemoveFile("first", "d", 1));
        replayed = applyEntry(
                replayed, 5, BuildCommands.SubmitBuild.fromRequest("key", "d", new BuildRequest(null, null, null), 0));
        Catalog upgraded = applyEntry(replayed, 6, new DatasetCommands.RemoveFile("second", "d", 2));

        // A coordinator whose snapshot includes these commands has the same state.
        assertThat(replayed.datasetRevisions()).isEmpty();
        assertThat(replayed.builds().lastEntry().getValue().specification().revision())
                .isNull();
        assertThat(List.of(stored, replayed, upgraded))
                .extracting(catalog -> catalog.getDatasetRevision("d"))
                .containsExactly(3L, 4L, 5L);
    }

    @Test
    void workerNeedsTheEditsOfASnapshotButNotItsImports() {
        fixture.importFiles(false, "a");
        fixture.commitBuild();
        Catalog lagging = fixture.getCatalog();
        fixture.importFiles(false, "b");
        SnapshotKey key = Snapshot.fromCatalog(fixture.getCatalog(), "d", null).createKey();
        SnapshotKey edited = new SnapshotKey(key.build(), 2, 2);

        assertThat(key.revision()).isEqualTo(2);
        assertThat(key.requireEdits(Catalog.EMPTY)).isEmpty();
        assertThatThrownBy(() -> edited.requireEdits(lagging)).hasMessageContaining("needs the edit of revision 2");
    }

    private static Catalog applyEntry(Catalog catalog, int formatVersion, Command command) {
        LogEntry entry = new LogEntry(1, 1L, command);
        byte[] bytes = entry.toBytes();
        bytes[0] = (byte) formatVersion;
        return entry.applyTo(catalog, bytes).catalog();
    }

    private void removeFile(long fileId) {
        fixture.applyCommand(new DatasetCommands.RemoveFile(fixture.createKey(), "d", fileId));
    }

    private long getRevision() {
        return fixture.getCatalog().describeDataset("d").revision();
    }
}

package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.BuildState;
import org.gngtree.api.ImportedFile;
import org.gngtree.cluster.rpc.Codec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks id ranges, labels, and when the chunks of a removed file leave the catalog. */
class InputFilesTest {
    private final CatalogFixture fixture = new CatalogFixture();

    @BeforeEach
    void createDataset() {
        fixture.importFiles(true, "a", "a", "b");
        fixture.importFiles(false, "b");
    }

    @Test
    void listsFilesWithTheirIdRangesAndNeverReusesAnId() {
        removeFile(3);
        fixture.importFiles(false, "c");

        assertThat(getInput().describeFiles(_ -> new long[0]))
                .containsExactly(
                        new ImportedFile(1, "a", 0, 20, true, false, null),
                        new ImportedFile(2, "b", 20, 10, true, false, null),
                        new ImportedFile(4, "c", 40, 10, false, false, null));
        assertThat(LongStream.of(0, 9, 10, 29, 40, 49)
                        .map(id -> getInput().findChunk(id).firstId()))
                .containsExactly(0L, 0L, 10L, 20L, 40L, 40L);
    }

    @Test
    void keepsARemovedFileForAnEarlierBuildUntilThatIsCancelled() {
        long earlierId = fixture.submitBuild();
        removeFile(1);
        long laterId = fixture.submitBuild();

        assertThat(listFirstIds(earlierId)).containsExactly(0L, 10L, 20L, 30L);
        assertThat(listFirstIds(laterId)).containsExactly(20L, 30L);
        assertThat(fixture.getCatalog().describeDataset("d").rowCount()).isEqualTo(20);
        assertThat(fixture.getCatalog().blobs()).hasSize(7);

        fixture.finishBuild(earlierId, BuildState.CANCELLED);

        assertThat(fixture.getCatalog().blobs()).hasSize(3);
        assertThatThrownBy(() -> listFirstIds(earlierId)).hasMessageContaining("does not exist");
    }

    @Test
    void keepsARemovedFileUntilTheLastVersionThatReadsItIsRetired() {
        long firstId = fixture.commitBuild();
        removeFile(1);
        fixture.commitBuild();
        fixture.applyCommand(new DatasetCommands.RollBack("k", "d", 1, true));
        fixture.commitBuild();

        assertThat(listFirstIds(firstId)).hasSize(4);
        assertThat(getInput().files().getFirst().toStatus(null).removed()).isTrue();

        fixture.commitBuild();

        assertThat(getInput().files()).extracting(InputFile::id).containsExactly(2L, 3L);
        assertThat(fixture.getCatalog().blobs().keySet())
                .filteredOn(name -> BlobNames.getOwnerId(name) == 1)
                .containsExactly(BlobNames.getChunkName(1, 2, 0), BlobNames.getLabelsName(1, 2, 0));
    }

    @Test
    void ignoresARepeatedRemovalAndRefusesAnUnknownFile() {
        fixture.commitBuild();
        removeFile(1);
        long laterId = fixture.submitBuild();
        removeFile(1);

        assertThat(listFirstIds(laterId)).containsExactly(20L, 30L);
        assertThatThrownBy(() -> removeFile(4)).hasMessageContaining("has no file 4");
    }

    @Test
    void marksABuildAsLabelledIfAFileOfItsInputIs() {
        long labelledId = fixture.submitBuild();
        removeFile(1);
        removeFile(2);
        long unlabelledId = fixture.submitBuild();

        assertThat(fixture.getCatalog().requireBuild(labelledId).specification().labelled())
                .isTrue();
        assertThat(fixture.getCatalog()
                        .requireBuild(unlabelledId)
                        .specification()
                        .labelled())
                .isFalse();
    }

    @Test
    void refusesIncompleteOrChangedLabelsAndDropsThemOnAbort() {
        long importId = fixture.beginImport();
        fixture.addBlob(importId, 0, BlobNames.getLabelsName(importId, 0, 0), null);
        fixture.addBlob(importId, 0, BlobNames.getChunkName(importId, 0, 0), "c");
        fixture.addBlob(importId, 1, BlobNames.getChunkName(importId, 1, 0), "c");

        assertThatThrownBy(() -> fixture.applyCommand(new ImportCommands.CommitImport(importId, 2)))
                .hasMessageContaining("chunk 1 of import 3 has 10 rows and 0 labels");
        assertThatThrownBy(() -> fixture.addBlob(importId, 0, BlobNames.getLabelsName(importId, 0, 1), null))
                .hasMessageContaining("other labels");
        fixture.applyCommand(new ImportCommands.AbortImport(importId));
        assertThat(fixture.getCatalog().blobs()).hasSize(7);
    }

    @Test
    void deletesPinnedFilesAndLabelsWithTheDataset() {
        fixture.commitBuild();
        removeFile(1);
        fixture.applyCommand(new DatasetCommands.DeleteDataset("k", "d"));

        assertThat(fixture.getCatalog().blobs()).isEmpty();
    }

    @Test
    void growsByAConstantPerBuildWhateverTheChunkCount() {
        fixture.importFiles(
                true,
                IntStream.range(0, 2000).mapToObj(index -> "file-" + index / 4).toArray(String[]::new));
        int initialSize = Codec.CBOR.writeValueAsBytes(fixture.getCatalog()).length;
        for (int buildIndex = 0; buildIndex < 100; buildIndex++) {
            fixture.commitBuild();
        }

        assertThat(Codec.CBOR.writeValueAsBytes(fixture.getCatalog()).length - initialSize)
                .isLessThan(100 * 1000);
        fixture.checkSnapshot();
    }

    private DatasetInput getInput() {
        return fixture.getCatalog().requireDataset("d").input();
    }

    private List<Long> listFirstIds(long buildId) {
        return fixture.getCatalog().getInput(buildId).stream()
                .map(Chunk::firstId)
                .toList();
    }

    private void removeFile(long fileId) {
        fixture.applyCommand(new DatasetCommands.RemoveFile(fixture.createKey(), "d", fileId));
    }
}

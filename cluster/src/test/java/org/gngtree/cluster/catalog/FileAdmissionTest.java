package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.api.MatchedFile.Outcome.REPLACED;
import static org.gngtree.api.MatchedFile.Outcome.SKIPPED;
import static org.gngtree.api.MatchedFile.Outcome.SKIPPED_AS_REMOVED;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gngtree.api.MatchedFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Concurrent imports can all be open, so the commit itself must recognize the second copy of a file. */
class FileAdmissionTest {
    private static final SampleFile HELD = new SampleFile("a.csv", "sha256:a:options", "1234", "wxyz", 2);

    private final CatalogFixture fixture = new CatalogFixture();

    private enum Option {
        ALLOW_DUPLICATES,
        REPLACE,
        SKIP_REMOVED,
        /** As for rows from memory, and the files of releases before 0.5.0. */
        OMIT_DIGESTS
    }

    /** Each character of {@code vectors} and {@code labels} stands for one row. */
    private record SampleFile(
            String name, @Nullable String fingerprint, String vectors, String labels, int chunkRowCount) {}

    @ParameterizedTest
    @CsvSource({
        "a.csv, sha256:a:options, wxyz",
        "b.csv, sha256:a:other, wxyz",
        "b.gz, sha256:b:options, wxyz",
        "a.csv, , wxyz",
        "b.npy, , ''"
    })
    void copyIsSkippedWhateverItsChunks(String name, @Nullable String fingerprint, String labels) {
        long concurrentId = storeFiles(Set.of(), new SampleFile(name, fingerprint, "1234", labels, 3));
        importFiles(Set.of(), HELD);

        assertThat(commitImport(concurrentId)).containsExactly(new MatchedFile(name, SKIPPED, 1));
        assertThat(listPresentFiles()).containsExactly("1 a.csv");
        assertThat(fixture.getCatalog().blobs()).hasSize(4);
        fixture.checkSnapshot();
    }

    @Test
    void skippedFilesTakeNoIds() {
        importFiles(Set.of(), HELD);

        assertThat(importFiles(Set.of(), createFile("b", "56"), HELD, createFile("copy", "56"), createFile("c", "65")))
                .containsExactly(new MatchedFile("a.csv", SKIPPED, 1), new MatchedFile("copy", SKIPPED, 2));
        assertThat(listPresentFiles()).containsExactly("1 a.csv", "2 b", "3 c");
        assertThat(getInput().files())
                .extracting(file -> file.toStatus(null).firstId())
                .containsExactly(0L, 4L, 6L);
    }

    @ParameterizedTest
    @CsvSource({
        "a.csv, sha256:b:options, 12345, vwxyz, same path",
        "b.csv, sha256:b:options, 1234, wxzy, other labels",
        "b.csv, sha256:a:other, 4321, wxyz, same bytes"
    })
    void conflictingFileRefusesTheWholeImportUnlessDuplicatesAreAllowed(
            String name, String fingerprint, String vectors, String labels, String cause) {
        importFiles(Set.of(), HELD);
        SampleFile file = new SampleFile(name, fingerprint, vectors, labels, 3);

        assertThatThrownBy(() -> importFiles(Set.of(), createFile("new", "9"), file))
                .hasMessageContainingAll(cause, "--id 1");
        assertThat(importFiles(Set.of(Option.ALLOW_DUPLICATES), file)).isEmpty();
        assertThat(listPresentFiles()).containsExactly("1 a.csv", "2 " + name);
    }

    @Test
    void labelsThatTheHeldFileLacksAreRefused() {
        importFiles(Set.of(), new SampleFile("a.npy", null, "1234", "", 2));

        assertThatThrownBy(() -> importFiles(Set.of(), HELD)).hasMessageContaining("other labels");
    }

    @Test
    void replacementIsIdempotentAndKeepsTheRowsOfARenamedCopy() {
        importFiles(Set.of(), createFile("log", "12"));
        SampleFile[] rotatedFiles = {createFile("log.1", "12"), createFile("log", "34")};

        assertThat(importFiles(Set.of(Option.REPLACE, Option.SKIP_REMOVED), rotatedFiles))
                .containsExactly(new MatchedFile("log", REPLACED, 1));
        assertThat(importFiles(Set.of(Option.REPLACE), rotatedFiles))
                .extracting(MatchedFile::outcome)
                .containsExactly(SKIPPED, SKIPPED);
        assertThat(listPresentFiles()).containsExactly("2 log.1", "3 log");
    }

    @Test
    void replacementCanReturnToAnEarlierVersion() {
        for (String vectors : List.of("12", "34", "12")) {
            importFiles(Set.of(Option.REPLACE, Option.SKIP_REMOVED), createFile("a", vectors));
        }

        assertThat(listPresentFiles()).containsExactly("3 a");
    }

    @Test
    void replacementOfSeveralFilesIsRefused() {
        importFiles(Set.of(), createFile("latest", "12"));
        importFiles(Set.of(Option.ALLOW_DUPLICATES), createFile("latest", "34"));

        assertThatThrownBy(() -> importFiles(Set.of(Option.REPLACE), createFile("latest", "56")))
                .hasMessageContaining("holds 2 files");
    }

    @Test
    void removedFileIsRecognizedAfterItsChunksAreDeleted() {
        importFiles(Set.of(), HELD);
        fixture.applyCommand(new DatasetCommands.RemoveFile(fixture.createKey(), "d", 1));
        SampleFile converted = createFile("a.parquet", "1234");

        assertThat(importFiles(Set.of(Option.SKIP_REMOVED), converted))
                .containsExactly(new MatchedFile("a.parquet", SKIPPED_AS_REMOVED, 1));
        assertThat(fixture.getCatalog().blobs()).isEmpty();
        importFiles(Set.of(), converted);
        assertThat(listPresentFiles()).containsExactly("2 a.parquet");
    }

    @ParameterizedTest
    @CsvSource({"sha256:a:other, 3", ", 2"})
    void fileWithoutDigestsIsRecognizedByItsBytesOrItsChunks(@Nullable String fingerprint, int chunkRowCount) {
        importFiles(Set.of(Option.OMIT_DIGESTS), HELD);

        assertThat(importFiles(Set.of(), new SampleFile("b.csv", fingerprint, "1234", "wxyz", chunkRowCount)))
                .containsExactly(new MatchedFile("b.csv", SKIPPED, 1));
    }

    @Test
    void rowsFromMemoryAreAlwaysAppended() {
        importFiles(Set.of(Option.OMIT_DIGESTS), createFile("a", "12"));
        importFiles(Set.of(Option.OMIT_DIGESTS), createFile("a", "12"));

        assertThat(listPresentFiles()).containsExactly("1 a", "2 a");
    }

    private static SampleFile createFile(String name, String vectors) {
        return new SampleFile(name, null, vectors, vectors, 3);
    }

    private List<MatchedFile> importFiles(Set<Option> options, SampleFile... files) {
        return commitImport(storeFiles(options, files));
    }

    private long storeFiles(Set<Option> options, SampleFile... files) {
        SortedMap<String, String> fingerprints = new TreeMap<>();
        Stream.of(files)
                .filter(file -> file.fingerprint() != null)
                .forEach(file -> fingerprints.put(file.name(), file.fingerprint()));
        Import.SourceFiles sources = new Import.SourceFiles(
                fingerprints,
                options.contains(Option.ALLOW_DUPLICATES),
                options.contains(Option.REPLACE),
                options.contains(Option.SKIP_REMOVED));
        long importId =
                fixture.applyCommand(new ImportCommands.BeginImport(fixture.createKey(), "", "d", 4, 100, sources));
        List<StoredChunk> chunks = new ArrayList<>();
        int index = 0;
        for (SampleFile file : files) {
            for (int start = 0; start < file.vectors().length(); start += file.chunkRowCount(), index++) {
                int end = Math.min(file.vectors().length(), start + file.chunkRowCount());
                String vectors = file.vectors().substring(start, end);
                chunks.add(createChunk(index, BlobNames.getChunkName(importId, index, vectors.hashCode()), vectors)
                        .withFileName(file.name()));
                if (!file.labels().isEmpty()) {
                    String labels = file.labels().substring(start, end);
                    chunks.add(createChunk(index, BlobNames.getLabelsName(importId, index, labels.hashCode()), labels));
                }
            }
        }
        if (options.contains(Option.OMIT_DIGESTS)) {
            chunks.replaceAll(chunk -> chunk.withDigest(null));
        }
        fixture.applyCommand(new ImportCommands.AddChunks(importId, chunks));
        return importId;
    }

    private static StoredChunk createChunk(int index, String blobName, String rows) {
        return new StoredChunk(index, rows.length(), CatalogFixture.createBlob(blobName))
                .withDigest(CatalogFixture.digestLabels(
                        rows.chars().mapToObj(Character::toString).toList()));
    }

    private List<MatchedFile> commitImport(long importId) {
        fixture.commitImport(importId);
        return fixture.getCatalog().requireImport(importId).matchedFiles();
    }

    private List<String> listPresentFiles() {
        return getInput()
                .streamPresentFiles()
                .map(file -> file.id() + " " + file.name())
                .toList();
    }

    private DatasetInput getInput() {
        return fixture.getCatalog().requireDataset("d").input();
    }
}

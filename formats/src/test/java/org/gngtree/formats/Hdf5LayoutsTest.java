package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each filter and chunk index is read exactly or refused by name, in the earliest file format and in that of HDF5 2. The
 * files also hold attributes and datasets of types that no import can use.
 */
@ParameterizedClass
@ValueSource(strings = {"layouts-earliest.hdf5", "layouts-latest.hdf5"})
class Hdf5LayoutsTest {
    @Parameter
    String name;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "gzip",
                "lzf",
                "lz4",
                "bitshuffle-none",
                "bitshuffle-lz4",
                "bitshuffle-zstd",
                "masked",
                "committed",
                "two-unlimited-axes",
                "long"
            })
    void readsTheWrittenRows(String dataset) throws IOException {
        assertLastRows(SampleRows.getResource(name), dataset);
    }

    @ParameterizedTest
    @ValueSource(strings = {"labels-lzf", "labels-shuffle", "labels-bitshuffle"})
    void readsFilteredLabels(String dataset) throws IOException {
        assertThat(readLabels(SampleRows.getResource(name), "gzip", dataset))
                .isEqualTo(IntStream.range(0, SampleRows.ROW_COUNT)
                        .mapToObj(String::valueOf)
                        .toList());
    }

    @Test
    void labelMayHoldTheReplacementCharacter() throws IOException {
        assertThat(readLabels(SampleRows.getResource(name), "gzip", "labels-replacement"))
                .containsOnly("\ufffd");
    }

    @ParameterizedTest
    @CsvSource({
        "unwritten,, row 100 of dataset 'unwritten' is in an unwritten chunk",
        "gzip, labels-unwritten, row 100 of dataset 'labels-unwritten' is in an unwritten chunk",
        "gzip, labels-latin1, row 299 of dataset 'labels-latin1' is a string that is not valid UTF-8",
        "gzip, is_valid, must have the shape (300",
        "never-written,, was created but never written",
        "scaleoffset,, filter 6 (scaleoffset)",
        "blosc,, filter 32001 (blosc)",
        "external,, is an external dataset",
        "virtual,, is a virtual dataset"
    })
    void refusesValidDatasetWithItsCause(String matrix, String labels, String expectedCause) {
        assertThatThrownBy(() -> readLabels(SampleRows.getResource(name), matrix, labels))
                .isInstanceOf(InvalidVectorFileException.class)
                .hasMessageContaining(expectedCause)
                .hasMessageNotContaining("damaged");
    }

    @Test
    void refusesChunkOfAnotherSize() {
        assertThatThrownBy(() -> readLabels(SampleRows.getResource(name), "short-chunk", null))
                .hasMessageContainingAll("damaged", "1196 bytes instead of 1200");
    }

    /** Any other outcome would end a worker or be retried as an outage. */
    @Test
    void damagedMetadataIsReadOrRefused(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        byte[] original = Files.readAllBytes(SampleRows.getResource(name));
        for (int run = 0; run < 300; run++) {
            byte[] bytes = original.clone();
            random.ints(40, 0, bytes.length).forEach(index -> bytes[index] = (byte) random.nextInt());
            Path file = Files.write(directory.resolve(name), bytes);
            try {
                readLabels(
                        file,
                        List.of("lz4", "bitshuffle-lz4", "two-unlimited-axes").get(run % 3),
                        "labels-lzf");
            } catch (InvalidVectorFileException refusal) {
                assertThat(refusal).hasMessageContaining(name);
            }
        }
    }

    /** A dataset with more rows than the sample has only its last ones written. */
    static void assertLastRows(Path path, String dataset) throws IOException {
        VectorFile file = openFile(path, dataset, null);
        float[] values = new float[SampleRows.ROW_COUNT * SampleRows.DIMENSION];
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            cursor.readRows(file.rowCount() - SampleRows.ROW_COUNT, SampleRows.ROW_COUNT, values, 0);
        }
        assertThat(values).isEqualTo(SampleRows.readValues(SampleRows.getResource("bytes.npy"), ReadOptions.DEFAULT));
    }

    private static List<String> readLabels(Path path, String matrix, String labels) throws IOException {
        VectorFile file = openFile(path, matrix, labels);
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            return cursor.readRows(0, SampleRows.ROW_COUNT, new float[SampleRows.ROW_COUNT * file.dimension()], 0);
        }
    }

    private static VectorFile openFile(Path path, String matrix, String labels) throws IOException {
        ReadOptions options = SampleRows.selectColumns(List.of(matrix), List.of(), labels).toBuilder()
                .setNormalizes(false)
                .build();
        return SampleRows.openFile(path, options).getFiles().getFirst();
    }
}

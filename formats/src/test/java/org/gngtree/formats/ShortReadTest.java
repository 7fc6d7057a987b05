package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A channel may return fewer bytes than requested: at the end of an S3 range, and at the end of a truncated file. */
class ShortReadTest {
    private static final List<String> LABELLED_FILES = List.of(
            "rows.csv",
            "rows.jsonl",
            "pandas.jsonl.gz",
            "lists.parquet",
            "contiguous.hdf5",
            "chunked-gzip.hdf5",
            "checksums.hdf5",
            "resizable-rows.hdf5",
            "stored.npz",
            "compressed.npz");

    private static final List<String> UNLABELLED_FILES = List.of(
            "rows.fbin",
            "rows.u8bin",
            "rows.i8bin",
            "rows.fvecs",
            "rows.bvecs",
            "rows.npy",
            "column-major.npz",
            "columns-gzip.parquet",
            "pandas.csv.gz");

    @TempDir
    Path directory;

    static Stream<String> listFiles() {
        return Stream.concat(LABELLED_FILES.stream(), UNLABELLED_FILES.stream());
    }

    /** The other formats declare no length, so a file that is cut between two rows is valid. */
    static Stream<String> listFilesWithDeclaredLength() {
        return listFiles().filter(name -> !name.matches(".*(csv|jsonl|vecs)"));
    }

    @ParameterizedTest
    @MethodSource("listFiles")
    void shortReadsGiveTheSameRowsAndLabels(String name) throws IOException {
        InputFile file = LocalFile.describeFile(getFile(name));

        for (int maxByteCount : new int[] {1, 7, 100}) {
            InputFile limited = InterceptedFile.interceptReads(
                    file, (_, buffer) -> buffer.limit(Math.min(buffer.limit(), buffer.position() + maxByteCount)));
            assertThat(readRows(limited, name)).isEqualTo(readRows(file, name));
        }
    }

    @ParameterizedTest
    @MethodSource("listFilesWithDeclaredLength")
    void truncatedFileIsRefusedUnlessItHoldsAllRows(String name) throws IOException {
        byte[] bytes = Files.readAllBytes(getFile(name));
        List<String> expected = readRows(LocalFile.describeFile(getFile(name)), name);

        for (int length = bytes.length - 1; length > 0; length -= 1 + (bytes.length - length) / 8) {
            Path file = Files.write(directory.resolve("cut-" + name), Arrays.copyOf(bytes, length));
            try {
                assertThat(readRows(LocalFile.describeFile(file), name))
                        .as("the first %d bytes", length)
                        .isEqualTo(expected);
            } catch (InvalidVectorFileException refusal) {
                assertThat(refusal).hasMessageContaining("cut-" + name);
            }
        }
    }

    /** Returns the text of each row, and then the labels. */
    private static List<String> readRows(InputFile input, String name) throws IOException {
        ReadOptions options =
                LABELLED_FILES.contains(name) ? SampleRows.selectLabels("name") : SampleRows.INTEGER_OPTIONS;
        VectorFile file = VectorFiles.open(List.of(input), options).getFiles().getFirst();
        List<String> rows = new ArrayList<>();
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            float[] values = new float[(int) file.rowCount() * file.dimension()];
            List<String> labels = cursor.readRows(0, (int) file.rowCount(), values, 0);
            for (int offset = 0; offset < values.length; offset += file.dimension()) {
                rows.add(Arrays.toString(Arrays.copyOfRange(values, offset, offset + file.dimension())));
            }
            rows.addAll(labels);
        }
        return rows;
    }

    private Path getFile(String name) throws IOException {
        return name.startsWith("rows")
                ? SampleRows.writeFile(directory.resolve(name), SampleRows.createRows())
                : SampleRows.getResource(name);
    }
}

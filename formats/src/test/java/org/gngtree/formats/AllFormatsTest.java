package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.local.LocalBuilder;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the promises that hold in every format. A name that starts with "rows" is written by the test. */
class AllFormatsTest {
    private static final Set<String> LABELLED_FILES = Set.of(
            "rows.csv",
            "rows.tsv",
            "rows.jsonl",
            "lists.parquet",
            "empty-groups.parquet",
            "contiguous.hdf5",
            "chunked-gzip.hdf5",
            "checksums.hdf5",
            "resizable-rows.hdf5",
            "stored.npz",
            "compressed.npz",
            "pandas.jsonl.gz");

    @TempDir
    Path directory;

    private final List<float[]> rows = SampleRows.createRows();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rows.fvecs",
                "rows.bvecs",
                "rows.npy",
                "rows.csv",
                "rows.tsv",
                "rows.jsonl",
                "lists.parquet",
                "fixed-zstd.parquet",
                "columns-gzip.parquet",
                "contiguous.hdf5",
                "chunked-gzip.hdf5",
                "checksums.hdf5",
                "resizable-rows.hdf5",
                "resizable-columns.hdf5",
                "empty-groups.parquet",
                "bytes.npy",
                "rows.u8bin",
                "int32.npy",
                "int64.npy",
                "stacked.npy",
                "stored.npz",
                "compressed.npz",
                "column-major.npz",
                "pandas.csv.gz",
                "pandas.jsonl.gz",
                "brotli.parquet",
                "lz4.parquet",
                "zero-row-count.parquet",
                "repeated.parquet"
            })
    void sameRowsGiveSameTreeDigest(String name) throws IOException {
        assertThat(computeDigest(name)).isEqualTo(computeDigest("rows.fbin"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rows.fbin",
                "rows.bvecs",
                "rows.csv",
                "rows.jsonl",
                "lists.parquet",
                "contiguous.hdf5",
                "chunked-gzip.hdf5",
                "checksums.hdf5",
                "resizable-rows.hdf5",
                "empty-groups.parquet",
                "repeated.parquet",
                "stored.npz",
                "compressed.npz",
                "column-major.npz",
                "pandas.csv.gz",
                "pandas.jsonl.gz"
            })
    void readsSelectedChunksWithTheirLabels(String name) throws IOException {
        FileChunks chunks = FileChunks.planChunks(List.of(90L, 0L, 300L), 80).getLast();

        assertThat(chunks.listMissingIndexes(Set.of(0, 2, 4))).containsExactly(3, 5);
        try (VectorFile.RowCursor cursor = openFile(name).getFiles().getFirst().openCursor()) {
            assertThat(chunks.readChunk(cursor, 3, 100).values()).hasSize(320).startsWith(rows.get(80));
            FileChunks.Chunk last = chunks.readChunk(cursor, 5, 100);
            assertThat(last.values()).startsWith(rows.get(240)).endsWith(rows.getLast());
            assertThat(last.labels())
                    .isEqualTo(IntStream.range(240, LABELLED_FILES.contains(name) ? 300 : 240)
                            .mapToObj(SampleRows::createLabel)
                            .toList());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rows.fbin",
                "rows.fvecs",
                "rows.npy",
                "rows.csv",
                "rows.jsonl",
                "nan.parquet",
                "null.parquet",
                "nan.hdf5"
            })
    void nanNamesFileAndRow(String name) {
        rows.get(SampleRows.INVALID_ROW)[2] = Float.NaN;

        assertThatThrownBy(() -> SampleRows.readValues(openFile(name)))
                .hasMessageContainingAll(name + ": row 123 ", "NaN");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rows.fvecs", "rows.bvecs", "rows.csv", "rows.jsonl", "short-row.parquet"})
    void rowOfAnotherDimensionNamesFileAndRow(String name) {
        rows.set(SampleRows.INVALID_ROW, new float[] {1, 2, 3});

        assertThatThrownBy(() -> SampleRows.readValues(openFile(name)))
                .hasMessageContainingAll(name + ": row 123 ", "dimension");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rows.fbin", "rows.npy", "rows.jsonl", "lists.parquet", "contiguous.hdf5"})
    void fileOfAnotherDimensionNamesFileAndRow(String name) throws IOException {
        Path first = SampleRows.writeFile(directory.resolve("first.fbin"), List.of(new float[7]));

        assertThatThrownBy(() -> VectorFiles.open(List.of(first, getFile(name))))
                .hasMessageContaining(
                        name.matches(".*(fbin|npy)")
                                ? name + ": row 0 has dimension 4"
                                : "first.fbin: row 0 has dimension 7");
    }

    /** Parquet keeps its metadata at the end, so no row of a truncated file can be read. */
    @ParameterizedTest
    @CsvSource({
        "rows.fbin, 299",
        "rows.fvecs, 299",
        "rows.bvecs, 299",
        "rows.npy, 299",
        "rows.csv, 299",
        "rows.jsonl, 299",
        "lists.parquet, 0",
        "contiguous.hdf5, 299",
        "chunked-gzip.hdf5, 280",
        "stored.npz, 0"
    })
    void truncationNamesFileAndRow(String name, int expectedRow) throws IOException {
        byte[] bytes = Files.readAllBytes(getFile(name));
        Path file = Files.write(directory.resolve("cut-" + name), Arrays.copyOf(bytes, bytes.length - 7));

        assertThatThrownBy(() -> SampleRows.readValues(SampleRows.openFile(file, selectOptions(name))))
                .hasMessageContainingAll("cut-" + name + ": row " + expectedRow + " ", "truncated");
    }

    @Test
    void readsIntegerLabelsAndNamedColumnsOfParquet() throws IOException {
        ReadOptions options = SampleRows.selectColumns(List.of("VECTOR", "id"), List.of(), "id");
        float[] values = new float[5];

        try (VectorFile.RowCursor cursor = SampleRows.openFile(getFile("lists.parquet"), options)
                .getFiles()
                .getFirst()
                .openCursor()) {
            assertThat(cursor.readRows(200, 1, values, 0)).containsExactly("200");
        }
        assertThat(values).startsWith(rows.get(200)).endsWith(200);
    }

    @ParameterizedTest
    @CsvSource({
        "uuid.parquet, name, fedc0000-0000-0000-0000-000000000000, fedc0000-0000-0000-0000-00000000012b",
        "stored.npz, ids, -1, 298"
    })
    void formatsLabelsThatAreNotStrings(String name, String column, String expectedFirst, String expectedLast)
            throws IOException {
        try (VectorFile.RowCursor cursor = SampleRows.openFile(getFile(name), SampleRows.selectLabels(column))
                .getFiles()
                .getFirst()
                .openCursor()) {
            assertThat(cursor.readRows(0, 300, new float[1200], 0))
                    .startsWith(expectedFirst)
                    .endsWith(expectedLast);
        }
    }

    @Test
    void readsSignedBytes() throws IOException {
        float[] expected = {-128, -1, 127};
        Path file = SampleRows.writeFile(directory.resolve("a.i8bin"), List.of(expected));

        assertThat(SampleRows.readValues(VectorFiles.open(List.of(file)))).isEqualTo(expected);
    }

    @Test
    void oneDimensionalArrayIsOneRow() throws IOException {
        assertThat(openFile("vector.npy").getRowCount()).isEqualTo(1);
        assertThat(SampleRows.readValues(openFile("vector.npy"))).isEqualTo(rows.get(1));
    }

    @Test
    void oneOfSeveralMatricesMustBeNamed() throws IOException {
        ReadOptions options = SampleRows.selectColumns(List.of("test"), List.of(), null);

        assertThatThrownBy(() -> openFile("two-matrices.npz"))
                .hasMessageContainingAll("--vector-column", "train, test");
        assertThat(SampleRows.readValues(SampleRows.openFile(getFile("two-matrices.npz"), options)))
                .isEqualTo(rows.get(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"stored.npz", "column-major.npz", "pandas.csv.gz", "pandas.jsonl.gz"})
    void refusesDamagedAndTruncatedArchives(String name) throws IOException {
        byte[] bytes = Files.readAllBytes(getFile(name));
        Path truncated = Files.write(directory.resolve("cut-" + name), Arrays.copyOf(bytes, bytes.length / 2));
        // This byte is in the checksum of a gzip file, and in the last array of an .npz file.
        bytes[bytes.length - (name.endsWith(".gz") ? 6 : 400)] ^= 1;
        Path damaged = Files.write(directory.resolve(name), bytes);

        assertThatThrownBy(() -> SampleRows.readValues(VectorFiles.open(List.of(truncated))))
                .isInstanceOf(InvalidVectorFileException.class)
                .hasMessageContainingAll(name, "truncated");
        assertThatThrownBy(() -> SampleRows.readValues(VectorFiles.open(List.of(damaged))))
                .isInstanceOf(InvalidVectorFileException.class)
                .hasMessageContainingAll(name, "damaged");
    }

    @Test
    void refusesHdf5ChunkWithWrongChecksum() throws IOException {
        byte[] bytes = Files.readAllBytes(getFile("checksums.hdf5"));
        bytes[bytes.length - 100] ^= 1;
        Path file = Files.write(directory.resolve("damaged.hdf5"), bytes);
        assertThatThrownBy(() -> SampleRows.readValues(SampleRows.openFile(file, SampleRows.INTEGER_OPTIONS)))
                .hasMessageContainingAll("row 280 ", "Fletcher-32");
    }

    @Test
    void omitsParquetFileWithoutRows() throws IOException {
        Path empty = getFile("empty.parquet");

        assertThat(VectorFiles.open(List.of(empty, getFile("lists.parquet"))).getRowCount())
                .isEqualTo(300);
        assertThatThrownBy(() -> VectorFiles.open(List.of(empty))).hasMessageContaining("has no rows");
    }

    @Test
    void refusesOverlongLabelAndModifiedFile() throws IOException {
        try (VectorFile.RowCursor cursor =
                openFile("rows.csv").getFiles().getFirst().openCursor()) {
            FileChunks chunks = new FileChunks(0, 300, 110);
            assertThatThrownBy(() -> chunks.readChunk(cursor, 0, 14)).hasMessageContaining("row 100 has a label of 15");

            Files.writeString(directory.resolve("rows.csv"), "x,1,2,3,4\n", StandardOpenOption.APPEND);
            assertThatThrownBy(() -> chunks.readChunk(cursor, 1, 100)).hasMessageContaining("was modified");
        }
    }

    private String computeDigest(String name) throws IOException {
        return LocalBuilder.build(
                        openFile(name), new TreeParameters(1, 16), directory.resolve(name + ".index"), 1, 64 << 20)
                .treeDigest();
    }

    private VectorFiles openFile(String name) throws IOException {
        return SampleRows.openFile(getFile(name), selectOptions(name));
    }

    private Path getFile(String name) throws IOException {
        return name.startsWith("rows")
                ? SampleRows.writeFile(directory.resolve(name), rows)
                : SampleRows.getResource(name);
    }

    private static ReadOptions selectOptions(String name) {
        return LABELLED_FILES.contains(name) ? SampleRows.selectLabels("name") : SampleRows.INTEGER_OPTIONS;
    }
}

package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSource;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;
import org.gngtree.formats.matrix.FbinFormat;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The files are encoded here from the formats' definitions, independently of the readers. */
class VectorFilesTest {
    private static final int DIMENSION = 5;

    @TempDir
    Path directory;

    @Test
    void blocksCarryTheColumnsOfTheirRowsAcrossFiles() throws IOException {
        VectorFiles files = VectorFiles.open(
                List.of(
                        LocalFile.describeFile(
                                Files.writeString(directory.resolve("1.csv"), "name,x,Finger\na,0.5,1\n")),
                        LocalFile.describeFile(
                                Files.writeString(directory.resolve("2.csv"), "finger,x,name\n,1.5,b\n3,2.5,c\n"))),
                ReadOptions.DEFAULT.toBuilder()
                        .setLabelColumn("name")
                        .setAttributeColumns(List.of("Finger"))
                        .build());
        List<String> blocks = new ArrayList<>();

        files.readBlocksWithColumns(
                2,
                (_, columns) -> blocks.add(columns.get("label").viewValues() + " "
                        + columns.get("finger").viewValues()));

        assertThat(blocks).containsExactly("[a, b] [1, null]", "[c] [3]");
    }

    @Test
    void concatenatesFormatsInArgumentOrder() throws IOException {
        float[] values = createValues(30);
        List<Path> files = List.of(
                writeFile("c.fbin", Arrays.copyOfRange(values, 0, 7 * DIMENSION)),
                writeFile("empty.fbin", new float[0]),
                writeFile("b.FVECS", Arrays.copyOfRange(values, 7 * DIMENSION, 8 * DIMENSION)),
                writeFile("a.npy", Arrays.copyOfRange(values, 8 * DIMENSION, values.length)));
        RowSource source = VectorFiles.open(files);

        assertThat(source.getRowCount()).isEqualTo(30);
        for (int blockRowCount : new int[] {1, 4, 7, Integer.MAX_VALUE}) {
            assertThat(readValues(source, blockRowCount)).isEqualTo(values);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"rows.fbin", "rows.fvecs", "rows.npy"})
    void readsFilesLargerThanTheBuffer(String name) throws IOException {
        float[] values = createValues(120_000);

        assertThat(readValues(VectorFiles.open(List.of(writeFile(name, values))), 100_000))
                .isEqualTo(values);
    }

    @ParameterizedTest
    @CsvSource({"<f2, False, 1", "<f4, True, 2", "<f8, False, 3", ">f4, False, 1", ">f8, True, 1"})
    void readsEveryNumpyFloatLayout(String type, String fortranOrder, int version) throws IOException {
        int rowCount = 60_000;
        float[] values = createValues(rowCount);
        int elementBytes = type.charAt(2) - '0';
        ByteBuffer data = ByteBuffer.allocate(values.length * elementBytes)
                .order(type.startsWith("<") ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN);
        for (int index = 0; index < values.length; index++) {
            float value = values[fortranOrder.equals("True") ? index % rowCount * DIMENSION + index / rowCount : index];
            switch (elementBytes) {
                case 2 -> data.putShort(Float.floatToFloat16(value));
                case 4 -> data.putFloat(value);
                default -> data.putDouble(value);
            }
        }
        Path file = Files.write(
                directory.resolve("rows.npy"), encodeNpy(version, type, fortranOrder, "(60000, 5)", data.array()));

        assertThat(readValues(VectorFiles.open(List.of(file)), 55_000)).isEqualTo(values);
    }

    @ParameterizedTest
    @CsvSource({"bad.fbin, NaN", "bad.fvecs, Infinity", "bad.npy, -Infinity"})
    void refusesNonFiniteValues(String name, float value) throws IOException {
        float[] values = createValues(20);
        values[13 * DIMENSION + 2] = value;

        assertRefused(
                name + ": row 13 has " + value + " in column 2",
                writeFile("good.fbin", createValues(3)),
                writeFile(name, values));
    }

    @ParameterizedTest
    @ValueSource(strings = {"rows.fbin", "rows.fvecs", "rows.npy"})
    void refusesTruncatedFiles(String name) throws IOException {
        Path file = writeFile(name, createValues(20));
        byte[] bytes = Files.readAllBytes(file);

        assertRefused(name + ": row 18 is truncated", Files.write(file, Arrays.copyOf(bytes, bytes.length - 25)));
        assertRefused(name + ": row 0 cannot be read", Files.write(file, Arrays.copyOf(bytes, 3)));
    }

    @Test
    void refusesFileTruncatedAfterOpening() throws IOException {
        Path file = writeFile("rows.fbin", createValues(20));
        RowSource source = VectorFiles.open(List.of(file));
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 100));

        assertThatThrownBy(() -> readValues(source, 1)).hasMessageContaining("rows.fbin: row 4 cannot be read");
    }

    @Test
    void refusesUndeclaredRows() throws IOException {
        Path file = Files.write(directory.resolve("rows.fbin"), encodeWords(1, 2, 0, 0, 0, 0));

        assertRefused("rows.fbin: row 1 is not declared", file);
    }

    @Test
    void refusesWrongDimensions() throws IOException {
        assertRefused(
                "narrow.fbin: row 0 has dimension 1, but",
                writeFile("good.npy", createValues(2)),
                Files.write(directory.resolve("narrow.fbin"), encodeWords(1, 1, 0)));
        assertRefused("row 0 has dimension 0", Files.write(directory.resolve("zero.fbin"), encodeWords(1, 0)));
        assertRefused(
                "row 0 has dimension 4294967295", Files.write(directory.resolve("wide.fbin"), encodeWords(-1, -1)));
        assertRefused(
                "row 1 has dimension 1, but row 0",
                Files.write(directory.resolve("uneven.fvecs"), encodeWords(2, 0, 0, 1, 0, 2, 0, 0)));
        assertRefused(
                "row 1 has dimension 3, but row 0",
                Files.write(directory.resolve("even.fvecs"), encodeWords(1, 0, 3, 0, 0, 0)));
    }

    @Test
    void refusesOtherContents() throws IOException {
        Path file = directory.resolve("rows.npy");
        assertRefused("dtype must be", Files.write(file, encodeNpy(1, "<c8", "False", "(1, 1)", new byte[8])));
        assertRefused("shape must be", Files.write(file, encodeNpy(1, "<f4", "False", "(1, 2, 1)", new byte[8])));
        assertRefused("version must be", Files.write(file, encodeNpy(4, "<f4", "False", "(1, 1)", new byte[4])));
        assertRefused("magic string", Files.writeString(file, "1.0, 2.0, 3.0, 4.0"));
        assertRefused("extension must be one of .fbin", Files.writeString(directory.resolve("rows.xlsx"), "1"));
    }

    @Test
    void writesFbinThatReadsBack() throws IOException {
        RowGenerator generator = RowGenerator.create(Distribution.SKEWED, 1, 60_000, DIMENSION, false);
        Path file = directory.resolve("rows.fbin");
        FbinFormat.writeFile(file, generator);

        assertThat(file).hasSameBinaryContentAs(writeFile("expected.fbin", readValues(generator, 1000)));
    }

    @Test
    void leavesNoFileWhenWritingFails() throws IOException {
        Path input = writeFile("input.fbin", new float[] {0, 0, 0, 0, Float.NaN});

        assertThatThrownBy(() -> FbinFormat.writeFile(directory.resolve("rows.fbin"), VectorFiles.open(List.of(input))))
                .isInstanceOf(IOException.class);
        assertThat(directory.toFile().list()).containsExactly("input.fbin");
    }

    private static void assertRefused(String expectedMessage, Path... files) {
        assertThatThrownBy(() -> readValues(VectorFiles.open(List.of(files)), 4))
                .isInstanceOf(InvalidVectorFileException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static float[] readValues(RowSource source, int blockRowCount) throws IOException {
        RowBlock rows = new RowBlock(source.getDimension(), 0);
        source.readBlocks(blockRowCount, block -> {
            assertThat(block.getRowCount()).isBetween(1, blockRowCount);
            assertThat(block.getIds()[0]).isEqualTo(rows.getRowCount());
            rows.addRows(block);
        });
        return Arrays.copyOf(rows.getValues(), rows.getRowCount() * rows.getDimension());
    }

    /** Returns values that float16 represents exactly. */
    private static float[] createValues(int rowCount) {
        float[] values = new float[rowCount * DIMENSION];
        for (int index = 0; index < values.length; index++) {
            values[index] = (index % 1021 - 500) / 4f;
        }
        return values;
    }

    private Path writeFile(String name, float[] values) throws IOException {
        int rowCount = values.length / DIMENSION;
        IntStream.Builder words = IntStream.builder();
        if (name.endsWith(".fbin")) {
            words.add(rowCount).add(DIMENSION);
        }
        for (int index = 0; index < values.length; index++) {
            if (index % DIMENSION == 0 && name.toLowerCase(Locale.ROOT).endsWith(".fvecs")) {
                words.add(DIMENSION);
            }
            words.add(Float.floatToRawIntBits(values[index]));
        }
        byte[] bytes = encodeWords(words.build().toArray());
        return Files.write(
                directory.resolve(name),
                name.endsWith(".npy") ? encodeNpy(1, "<f4", "False", "(" + rowCount + ", 5)", bytes) : bytes);
    }

    private static byte[] encodeWords(int... words) {
        ByteBuffer buffer = ByteBuffer.allocate(words.length * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        buffer.asIntBuffer().put(words);
        return buffer.array();
    }

    private static byte[] encodeNpy(int version, String type, String fortranOrder, String shape, byte[] data) {
        String dictionary = "{'descr': '%s', 'fortran_order': %s, 'shape': %s, }".formatted(type, fortranOrder, shape);
        ByteBuffer buffer = ByteBuffer.allocate(128 + data.length).order(ByteOrder.LITTLE_ENDIAN);
        buffer.put("\u0093NUMPY".getBytes(StandardCharsets.ISO_8859_1)).putShort((short) version);
        if (version == 1) {
            buffer.putShort((short) 118);
        } else {
            buffer.putInt(116);
        }
        String padding = " ".repeat(127 - buffer.position() - dictionary.length()) + "\n";
        return buffer.put((dictionary + padding).getBytes(StandardCharsets.US_ASCII))
                .put(data)
                .array();
    }
}

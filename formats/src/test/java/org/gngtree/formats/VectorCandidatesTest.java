package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The default vector is never chosen beside, or within, data that cannot be read. */
class VectorCandidatesTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "records.hdf5",
                "records-latest.hdf5",
                "records.npz",
                "arrays.npz",
                "lists.npz",
                "tuples.npz",
                "empty-first.npz",
                "text.parquet",
                "json.parquet"
            })
    void unreadableColumnOfVectorsIsAmbiguous(String name) throws IOException {
        assertAmbiguous(SampleRows.getResource("candidates-" + name), 10, 20, 30, 40);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[0.5, 0.25]",
                "(0.5, 0.25)",
                "{1,2,3}",
                "0.5,-0.25,1.5e-05",
                "0.5 0.25 1.0",
                "tensor([[0.5, 0.25]])",
                "(np.float32(0.5), np.float32(1))"
            })
    void listAsTextInAnyRowIsAmbiguous(String text) throws IOException {
        for (Path file : writeTextFiles(text, "[10, 20]")) {
            assertAmbiguous(file, 10, 20, 10, 20);
        }
    }

    @Test
    void shorterListInALaterCsvRowIsAmbiguous() throws IOException {
        assertAmbiguous(writeTextFiles("[1, 2]", "[0.5, 1, 2]").getFirst(), 0.5f, 1, 2, 0.5f, 1, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(52.5, 13.4)", "[12]", "['a', 'b', 'c']", "see (1, 2, 3)", "{'a': 1, 'b': 2, 'c': 3}"})
    void metadataAsTextIsNoCandidate(String text) throws IOException {
        for (Path file : writeTextFiles(text, "[0.5, 2]")) {
            assertThat(SampleRows.readValues(file, ReadOptions.DEFAULT)).containsExactly(0.5f, 2, 0.5f, 2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"(52.5, 13.4)", "1,234,567,890,123,456.5", "1 2 3 4 5 6"})
    void metadataBesideIntegersIsNoCandidate(String text) throws IOException {
        for (Path file : writeTextFiles(text, "[0, 0, 0, 0, 7]")) {
            assertThat(SampleRows.readValues(file, ReadOptions.DEFAULT))
                    .hasSize(10)
                    .endsWith(7);
        }
    }

    @Test
    void citationInFreeTextIsNoCandidate() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "note,box\nsome text,[1 2 3]\n[12][13],[4 5 6]\n");

        assertThat(SampleRows.readValues(file, ReadOptions.DEFAULT)).containsExactly(1, 2, 3, 4, 5, 6);
    }

    @Test
    void reportsOmittedColumnsOfTextFilesUnlessAnOptionSettlesThem() throws IOException {
        ReadOptions ignoresOther = new ReadOptions(List.of(), List.of("OTHER"), null, null, null);
        for (Path file : writeTextFiles("AAAAPwAAgD4=", "[10, 20]")) {
            assertThat(listMessages(file, ReadOptions.DEFAULT))
                    .containsExactly(
                            file + ": the vector is 'box' by default (see --vector-column); not imported (1): other");
            assertThat(listMessages(file, selectVector("box"))).isEmpty();
            assertThat(listMessages(file, ignoresOther)).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"records.hdf5, metadata", "records.npz, metadata", "text.parquet, name"})
    void reportsOmittedColumnsOfBinaryFiles(String name, String omittedName) throws IOException {
        ReadOptions ignoresOther = new ReadOptions(List.of(), List.of("other"), null, null, null);

        assertThat(listMessages(SampleRows.getResource("candidates-" + name), ignoresOther))
                .singleElement()
                .asString()
                .contains("the vector is 'box'")
                .endsWith("(1): " + omittedName);
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 17, 18, 1536})
    void base64EmbeddingIsAmbiguous(int dimension) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(dimension * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        new Random(1).doubles(dimension, -0.1, 0.1).forEach(value -> bytes.putFloat((float) value));

        for (Path file : writeTextFiles(Base64.getEncoder().encodeToString(bytes.array()), "[10, 20]")) {
            assertAmbiguous(file, 10, 20, 10, 20);
        }
    }

    @Test
    void digestsAndSequencesAreNoBase64Embeddings() {
        Random random = new Random(1);
        byte[] digest = new byte[64];
        for (int index = 0; index < 100_000; index++) {
            random.nextBytes(digest);
            String hex = HexFormat.of().formatHex(digest);
            StringBuilder sequence = new StringBuilder();
            random.ints(88, 0, 4).forEach(base -> sequence.append("ACGT".charAt(base)));
            for (String text : List.of(
                    hex,
                    sequence.toString(),
                    Base64.getEncoder().encodeToString(digest),
                    Base64.getEncoder().encodeToString(hex.getBytes(StandardCharsets.US_ASCII)),
                    sequence.substring(0, 4).repeat(22),
                    hex.substring(0, 4).repeat(22),
                    Character.toString('a' + index % 26).repeat(88))) {
                assertThat(TextList.parseText(text).length()).as(text).isZero();
            }
        }
    }

    @Test
    @ExpectedToFail("K170: a vector in an unknown encoding equals metadata")
    void encodedVectorIsAmbiguous() throws IOException {
        assertAmbiguous(writeTextFiles("AAAAPwAAgD4=", "[10, 20]").getFirst(), 10, 20, 10, 20);
    }

    @Test
    void refusesPandasStoreUnlessAMatrixInItIsNamed() throws IOException {
        Path file = SampleRows.getResource("candidates-pandas.hdf5");

        for (ReadOptions options : List.of(ReadOptions.DEFAULT, selectVector("df"))) {
            assertThatThrownBy(() -> SampleRows.readValues(file, options))
                    .hasMessageContaining("'df' was written by pandas");
        }
        assertThat(SampleRows.readValues(file, selectVector("df/block0_values")))
                .containsExactly(0.5f, 0.25f, 1.5f, 1.25f);
    }

    /** Returns a CSV and a JSON Lines file whose column {@code other} is empty in row 0 and {@code text} in row 1. */
    private List<Path> writeTextFiles(String text, String box) throws IOException {
        String csv = "other,box\n,\"%2$s\"\n\"%1$s\",\"%2$s\"\n";
        String json = "{\"other\": null, \"box\": %2$s}\n{\"other\": \"%1$s\", \"box\": %2$s}\n";
        return List.of(
                Files.writeString(directory.resolve("a.csv"), csv.formatted(text, box)),
                Files.writeString(directory.resolve("a.jsonl"), json.formatted(text, box)));
    }

    private static void assertAmbiguous(Path file, float... expectedBoxes) throws IOException {
        assertThatThrownBy(() -> SampleRows.readValues(file, ReadOptions.DEFAULT))
                .hasMessageContainingAll("other", "box", "--vector-column");
        for (ReadOptions options :
                List.of(selectVector("box"), new ReadOptions(List.of(), List.of("OTHER"), null, null, null))) {
            assertThat(SampleRows.readValues(file, options)).containsExactly(expectedBoxes);
        }
    }

    private static List<String> listMessages(Path file, ReadOptions options) throws IOException {
        return VectorFiles.open(List.of(LocalFile.describeFile(file)), options).listOmissionMessages();
    }

    private static ReadOptions selectVector(String column) {
        return new ReadOptions(List.of(column), List.of(), null, null, null);
    }
}

package org.gngtree.cluster.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DecodedVectors;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestMemory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VectorFileDecoderTest {
    private static final DatasetSchema SCHEMA = new DatasetSchema(2, List.of("x", "y"), "person", List.of(), true);

    @Test
    void readsATableByTheNamesOfTheSchemaWithoutScalingIt() {
        DecodedVectors decoded = decodeText("Print.CSV", "Latent 4\r\nY;quality;X\r\n0,5;7;3\r\n1,25;8;-4\r\n");

        assertThat(decoded.vectors()).isDeepEqualTo(new float[][] {{3, 0.5f}, {-4, 1.25f}});
        assertThat(decoded.messages()).anyMatch(message -> message.contains("quality"));
    }

    @Test
    void readsAMatrixByPosition() {
        byte[] contents = createMatrix(300, 2).putFloat(8 + 4 * 599, 7).array();

        float[][] vectors =
                VectorFileDecoder.decodeFile(SCHEMA, "p.fbin", contents).vectors();

        assertThat(vectors).hasNumberOfRows(300);
        assertThat(vectors[299]).containsExactly(0, 7);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            p.csv     | x,z\\n1.5,2.5     | 'y'
            p.csv     | x,y\\n1.5,none    | line 2
            p.csv     | x,y               | no rows
            p.png     | x,y\\n1.5,2.5     | extension
            p.npy     | x,y\\n1.5,2.5     | p.npy
            p.parquet | x,y\\n1.5,2.5     | command line
            p.csv.GZ  | x,y\\n1.5,2.5     | command line
            """)
    void namesTheCauseOfARefusal(String fileName, String text, String expectedMessage) {
        assertThatThrownBy(() -> decodeText(fileName, text.translateEscapes()))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            x,z\\n1.5,2.5           | 'y'
            1.5,2.5,3.5\\n1.5,2.5,4 | dimension
            x,y\\nmm,mm\\n1.5,2.5    | line 2
            x,y\\n"1.5,2.5          | invalid quotes
            1,5;2,5\\n3,5;4,5;6      | p.csv
            """)
    void advisesNoOptionOfTheCommandLine(String text, String expectedMessage) {
        assertThatThrownBy(() -> decodeText("p.csv", text.translateEscapes()))
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("--");
    }

    @ParameterizedTest
    @CsvSource({"1, 3, dimension", "1000001, 2, the limit is 2000000 values"})
    void refusesAMatrixOfTheWrongSize(int rowCount, int dimension, String expectedMessage) {
        byte[] contents = createMatrix(rowCount, dimension).array();

        assertThatThrownBy(() -> VectorFileDecoder.decodeFile(SCHEMA, "p.fbin", contents))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(expectedMessage);
    }

    /** An array of two values takes 24 bytes, and its reference 4. */
    @Test
    void reservesTheResultInTheMemoryOfItsRequest() {
        byte[] contents = createMatrix(1_000_000, 2).array();
        MemoryBudget budget = new MemoryBudget(new ManualScheduler(), 1L << 30);
        try (RequestMemory memory = new RequestMemory(budget, MemoryPool.SMALL_REQUESTS)) {
            memory.runAsCurrent(() -> VectorFileDecoder.decodeFile(SCHEMA, "p.fbin", contents));

            assertThat(memory.getReservedBytes()).isGreaterThan(28_000_000);
        }
    }

    @Test
    void refusesAJsonObjectWithTooManyFields() {
        String row = IntStream.range(0, 10_000)
                .mapToObj(index -> "\"f" + index + "\":0")
                .collect(Collectors.joining(",", "{\"x\":1.5,\"y\":2.5,", "}"));

        assertThatThrownBy(() -> decodeText("p.jsonl", row)).hasMessageContaining("more than 10000 fields");
        assertThatThrownBy(() -> decodeText("p.jsonl", "{\"x\":1.5,\"y\":2.5,\"x\":3.5}"))
                .hasMessageContainingAll("'x' twice");
    }

    @Test
    void skipsTheLargeValuesOfUnusedJsonFields() {
        String row = "{\"image\":\"%1$s\",\"x\":1.5,\"notes\":[{\"a\":\"%1$s\"},[1],\"%1$s\"],\"y\":2.5}"
                .formatted("a".repeat(100_000));

        assertThat(decodeText("p.jsonl", row).vectors()).isDeepEqualTo(new float[][] {{1.5f, 2.5f}});
    }

    private static DecodedVectors decodeText(String fileName, String text) {
        return VectorFileDecoder.decodeFile(SCHEMA, fileName, text.getBytes(StandardCharsets.UTF_8));
    }

    private static ByteBuffer createMatrix(int rowCount, int dimension) {
        return ByteBuffer.allocate(8 + 4 * rowCount * dimension)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(rowCount)
                .putInt(dimension);
    }
}

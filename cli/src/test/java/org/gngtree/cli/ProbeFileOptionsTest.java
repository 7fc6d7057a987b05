package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.VectorFileApi;
import org.gngtree.cli.console.Console;
import org.gngtree.cluster.query.VectorFileDecoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's decoder tells a header of numbers from a row, so that only a header needs the leader. */
class ProbeFileOptionsTest {
    private final ProbeFileOptions options = new ProbeFileOptions();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            440.5 550.5 | 440.5,550.5/1.5,2.5
            440.5 550.5 | 550.5,440.5/2.5,1.5
            440.5 550.5 | 550.5,7.5,440.5/2.5,9.5,1.5
            440,5 550,5 | 550,5;440,5/2,5;1,5
            0 1         | 0,1/1.5,2.5
            0 1         | ,0,1/0,1.5,2.5
            0 1         | id,1,0/a,2.5,1.5
            260 280     | 260,280/1.5,2.5
            """)
    void numericNamesOfTheSchemaAreTheHeader(String names, String lines) throws IOException {
        DatasetSchema schema = createSchema(names);

        assertThat(readVectors(lines, schema, () -> schema)).isDeepEqualTo(new float[][] {{1.5f, 2.5f}});
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            440.5 550.5 | 440.5,2.5/1.5,2.5
            x y         | 7;7/1;2
            x y         | 1.234,2.345/1.5,2.5
            x y         | 1,234;2,345/1,5;2,5
            x y         | -1e-3 2.5E+2/1.5 2.5
            0 1         | 1.0,0.0/1.5,2.5
            x y z       | 1,2,3/4,5,6
            x           | 1,5;/2,5;
            x y         | [0.5, 1.5];/[1.5, 2.5];
            """)
    void textWithoutAHeaderNeedsNoLeader(String names, String lines) throws IOException {
        float[][] vectors = readVectors(lines, createSchema(names), () -> {
            throw new AssertionError("the schema was requested from the leader");
        });

        assertThat(vectors.length).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"550,5;440,5/2,5;1,5", "440.50,5.505E+02/1.5,2.5"})
    void numericNamesInAnotherSpellingAreRefused(String lines) {
        DatasetSchema schema = createSchema("440.5 550.5");

        assertThatThrownBy(() -> readVectors(lines, schema, () -> schema))
                .hasMessageContainingAll("column names", "--query-header");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 1 2 | 1,0,2/3,1,1
            0 1 2 | 1,0,2/0.5,1.5,2.5
            0 1 2 | 1,0,2
            1 2 3 | 1,2,3
            1 2   | 1,2/3,1
            """)
    void integerNamesThatCanBeAQueryNeedTheOption(String names, String lines) throws IOException {
        DatasetSchema schema = createSchema(names);

        assertThatThrownBy(() -> readVectors(lines, schema, () -> schema))
                .hasMessageContainingAll("line 1", "--query-header=false", "--query-header=true");
        assertThatThrownBy(() -> readVectors(lines, schema, () -> {
                    throw new ApiException(ErrorCode.UNAVAILABLE, "no leader is available");
                }))
                .hasMessageContainingAll("no leader", "--query-header=false");
        options.hasHeader = false;
        assertThat(readVectors(lines, schema, () -> schema).length).isEqualTo(lines.split("/", -1).length);
    }

    @Test
    void headerOptionBindsReorderedIntegerNames() throws IOException {
        DatasetSchema schema = createSchema("0 1 2");
        options.hasHeader = true;

        assertThat(readVectors("1,0,2/3,1,1", schema, () -> schema)).isDeepEqualTo(new float[][] {{1, 3, 1}});
    }

    @Test
    void columnNumbersDoNotTurnTheHeaderIntoAQuery() {
        DatasetSchema schema = createSchema("440.5 550.5");
        options.vectorColumns = List.of("1", "2");

        assertThatThrownBy(() -> readVectors("440.5,550.5/1.5,2.5", schema, () -> schema))
                .hasMessageContaining("no column '1'");
    }

    private static DatasetSchema createSchema(String names) {
        List<String> columns = List.of(names.split(" ", -1));
        return new DatasetSchema(columns.size(), columns, null, List.of(), false);
    }

    private float[][] readVectors(String lines, DatasetSchema schema, Supplier<DatasetSchema> leader)
            throws IOException {
        VectorFileApi node = (_, fileName, contents) -> VectorFileDecoder.decodeFile(schema, fileName, contents);
        return options.readVectors(
                Files.writeString(directory.resolve("queries.csv"), lines.replace('/', '\n') + "\n"),
                new SchemaSource(leader, numbers -> SchemaSource.isDecodedAsRow(node, "prints", numbers)),
                new Console(new PrintWriter(Writer.nullWriter()), new PrintWriter(Writer.nullWriter()), false));
    }
}

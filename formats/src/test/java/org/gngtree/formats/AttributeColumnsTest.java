package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gngtree.api.DatasetSchema;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attributes keep their exact values and their nulls in every format. */
class AttributeColumnsTest {
    private static final LocalDate DATE = LocalDate.of(2020, 1, 31);
    private static final LocalDate EARLY_DATE = LocalDate.of(1969, 12, 31);
    private static final LocalDate LATE_DATE = LocalDate.of(2021, 2, 1);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"csv", "jsonl", "parquet"})
    void readsTypedColumnsOfTables(String extension) throws IOException {
        assertThat(readAttributes(
                        describeSample(extension), selectAttributes("person", "site", "enrolled", "finger", "seen")))
                .containsExactly(
                        Arrays.asList(Long.MAX_VALUE, null, Long.MIN_VALUE),
                        Arrays.asList("007", "Łódź", null),
                        Arrays.asList(null, DATE, EARLY_DATE),
                        Arrays.asList(1L, 10L, null),
                        Arrays.asList(DATE, null, LATE_DATE));
    }

    @Test
    void readsParquetColumnOfTheNullType() throws IOException {
        InputFile input = LocalFile.describeFile(SampleRows.getResource("schema-null-type.parquet"));

        assertThat(readAttributes(input, selectAttributes("site:string"))).containsExactly(Arrays.asList(null, null));
    }

    @ParameterizedTest
    @ValueSource(strings = {"npz", "hdf5"})
    void readsTypedArrays(String extension) throws IOException {
        assertThat(readAttributes(describeSample(extension), selectAttributes("person", "site", "enrolled", "finger")))
                .containsExactly(
                        List.of(Long.MAX_VALUE, 0L, Long.MIN_VALUE),
                        List.of("007", "12", "3"),
                        List.of(DATE, EARLY_DATE, LATE_DATE),
                        Arrays.asList(1L, 10L, null));
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "jsonl", "parquet", "npz", "hdf5"})
    void laterImportUsesTheStoredType(String extension) throws IOException {
        InputFile input = describeSample(extension);
        DatasetSchema schema = VectorFiles.open(List.of(input), selectAttributes("person:string"))
                .getSchema();

        assertThat(readAttributes(input, ReadOptions.DEFAULT.withSchema(schema))
                        .getFirst()
                        .getFirst())
                .isEqualTo("9223372036854775807");
        assertThatThrownBy(() ->
                        readAttributes(input, selectAttributes("person:integer").withSchema(schema)))
                .hasMessageContaining("the dataset has person (string)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "jsonl", "parquet"})
    void refusesFractionsAndMissingColumns(String extension) throws IOException {
        InputFile input = describeSample(extension);

        assertThatThrownBy(() -> readAttributes(input, selectAttributes("score")))
                .hasMessageContaining("'score:string'");
        assertThatThrownBy(() -> readAttributes(input, selectAttributes("score:integer")))
                .hasMessageContainingAll("row 0 ", "'score'", "0.5");
        assertThatThrownBy(() -> readAttributes(input, selectAttributes("absent")))
                .hasMessageContaining("no column 'absent'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"9223372036854775808", "007", "1.23457E+11"})
    void refusesTextThatNoIntegerReproduces(String text) throws IOException {
        InputFile input = SampleRows.writeText(directory.resolve("a.csv"), "x,person\n0.5,7\n1.5," + text + "\n");

        assertThatThrownBy(() -> readAttributes(input, selectAttributes("person:integer")))
                .hasMessageContainingAll("(line 3)", "'person'", text);
    }

    @Test
    void findsJsonFieldThatTheFirstRowsOmit() throws IOException {
        InputFile input = SampleRows.writeText(
                directory.resolve("a.jsonl"), "{\"x\": 0.5}\n".repeat(1000) + "{\"X\": 0.5, \"Person\": 7}");

        assertThat(readAttributes(input, selectAttributes("person")).getFirst())
                .hasSize(1001)
                .endsWith(null, 7L);
    }

    @Test
    void readsPartitionDirectories() throws IOException {
        InputFile input = SampleRows.writeText(
                directory.resolve("day=2020-01-31/site=a%2Fb+c/finger=3/lab=__HIVE_DEFAULT_PARTITION__/a.jsonl"),
                "{\"x\": 0.5}");

        assertThat(readAttributes(input, selectAttributes("day", "site", "finger", "lab:string")))
                .containsExactly(List.of(DATE), List.of("a/b+c"), List.of(3L), Collections.singletonList(null));
    }

    private static InputFile describeSample(String extension) throws IOException {
        return LocalFile.describeFile(SampleRows.getResource("schema-attributes." + extension));
    }

    static ReadOptions selectAttributes(String... names) {
        return ReadOptions.DEFAULT.toBuilder()
                .setVectorColumns(List.of("x"))
                .setAttributeColumns(List.of(names))
                .build();
    }

    static List<List<Object>> readAttributes(InputFile input, ReadOptions options) throws IOException {
        VectorFile file = VectorFiles.open(List.of(input), options).getFiles().getFirst();
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            return new FileChunks(0, file.rowCount(), 2000)
                    .readChunk(cursor, 0, 100).attributes().stream()
                            .<List<Object>>map(column -> new ArrayList<>(column.viewValues()))
                            .toList();
        }
    }
}

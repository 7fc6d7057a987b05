package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gngtree.api.DatasetSchema;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Every table format proposes and executes a schema by the same rules. {@code write_schema_samples.py} writes the tables. */
@ParameterizedClass
@ValueSource(strings = {"csv", "jsonl", "parquet"})
class SchemaBindingTest {
    private static final DatasetSchema SCHEMA = createSchema(null, "width", "height");

    private final String extension;

    SchemaBindingTest(String extension) {
        this.extension = extension;
    }

    @Test
    void firstFileGivesTheSchemaOfAllFiles() throws IOException {
        VectorFiles files = openTables(ReadOptions.DEFAULT.toBuilder(), "plain", "shuffled");

        assertThat(files.getSchema()).isEqualTo(SCHEMA);
        assertThat(SampleRows.readValues(files)).containsExactly(1.5f, 2.5f, 3.5f, 4.5f, 1.5f, 2.5f, 3.5f, 4.5f);
        assertThat(files.listMessages()).singleElement().asString().endsWith("omitted columns (2): note, Name");
    }

    @Test
    void laterImportNeedsNoColumnOptions() throws IOException {
        DatasetSchema schema = createSchema("name", "width", "height");
        VectorFile file =
                assertRows("shuffled", bindTo(schema), schema).getFiles().getFirst();

        try (VectorFile.RowCursor cursor =
                new VectorFile(file.input(), bindTo(schema).build(), 2).openCursor()) {
            assertThat(cursor.readRows(0, 2, new float[4], 0)).containsExactly("a", "b");
        }
    }

    @Test
    void missingLabelIsRefusedUntilItIsIgnored() throws IOException {
        DatasetSchema schema = createSchema("name", "width", "height");

        assertRefused("plain", bindTo(schema), "no column 'name'", "--ignore-column");
        assertRefused("shuffled", bindTo(schema).setLabelColumn("note"), "--column-map 'name=note'");
        assertRows("plain", bindTo(schema).setIgnoredColumns(List.of("name")), SCHEMA);
    }

    @Test
    void renamedColumnNeedsTheColumnMap() throws IOException {
        assertRefused("renamed", bindTo(SCHEMA), "no column 'width'", "Breite", "--column-map");
        assertRefused("renamed", bindTo(SCHEMA).setVectorColumns(List.of("height", "Breite")), "width", "--column-map");
        assertRows("renamed", bindTo(SCHEMA).setColumnMap(Map.of("width", "breite")), SCHEMA);
    }

    @Test
    void repeatedColumnIsRefusedUntilOneIsIgnored() throws IOException {
        assertRefused("repeated", bindTo(SCHEMA), "several columns named 'width'");
        assertRows("repeated", bindTo(SCHEMA).setIgnoredColumns(List.of("Width")), SCHEMA);
        assertRefused("plain", bindTo(createSchema(null, "width", "width")), "repeats a column");
    }

    @Test
    void datasetWithoutNamesAcceptsListedColumnsAndTheDefaultList() throws IOException {
        DatasetSchema unnamed = createSchema(null);

        assertRefused("plain", bindTo(unnamed), "width, height", "--vector-column");
        assertRows("plain", bindTo(unnamed).setVectorColumns(List.of("width", "height")), SCHEMA);
        assertRows("embedding", bindTo(unnamed), createSchema(null, "Embedding"));
    }

    @Test
    void integerColumnIsACoordinateOnlyOnRequest() throws IOException {
        assertRefused("integers", bindTo(null), "examiner", "--vector-column", "--allow-integer-columns");
        assertRows("integers", bindTo(null).setIgnoredColumns(List.of("examiner")), SCHEMA);
        DatasetSchema schema = openTables(bindTo(null).setAllowsIntegerColumns(true), "integers")
                .getSchema();
        assertThat(SampleRows.readValues(openTables(bindTo(schema), "integers")))
                .startsWith(7, 1.5f, 2.5f, 3);
    }

    @Test
    void listBesideOtherColumnsIsTheDefaultOnlyByItsName() throws IOException {
        DatasetSchema schema = createSchema(null, "Embedding");

        assertRows("embedding", bindTo(null), schema);
        assertRefused("box", bindTo(null), "id, box", "--vector-column");
        assertRows("box", bindTo(null).setLabelColumn("id"), createSchema("id", "box"));
        assertRefused("box", bindTo(schema), "no column 'Embedding'");
    }

    @Test
    void listAndScalarColumnsReplaceEachOtherOnlyOnRequest() throws IOException {
        DatasetSchema listSchema = createSchema(null, "box");

        assertRefused("embedding", bindTo(SCHEMA), "no column 'width'");
        assertRows("embedding", bindTo(SCHEMA).setVectorColumns(List.of("embedding")), SCHEMA);
        assertRows("plain", bindTo(listSchema).setVectorColumns(List.of("width", "height")), listSchema);
    }

    @Test
    void valueThatFloat32ChangesByOneNeedsTheOption() throws IOException {
        assertRefused("large", bindTo(SCHEMA), "row 1 has 16777217", "--allow-rounding");
        assertThat(SampleRows.readValues(openTables(bindTo(SCHEMA).setAllowsRounding(true), "large")))
                .endsWith(0x1p24f);
    }

    private static DatasetSchema createSchema(String label, String... vectorColumns) {
        return new DatasetSchema(2, List.of(vectorColumns), label, List.of(), false);
    }

    private static ReadOptions.Builder bindTo(DatasetSchema schema) {
        return ReadOptions.DEFAULT.toBuilder().setSchema(schema);
    }

    private VectorFiles assertRows(String table, ReadOptions.Builder options, DatasetSchema expectedSchema)
            throws IOException {
        VectorFiles files = openTables(options, table);
        assertThat(SampleRows.readValues(files)).containsExactly(1.5f, 2.5f, 3.5f, 4.5f);
        assertThat(files.getSchema()).isEqualTo(expectedSchema);
        return files;
    }

    private void assertRefused(String table, ReadOptions.Builder options, String... expectedParts) {
        assertThatThrownBy(() -> openTables(options, table))
                .isInstanceOf(InvalidVectorFileException.class)
                .hasMessageContainingAll(expectedParts);
    }

    private VectorFiles openTables(ReadOptions.Builder options, String... tables) throws IOException {
        List<InputFile> inputs = new ArrayList<>();
        for (String table : tables) {
            inputs.add(LocalFile.describeFile(SampleRows.getResource("schema-" + table + "." + extension)));
        }
        return VectorFiles.open(inputs, options.build());
    }
}

package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog stores the schema of the first commit, extends it, and refuses any import that contradicts it. */
class StoredSchemaTest {
    private static final AttributeDefinition FINGER =
            new AttributeDefinition("finger", AttributeDefinition.Type.INTEGER);
    private static final AttributeDefinition ENROLLED =
            new AttributeDefinition("enrolled", AttributeDefinition.Type.DATE);
    private static final DatasetSchema STORED =
            new DatasetSchema(3, List.of("Co", "CO", "x"), "name", List.of(FINGER), false);

    private final CatalogFixture fixture = new CatalogFixture();

    static Stream<Arguments> listContradictions() {
        AttributeDefinition textFinger = new AttributeDefinition("Finger", AttributeDefinition.Type.STRING);
        return Stream.of(
                Arguments.of(DatasetSchema.createUnnamed(2), "dimension 2"),
                Arguments.of(createNamed("Co", "x", "CO"), "vector column 1 is 'x'"),
                Arguments.of(createNamed("CO", "Co", "x"), "vector column 0 is 'CO'"),
                Arguments.of(createNamed("a", "b", "c"), "vector column 0 is 'a'"),
                Arguments.of(createNamed("Co"), "has 1 vector columns"),
                Arguments.of(new DatasetSchema(3, List.of(), "id", List.of(), false), "label column is 'id'"),
                Arguments.of(new DatasetSchema(3, List.of(), null, List.of(textFinger), false), "finger (integer)"),
                Arguments.of(new DatasetSchema(3, List.of(), null, List.of(), true), "not normalized"));
    }

    @ParameterizedTest
    @MethodSource("listContradictions")
    void contradictionIsRefusedAtTheCommitAndAtTheOpening(DatasetSchema schema, String cause) {
        long concurrentId = beginImport(schema);
        fixture.commitImport(beginImport(STORED));

        assertThatThrownBy(() -> fixture.commitImport(concurrentId)).hasMessageContaining(cause);
        assertThatThrownBy(() -> beginImport(schema)).hasMessageContaining(cause);
        assertThat(getSchema()).isEqualTo(STORED);
    }

    @Test
    void laterImportsAddNamesAndKeepTheFirstSpelling() {
        Stream.of(
                        DatasetSchema.createUnnamed(3),
                        STORED,
                        DatasetSchema.createUnnamed(3),
                        new DatasetSchema(3, List.of("Co", "CO", " X"), "NAME", List.of(ENROLLED, FINGER), false))
                .forEach(schema -> fixture.commitImport(beginImport(schema)));

        assertThat(getSchema())
                .isEqualTo(new DatasetSchema(3, STORED.vectorColumns(), "name", List.of(FINGER, ENROLLED), false));
        fixture.checkSnapshot();
    }

    @Test
    void namesThatALoadDeclaresAreFinalForItsImport() {
        long importId = beginImport(DatasetSchema.createUnnamed(3));
        fixture.applyCommand(new ImportCommands.DeclareImportSchema(importId, STORED));
        fixture.checkSnapshot();

        assertThatThrownBy(() -> fixture.applyCommand(
                        new ImportCommands.DeclareImportSchema(importId, createNamed("x", "Co", "CO"))))
                .hasMessageContaining("vector column 0");
        fixture.commitImport(importId);
        assertThat(getSchema()).isEqualTo(STORED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Label", "or", " ", "FINGER"})
    void reservedOrRepeatedAttributeNameIsRefused(String name) {
        List<AttributeDefinition> columns =
                List.of(FINGER, new AttributeDefinition(name, AttributeDefinition.Type.STRING));

        assertThatThrownBy(new DatasetSchema(3, List.of(), null, columns, false)::checkNames)
                .hasMessageContaining("'" + name + "'");
    }

    private static DatasetSchema createNamed(String... names) {
        return new DatasetSchema(3, List.of(names), null, List.of(), false);
    }

    private long beginImport(DatasetSchema schema) {
        return fixture.applyCommand(new ImportCommands.BeginImport(
                fixture.createKey(),
                "",
                "d",
                schema.dimension(),
                100,
                Import.SourceFiles.NONE,
                new Import.Options(0, true, schema, null)));
    }

    private DatasetSchema getSchema() {
        return fixture.getCatalog().describeDataset("d").getSchema();
    }
}

package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.formats.AttributeColumnsTest.readAttributes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A matrix or an archive of arrays that has or implies a column of the dataset stores it, or is refused. */
class ArrayColumnsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"matrix.npy", "matrix.npz", "matrix.hdf5"})
    void partitionDirectorySuppliesAnAttribute(String sample) throws IOException {
        InputFile input = copySample("values-" + sample, "Person=p%2F2");
        ReadOptions firstOptions = ReadOptions.DEFAULT.toBuilder()
                .setAttributeColumns(List.of("person"))
                .build();

        assertThat(readAttributes(input, bindAttribute("person").build())).containsExactly(List.of("p/2"));
        assertThat(readAttributes(input, firstOptions)).containsExactly(List.of("p/2"));
        assertThat(readAttributes(
                        input,
                        bindAttribute("subject")
                                .setColumnMap(Map.of("subject", "person"))
                                .build()))
                .containsExactly(List.of("p/2"));
        assertThat(VectorFiles.open(List.of(input), ReadOptions.DEFAULT).listMessages())
                .singleElement()
                .asString()
                .endsWith("omitted columns (1): Person");
    }

    @ParameterizedTest
    @ValueSource(strings = {"npz", "hdf5", "parquet", "jsonl", "csv"})
    void fileWithoutAttributesDoesNotDropThoseOfALaterFile(String extension) throws IOException {
        List<InputFile> inputs =
                List.of(copySample("values-matrix.npz", "first"), copySample("values." + extension, "second"));

        assertThatThrownBy(
                        () -> VectorFiles.open(inputs, bindAttribute("person").build()))
                .hasMessageContainingAll("values." + extension, "[person]", "separately");
        assertThat(VectorFiles.open(
                                inputs,
                                bindAttribute("person")
                                        .setIgnoredColumns(List.of("person"))
                                        .build())
                        .getRowCount())
                .isEqualTo(4);
    }

    @Test
    void matrixWithoutPartitionDoesNotDropThatOfALaterOne() throws IOException {
        List<InputFile> inputs =
                List.of(copySample("values-matrix.npy", "other"), copySample("values-matrix.npy", "person=p2"));

        assertThatThrownBy(
                        () -> VectorFiles.open(inputs, bindAttribute("person").build()))
                .hasMessageContainingAll("person=p2", "separately");
    }

    @ParameterizedTest
    @ValueSource(strings = {"npz", "hdf5"})
    void archiveWithOtherArraysMustHaveTheColumn(String extension) throws IOException {
        InputFile input = copySample("values." + extension, "first");

        assertThatThrownBy(() -> readAttributes(input, bindAttribute("subject").build()))
                .hasMessageContainingAll("no array 'subject'", "person", "--column-map", "--ignore-column");
        assertThat(readAttributes(
                        input,
                        bindAttribute("subject")
                                .setIgnoredColumns(List.of("subject"))
                                .build()))
                .isEmpty();
    }

    private static ReadOptions.Builder bindAttribute(String name) {
        return ReadOptions.DEFAULT.toBuilder()
                .setSchema(new DatasetSchema(
                        1,
                        List.of("x"),
                        null,
                        List.of(new AttributeDefinition(name, AttributeDefinition.Type.STRING)),
                        false));
    }

    private InputFile copySample(String name, String directoryName) throws IOException {
        Path parent = Files.createDirectories(directory.resolve(directoryName));
        return LocalFile.describeFile(Files.copy(SampleRows.getResource(name), parent.resolve(name)));
    }
}

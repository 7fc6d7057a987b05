package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.InputLocations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PartitionCheckTest {
    @TempDir
    Path directory;

    private final List<String> messages = new ArrayList<>();

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"a.csv| x,y;0.5,0.25", "a.csv| 0.5,0.25", "a.jsonl| {\"x\": 0.5, \"y\": 0.25}"})
    void refusesFractionalPartitionColumnUntilItIsIgnored(String fileName, String lines) throws IOException {
        List<InputFile> inputs = writePartitions("1", "1.5", fileName, lines);

        assertThatThrownBy(() -> VectorFiles.open(inputs, ReadOptions.DEFAULT))
                .hasMessageContainingAll("partition column 'z'", "--ignore-column z");
        assertThatThrownBy(
                        () -> VectorFiles.inspectFiles(inputs.subList(0, 1), ReadOptions.DEFAULT, inputs.subList(1, 2)))
                .hasMessageContaining("partition column 'z'");
        ReadOptions options = new ReadOptions(List.of(), List.of("z"), null, null, null);
        assertThat(SampleRows.readValues(VectorFiles.open(inputs, options))).containsExactly(0.5f, 0.25f, 0.5f, 0.25f);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "2027-01-01| 2027-01-02| a.csv| x,y;0.5,0.25",
                "2026| 2027| a.csv| x,y;0.5,0.25",
                "0.5| 0.5| a.csv| x,y;0.5,0.25",
                "0.5| 1.5| a.csv| x,z;0.5,0.25",
                "0.5| 1.5| a.jsonl| {\"vector\": [0.5, 0.25]}"
            })
    void readsOtherPartitionsWithAMessage(String firstValue, String secondValue, String fileName, String lines)
            throws IOException {
        List<InputFile> inputs = writePartitions(firstValue, secondValue, fileName, lines);

        assertThat(SampleRows.readValues(VectorFiles.open(inputs, ReadOptions.DEFAULT)))
                .startsWith(0.5f, 0.25f);
        assertThat(messages).singleElement().asString().endsWith("partition columns in directory names (1): z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/a.csv"})
    void reportsPartitionsOfPathsThatAShellHasExpanded(String suffix) throws IOException {
        writePartitions("10", "20", "a.csv", "x,y;0.5,0.25");
        messages.clear();

        new InputLocations(null, VectorFormat::isVectorFile, messages::add)
                .expandLocations(List.of(directory + "/z=10" + suffix, directory + "/z=20" + suffix));

        assertThat(messages).singleElement().asString().endsWith("partition columns in directory names (1): z");
    }

    @Test
    @ExpectedToFail("K173: a partition column of integer coordinates equals one of keys")
    void refusesIntegerCoordinateInPartitions() throws IOException {
        List<InputFile> inputs = writePartitions("10", "20", "a.csv", "x,y;0.5,0.25");

        assertThatThrownBy(() -> VectorFiles.open(inputs, ReadOptions.DEFAULT))
                .hasMessageContaining("partition column 'z'");
    }

    private List<InputFile> writePartitions(String firstValue, String secondValue, String fileName, String lines)
            throws IOException {
        for (String value : List.of(firstValue, secondValue)) {
            Files.writeString(
                    Files.createDirectories(directory.resolve("z=" + value)).resolve(fileName),
                    lines.replace(';', '\n'));
        }
        return new InputLocations(null, VectorFormat::isVectorFile, messages::add)
                .expandLocations(List.of(directory.toString()));
    }
}

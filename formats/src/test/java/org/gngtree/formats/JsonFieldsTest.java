package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.formats.reader.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two JSON fields that could be the vector are ambiguous, whatever row 0 holds. */
class JsonFieldsTest {
    @TempDir
    Path directory;

    static Stream<String> listFirstValues() {
        return Stream.of("null", "[]", "[null, null]", "[null, 0.25]", "[[0.5, 0.25]]", "[0.5, \"NaN\"]", "\"failed\"");
    }

    static Stream<String> listUnreadableVectors() {
        return Stream.of(
                "[null, 0.25]",
                "[[0.5, 0.25]]",
                "[\"0.5\", \"0.25\"]",
                "{\"values\": [0.5, 0.25, 1.5]}",
                Collections.nCopies(3072, 0.5).toString());
    }

    @ParameterizedTest
    @MethodSource("listFirstValues")
    void listInALaterRowIsAmbiguous(String firstValue) throws IOException {
        Path file = writeFile(firstValue, "[1.5, 1.25]");

        assertThatThrownBy(() -> SampleRows.readValues(file, ReadOptions.DEFAULT))
                .hasMessageContainingAll("'other'", "'box'", "--vector-column");
        assertThat(SampleRows.readValues(file, new ReadOptions(List.of(), List.of("OTHER"), null, null, null)))
                .containsExactly(10, 20, 10, 20);
    }

    @Test
    void listThatRow0LacksIsAmbiguous() throws IOException {
        Path file = Files.write(
                directory.resolve("a.jsonl"), List.of("{\"box\": [1, 2]}", "{\"box\": [3, 4], \"other\": [0.5]}"));

        assertThatThrownBy(() -> SampleRows.readValues(file, ReadOptions.DEFAULT))
                .hasMessageContaining("both hold lists");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"box\": [1.5, 2.5]", "\"x\": 1.5, \"y\": 2.5"})
    void ignoresFieldThatRow0Lacks(String coordinates) throws IOException {
        Path file = Files.write(
                directory.resolve("a.jsonl"),
                List.of("{" + coordinates + "}", "{" + coordinates + ", \"other\": [0.5]}"));

        assertThat(SampleRows.readValues(file, new ReadOptions(List.of(), List.of("OTHER"), null, null, null)))
                .containsExactly(1.5f, 2.5f, 1.5f, 2.5f);
        assertThatThrownBy(() ->
                        SampleRows.readValues(file, new ReadOptions(List.of(), List.of("absent"), null, null, null)))
                .hasMessageContaining("has no column 'absent'");
    }

    @ParameterizedTest
    @MethodSource("listUnreadableVectors")
    void unreadableListIsAmbiguous(String value) throws IOException {
        Path file = writeFile(value, value);

        assertThatThrownBy(() -> SampleRows.readValues(file, ReadOptions.DEFAULT))
                .hasMessageContaining("both hold lists");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"null", "[]", "0.5", "[\"a\", \"12\"]", "[[0, 5, \"name\"]]", "{\"page\": [1]}", "[{\"x\": 0.5}]"
            })
    void metadataIsNoCandidate(String value) throws IOException {
        assertThat(SampleRows.readValues(writeFile(value, value), ReadOptions.DEFAULT))
                .containsExactly(10, 20, 10, 20);
    }

    @Test
    void refusesLabelWithUnpairedSurrogate() throws IOException {
        Path file = writeFile("\"a\"", "\"\\ud83d\"");

        assertThatThrownBy(() -> SampleRows.readValues(file, SampleRows.selectLabels("other")))
                .hasMessageContainingAll("row 1 ", "UTF-8");
    }

    private Path writeFile(String... values) throws IOException {
        return Files.write(
                directory.resolve("a.jsonl"),
                Stream.of(values)
                        .map("{\"other\": %s, \"box\": [10, 20]}"::formatted)
                        .toList());
    }
}

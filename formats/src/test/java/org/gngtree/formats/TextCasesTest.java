package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiJson;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.node.ObjectNode;

/**
 * Each line of {@code text-cases.jsonl} gives the files of one import, and either their rows or a part of the refusal. Integer
 * columns are allowed unless a case says otherwise, so that their refusal hides no misreading.
 */
class TextCasesTest {
    @TempDir
    Path directory;

    record Case(
            Map<String, String> files,
            ObjectNode options,
            List<String> names,
            List<List<Float>> rows,
            String refused) {}

    @ParameterizedTest(name = "{0}")
    @MethodSource("listCases")
    void readsTheRowsOrNamesTheCause(Case textCase) throws IOException {
        if (textCase.refused != null) {
            assertThatThrownBy(() -> SampleRows.readValues(openFiles(textCase)), "%s", textCase.files)
                    .isInstanceOf(InvalidVectorFileException.class)
                    .hasMessageContaining(textCase.refused);
            return;
        }
        VectorFiles files = openFiles(textCase);

        assertThat(files.getSchema().vectorColumns()).as("%s", textCase.files).isEqualTo(textCase.names);
        assertThat(files.getRowCount()).isEqualTo(textCase.rows.size());
        assertThat(SampleRows.readValues(files))
                .containsExactly(textCase.rows.stream().flatMap(List::stream).toArray(Float[]::new));
    }

    static Stream<Named<Case>> listCases() throws IOException {
        List<String> lines = Files.readAllLines(Path.of("src/test/resources/text-cases.jsonl"));
        return IntStream.range(0, lines.size())
                .mapToObj(index ->
                        Named.of("line " + (index + 1), ApiJson.MAPPER.readValue(lines.get(index), Case.class)));
    }

    private VectorFiles openFiles(Case textCase) throws IOException {
        ObjectNode options = ApiJson.MAPPER.valueToTree(SampleRows.INTEGER_OPTIONS);
        if (textCase.options != null) {
            options.setAll(textCase.options);
        }
        List<InputFile> inputs = new ArrayList<>();
        for (Map.Entry<String, String> file : textCase.files.entrySet()) {
            inputs.add(SampleRows.writeText(directory.resolve(file.getKey()), file.getValue()));
        }
        return VectorFiles.open(inputs, ApiJson.MAPPER.treeToValue(options, ReadOptions.class));
    }
}

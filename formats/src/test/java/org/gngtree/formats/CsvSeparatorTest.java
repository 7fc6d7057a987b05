package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A number between spaces in a column name does not make the space the separator. */
class CsvSeparatorTest {
    @TempDir
    Path directory;

    @Test
    void readsHeaderWithNumbersBetweenSpaces() throws IOException {
        for (List<String> names : List.of(
                List.of("PC 1", "PC 2"), List.of("400 nm", "500 nm"), List.of("Sensor 1 (V)", "Sensor 2 (V)"))) {
            for (String separator : List.of(",", ", ", ";", "\t")) {
                String text = String.join(",", names) + "\n0.5,1.25\n3,4\n";
                VectorFiles files = openText(text.replace(",", separator), ReadOptions.DEFAULT);
                assertThat(files.getColumnNames()).isEqualTo(names);
                assertThat(SampleRows.readValues(files)).containsExactly(0.5f, 1.25f, 3, 4);
            }
        }
    }

    @Test
    void readsLabelsWithNumbersBetweenSpaces() throws IOException {
        ReadOptions options = new ReadOptions(List.of("PC 1", "PC 2"), List.of(), null, null, null);
        assertThat(SampleRows.readValues(openText("name,PC 1,PC 2\nsample 1,0.5,2\nsample 2,3,4\n", options)))
                .containsExactly(0.5f, 2, 3, 4);
    }

    @Test
    void refusesToSplitDecimalCommasBelowOneName() {
        assertThatThrownBy(() -> SampleRows.readValues(openText("Sensor 1\n1,5\n2,25\n", ReadOptions.DEFAULT)))
                .isInstanceOf(InvalidVectorFileException.class);
    }

    private VectorFiles openText(String text, ReadOptions options) throws IOException {
        return SampleRows.openFile(Files.writeString(directory.resolve("a.csv"), text), options);
    }
}

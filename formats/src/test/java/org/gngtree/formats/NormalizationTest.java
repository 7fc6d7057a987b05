package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gngtree.formats.reader.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NormalizationTest {
    private static final ReadOptions NORMALIZE = SampleRows.createOptions(true, false);

    @TempDir
    Path directory;

    @Test
    void angularFileRequiresTheOption() throws IOException {
        Path file = SampleRows.getResource("angular.hdf5");

        assertThatThrownBy(() -> SampleRows.readValues(file, ReadOptions.DEFAULT))
                .hasMessageContainingAll("distance=angular", "--normalize");
        assertThat(SampleRows.readValues(file, NORMALIZE)).containsExactly(0.6f, 0.8f, 0, 0, 0, 0, 0, 1);
        assertThat(SampleRows.readValues(file, SampleRows.createOptions(false, false)))
                .containsExactly(30, 40, 0, 0, 0, 0, 0, 0.5f);
    }

    @Test
    void scalesRowsWhoseSquaresAreOutsideTheFloat32Range() throws IOException {
        Path file = Files.writeString(directory.resolve("a.jsonl"), "[3e30, 0]\n[0, -1e-40]\n");

        assertThat(SampleRows.readValues(file, SampleRows.createOptions(true, true)))
                .containsExactly(1, 0, 0, -1);
    }

    @Test
    void refusesZeroVector() throws IOException {
        Path file = Files.writeString(directory.resolve("a.jsonl"), "[3, 4]\n[0, 0]\n");

        assertThatThrownBy(() -> SampleRows.readValues(file, NORMALIZE)).hasMessageContaining("row 1 is a zero vector");
    }
}

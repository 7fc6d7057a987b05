package org.gngtree.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class WriteRowsCommandTest {
    @Test
    void writesTheLastRowsOfALargerDataset(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("rows.fbin");
        float[] expected = new float[3 * 64];
        RowGenerator.create(Distribution.SKEWED, 1, 103, 64, false).generateRows(100, 3, expected);

        new CommandLine(new WriteRowsCommand()).execute(file.toString(), "--first-row=100", "--count=3");

        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
        assertThat(new int[] {bytes.getInt(), bytes.getInt()}).containsExactly(3, 64);
        assertThat(bytes.asFloatBuffer()).isEqualTo(FloatBuffer.wrap(expected));
    }
}

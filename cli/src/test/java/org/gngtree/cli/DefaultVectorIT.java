package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands refuse the columns that could be meant instead of the default vector. */
class DefaultVectorIT {
    private static final Path SAMPLES =
            Path.of("../formats/src/test/resources/samples").toAbsolutePath();

    /** Decoding the page takes 1/8 of the heap. */
    @Test
    void refusesListAsTextInALargeParquetPage(@TempDir Path directory) throws IOException, InterruptedException {
        Launcher.create(directory)
                .withVariable("GNGTREE_JAVA_OPTIONS", "-Xmx512m")
                .runCommand("local", "build", SAMPLES.resolve("candidates-large-text.parquet"), "--output", "index")
                .assertFailure("has the list 'box' among the columns other, box");
    }
}

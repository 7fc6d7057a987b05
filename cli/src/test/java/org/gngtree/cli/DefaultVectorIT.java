package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The commands refuse or report the columns that could be meant instead of the default vector. */
class DefaultVectorIT extends ImportFixture {
    private static final Path SAMPLES =
            Path.of("../formats/src/test/resources/samples").toAbsolutePath();

    @Test
    void reportsOmittedColumnsOncePerCommand() throws IOException {
        writeFile("1.csv", "embedding,box\nAAAAPwAAgD4=,[10 20]\n");
        writeFile("2.csv", "embedding,box\nAAAAPwAAgD4=,[30 40]\n");

        for (CommandResult result : List.of(
                runImport(directory),
                CommandResult.runInProcess(
                        "local", "build", directory, "--output", directory.resolveSibling(dataset + ".index")))) {
            assertThat(result.err()).containsOnlyOnce("the vector is 'box'").contains("not imported (1): embedding");
        }
    }

    /** Decoding the page takes 1/8 of the heap. */
    @Test
    void refusesListAsTextInALargeParquetPage() throws IOException, InterruptedException {
        CommandResult result = Launcher.create(directory)
                .withVariable("GNGTREE_JAVA_OPTIONS", "-Xmx512m")
                .runCommand("local", "build", SAMPLES.resolve("candidates-large-text.parquet"), "--output", "index");

        assertThat(result.err()).contains("'box' and 'other' both hold lists");
    }
}

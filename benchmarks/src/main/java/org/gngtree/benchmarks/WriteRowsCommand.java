package org.gngtree.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;
import org.gngtree.formats.matrix.FbinFormat;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "write-rows", description = "Writes the rows that continue a generated dataset to an .fbin file.")
final class WriteRowsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The file to create or replace.")
    private Path file = Path.of("");

    @Option(names = "--first-row", required = true, description = "The dataset's row count.")
    private long firstRow;

    @Option(names = "--count", required = true, description = "The number of rows to write.")
    private long rowCount;

    @Option(names = "--distribution", description = "The --distribution that generated the dataset.")
    private String distribution = "skewed";

    @Option(
            names = "--data-seed",
            description = "The --seed that generated the dataset. Another one gives new clusters.")
    private long seed = 1;

    @Option(names = "--dimension", description = "The dataset's dimension.")
    private int dimension = 64;

    @Override
    public Integer call() throws IOException {
        RowGenerator generator =
                RowGenerator.create(Distribution.parse(distribution), seed, firstRow + rowCount, dimension, false);
        FbinFormat.writeFile(file, generator.skipRows(firstRow));
        return 0;
    }
}

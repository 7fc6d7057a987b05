package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.console.ProgressRowSource;
import org.gngtree.formats.generator.RowGenerator;
import org.gngtree.formats.matrix.FbinFormat;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "generate", description = "Write synthetic rows to an .fbin file.")
@SuppressWarnings("NullAway.Init") // Picocli sets parameters and mixins.
final class GenerateCommand implements Callable<Integer> {
    private final Console console;

    @Parameters(paramLabel = "FILE", description = "The .fbin file to create or replace.")
    Path file;

    @Mixin
    GeneratorOptions generatorOptions;

    private record Result(String file, long rowCount, int dimension) {}

    GenerateCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException {
        RowGenerator generator = generatorOptions.createGenerator();
        FbinFormat.writeFile(file, new ProgressRowSource(generator, console, "generate"));
        console.printResult(new Result(file.toString(), generator.getRowCount(), generator.getDimension()));
        return CommandLine.ExitCode.OK;
    }
}

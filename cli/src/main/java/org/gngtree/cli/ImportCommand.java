package org.gngtree.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.ingest.FileImport;
import org.gngtree.cli.ingest.SkippedImports;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.storage.AllowedSources;
import org.gngtree.formats.storage.InputFile;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = "Create a dataset or append to it: all files or none. Repeating an interrupted command"
                + " finishes its import without duplicating rows.")
@SuppressWarnings("NullAway.Init") // Picocli sets parameters and mixins.
final class ImportCommand implements Callable<Integer> {
    private final Console console;

    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String dataset;

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "FILE", description = InputOptions.FILES_DESCRIPTION)
    List<String> locations;

    @Option(names = "--skip-imported", description = "Skip the files that the dataset already holds.")
    boolean skipsImported;

    @Option(
            names = "--on-workers",
            description = "Have the workers read the files in parallel. Their " + AllowedSources.ENVIRONMENT_VARIABLE
                    + " must list the shared directory or the S3 endpoint.")
    boolean readsOnWorkers;

    @Mixin
    InputOptions input;

    @Mixin
    ConnectionOptions connection;

    ImportCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException {
        FileImport.Settings settings = new FileImport.Settings(
                dataset, input.getReadOptions(), input.getS3Access(), skipsImported, readsOnWorkers);
        try (GngTreeClient client = connection.createClient()) {
            FileImport fileImport = new FileImport(client, console, settings);
            Thread notice = new Thread(
                    () -> console.printMessage(
                            "\ngngtree: interrupted; run the same command again to finish the import without duplicating rows"));
            Runtime.getRuntime().addShutdownHook(notice);
            FileImport.Result result;
            List<Long> repeatedIds;
            try {
                List<InputFile> inputs = input.listFiles(locations, console);
                result = fileImport.importFiles(inputs);
                repeatedIds =
                        skipsImported ? SkippedImports.findImportIds(client.listFiles(dataset), inputs) : List.of();
                console.printResult(result.status());
            } finally {
                Runtime.getRuntime().removeShutdownHook(notice);
            }
            fileImport.acknowledgeResult(result);
            for (Long importId : repeatedIds) {
                if (!importId.equals(result.importId())) {
                    fileImport.acknowledgeResult(new FileImport.Result(result.status(), importId));
                }
            }
        }
        return CommandLine.ExitCode.OK;
    }
}

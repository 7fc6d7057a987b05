package org.gngtree.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.ingest.FileImport;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.storage.AllowedSources;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description =
                "Create a dataset or append to it: all files or none. Files that it holds are skipped, so repeating a command appends nothing.")
@SuppressWarnings("NullAway.Init") // Picocli sets parameters and mixins.
final class ImportCommand implements Callable<Integer> {
    private final Console console;

    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String dataset;

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "FILE", description = InputOptions.FILES_DESCRIPTION)
    List<String> locations;

    @Option(names = "--skip-imported", description = "Also skip the files that the dataset has removed.")
    boolean skipsImported;

    @Option(
            names = "--allow-duplicates",
            description = "Append every file, even if the dataset holds its contents or its path.")
    boolean allowsDuplicates;

    @Option(
            names = "--replace",
            description = "Remove a held file whose path has other contents now, and append those.")
    boolean replacesFiles;

    @Option(
            names = "--replace-by",
            paramLabel = "C",
            description =
                    "In the same commit, delete the rows whose attribute C, or label, occurs in the appended files.")
    @Nullable
    String replaceBy;

    @Option(
            names = "--replace-skipped-rows",
            description =
                    "Let --replace-by also delete rows of the listed files that are skipped, as for retakes in a growing directory.")
    boolean replacesSkippedRows;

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
        if (skipsImported && allowsDuplicates) {
            throw new IllegalArgumentException("--skip-imported and --allow-duplicates exclude each other");
        }
        if (replacesSkippedRows && replaceBy == null) {
            throw new IllegalArgumentException("--replace-skipped-rows needs --replace-by");
        }
        FileImport.Settings settings = new FileImport.Settings(
                dataset,
                input.getReadOptions(),
                input.getS3Access(),
                skipsImported,
                allowsDuplicates,
                replacesFiles,
                replaceBy,
                replacesSkippedRows,
                readsOnWorkers);
        try (GngTreeClient client = connection.createClient()) {
            FileImport fileImport = new FileImport(client, console, settings);
            Thread notice = new Thread(
                    () -> console.printMessage("\ngngtree: interrupted; run the same command again to finish the import"
                            + (allowsDuplicates
                                    ? ", unless 'gngtree dataset files' lists its files"
                                    : " without duplicating rows")));
            Runtime.getRuntime().addShutdownHook(notice);
            try {
                console.printResult(fileImport.importFiles(input.listFiles(locations, console)));
            } finally {
                Runtime.getRuntime().removeShutdownHook(notice);
            }
        }
        return CommandLine.ExitCode.OK;
    }
}

package org.gngtree.cli;

import java.io.IOException;
import java.util.Map;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.Deletion;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.Filter;
import org.gngtree.api.Update;
import org.gngtree.api.UpdateRequest;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.console.EditMessages;
import org.gngtree.client.GngTreeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "dataset", description = "Import, generate and manage datasets.", synopsisSubcommandLabel = "COMMAND")
final class DatasetCommands {

    private final Console console;

    DatasetCommands(Console console) {
        this.console = console;
    }

    @Command(name = "generate", description = "Append synthetic rows, which the workers generate in parallel.")
    void generateRows(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Mixin GeneratorOptions generatorOptions,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.generateDataset(name, generatorOptions.createRequest(), null));
        }
    }

    @Command(name = "list", description = "List the datasets.")
    void listDatasets(@Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(Map.of("datasets", client.listDatasets()));
        }
    }

    @Command(name = "status", description = "Show a dataset and its retained versions.")
    void showDataset(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.getDataset(name));
        }
    }

    @Command(name = "delete", description = "Delete a dataset with its rows and all its versions.")
    void deleteDataset(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            client.deleteDataset(name, null);
            console.printResult(Map.of("deleted", name));
        }
    }

    @Command(name = "files", description = "List the imported files with their id ranges.")
    void listFiles(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(Map.of("files", client.listFiles(name)));
        }
    }

    @Command(name = "remove-file", description = "Omit an imported file from later builds. Other ids are unchanged.")
    void removeFile(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @ArgGroup(multiplicity = "1") FileSelector file,
            @Option(
                            names = "--lost-chunk",
                            paramLabel = "CHUNK",
                            description = "Also remove all files that share this chunk with it, as an error advises.")
                    @Nullable
                    String lostChunk,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.removeFile(name, file.resolveFileId(client, name), lostChunk, null));
        }
    }

    @Command(
            name = "delete-rows",
            description = "Hide the matching rows in every version, and omit them from later builds.")
    void deleteRows(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Option(
                            names = "--filter",
                            required = true,
                            paramLabel = "JSON",
                            description = "The conditions that a row must meet.")
                    String filter,
            @Option(names = "--dry-run", description = "Only count the rows.") boolean isDryRun,
            @Mixin ConnectionOptions connection) {
        DeletionRequest request = new DeletionRequest(Filter.fromJson(filter), isDryRun);
        try (GngTreeClient client = connection.createClient()) {
            Deletion deletion = client.submitDeletion(name, request, null);
            EditMessages.announceWait(console, deletion.state(), deletion.revision());
            console.printResult(client.awaitDeletion(deletion));
        }
    }

    @Command(
            name = "update-rows",
            description = "Correct the labels or attributes of the matching rows in every version. Ids are unchanged.")
    void updateRows(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Option(
                            names = "--filter",
                            required = true,
                            paramLabel = "JSON",
                            description = "The conditions that a row must meet.")
                    String filter,
            @Option(
                            names = "--set",
                            required = true,
                            paramLabel = "JSON",
                            description = "The new values by column, such as {\"person\": \"p8\"}.")
                    String values,
            @Option(names = "--dry-run", description = "Only count the rows.") boolean isDryRun,
            @Mixin ConnectionOptions connection) {
        UpdateRequest request = new UpdateRequest(Filter.fromJson(filter), ColumnValues.fromJson(values), isDryRun);
        try (GngTreeClient client = connection.createClient()) {
            Update update = client.submitUpdate(name, request, null);
            EditMessages.announceWait(console, update.state(), update.revision());
            console.printResult(client.awaitUpdate(update));
        }
    }

    @Command(
            name = "erasure-status",
            description = "Show whether deleted rows are still on a disk, and what keeps them there.")
    void showErasure(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.getErasureStatus(name));
        }
    }

    @Command(
            name = "recover-deletions",
            description = "Apply or discard the deletions and updates that a restore or a forced recovery has lost.")
    void recoverDeletions(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @ArgGroup(multiplicity = "1") RecoveryChoice choice,
            @Option(
                            names = "--accept-missing-rows",
                            description = "Drop the rows that no file has with their latest values, for good.")
                    boolean acceptsMissingRows,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.recoverDeletions(name, choice.applies, acceptsMissingRows, null));
        }
    }

    @Command(
            name = "export",
            description = "Write the ids, rows, labels and attributes as Parquet files with a manifest.")
    void exportDataset(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Option(
                            names = "--output",
                            required = true,
                            paramLabel = "DIR",
                            description = "A new or empty directory, or an s3:// prefix.")
                    String location,
            @Mixin ExportOptions options,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(
                    options.usesWorkers
                            ? client.writeExport(name, options.createLocation(location), null)
                            : options.runTransfer(
                                    client, console, "export", location, transfer -> transfer.exportDataset(name)));
        }
    }

    @Command(name = "restore", description = "Create a dataset from an export, with the same ids.")
    void restoreDataset(
            @Parameters(paramLabel = "NAME", description = "The new dataset.") String name,
            @Parameters(paramLabel = "DIR", description = "The directory or s3:// prefix of the export.")
                    String location,
            @Mixin ExportOptions options,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(
                    options.usesWorkers
                            ? client.loadExport(name, options.createLocation(location), null)
                            : options.runTransfer(
                                    client, console, "restore", location, transfer -> transfer.restoreDataset(name)));
        }
    }

    @Command(name = "pin", description = "Exempt a version from the retention.")
    void pinVersion(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Option(names = "--version", required = true, paramLabel = "V", description = "The retained version.")
                    long version,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.pinVersion(name, version, null));
        }
    }

    @Command(name = "unpin", description = "Subject a version to the retention again, which can retire it at once.")
    void unpinVersion(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Option(names = "--version", required = true, paramLabel = "V", description = "The pinned version.")
                    long version,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.unpinVersion(name, version, null));
        }
    }

    @Command(name = "retention", description = "Set how many versions are kept.")
    void setRetention(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Option(
                            names = "--versions",
                            required = true,
                            paramLabel = "N",
                            description = "The number of most recent versions to keep.")
                    int versionCount,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.setRetention(name, versionCount, null));
        }
    }

    @Command(name = "rollback", description = "Publish a retained version again, under a new version number.")
    void rollBackDataset(
            @Parameters(paramLabel = "NAME", description = "The dataset.") String name,
            @Option(names = "--version", required = true, paramLabel = "V", description = "The retained version.")
                    long version,
            @Option(
                            names = "--allow-removed-files",
                            description = "Accept that the version serves the rows of removed files again.")
                    boolean allowsRemovedFiles,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.rollBackDataset(name, version, allowsRemovedFiles, null));
        }
    }

    static final class RecoveryChoice {
        @Option(names = "--apply", required = true, description = "Repeat them.")
        boolean applies;

        @Option(
                names = "--discard",
                required = true,
                description = "Serve the earlier rows and values, unless those are erased.")
        boolean discards;
    }
}

package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.OrphanList;
import org.gngtree.api.OrphanedFile;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.console.Console;
import org.gngtree.client.GngTreeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "orphan",
        description =
                "List, export and purge the files that a restore or a forced recovery has dropped from the catalog.",
        synopsisSubcommandLabel = "COMMAND")
final class OrphanCommands {
    private final Console console;

    OrphanCommands(Console console) {
        this.console = console;
    }

    @Command(name = "list", description = "List the imports and builds that have orphaned files, or the files of one.")
    void listFiles(
            @Parameters(paramLabel = "ID", arity = "0..1", description = "The import or build.") @Nullable Long ownerId,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            OrphanList orphans = client.listOrphanedFiles();
            console.printResult(ownerId == null ? summarizeFiles(orphans) : selectFiles(orphans, ownerId));
        }
    }

    @Command(
            name = "export",
            description = "Write the rows of orphaned files as JSON Lines, which 'dataset import' reads.")
    void exportRows(
            @Parameters(paramLabel = "ID", description = "The id in 'orphan list'.") long ownerId,
            @Option(
                            names = "--output",
                            required = true,
                            paramLabel = "DIR",
                            description = "The directory for the files.")
                    Path outputDirectory,
            @Option(
                            names = "--include-deleted-rows",
                            description =
                                    "Export files that may hold deleted rows or old values, which an import brings back.")
                    boolean includesDeletedRows,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (GngTreeClient client = connection.createClient()) {
            OrphanList orphans = client.listOrphanedFiles();
            OrphanList selected = selectFiles(orphans, ownerId);
            if (!includesDeletedRows) {
                checkNoEditedRows(client, orphans, ownerId);
            }
            console.printResult(new OrphanExport(client::readOrphanedRows, outputDirectory).exportFiles(selected));
        }
    }

    /**
     * An imported chunk records neither its dataset nor its ids, so no edit can be applied to it. The order of the owner ids rules out no edit,
     * because a compaction, a merge or a split gives old rows a new owner.
     */
    private static void checkNoEditedRows(GngTreeClient client, OrphanList orphans, long ownerId) {
        Optional<String> source = orphans.files().stream()
                .filter(file -> file.kind().equals("edit"))
                .findFirst()
                .map(file -> "the lost edit " + file.ownerId())
                .or(() -> client.listDatasets().stream()
                        .map(DatasetStatus::name)
                        .filter(name ->
                                client.getErasureStatus(name).blockingOrphans().contains(ownerId))
                        .findFirst()
                        .map(name -> "an edit of dataset '" + name + "'"));
        if (source.isPresent()) {
            throw new CommandFailure(
                    "the files of " + ownerId + " may hold rows that " + source.get()
                            + " has deleted or corrected; pass --include-deleted-rows, and repeat those edits after the import, before a build");
        }
    }

    @Command(
            name = "purge",
            description = "Delete orphaned files on all reachable nodes for good, and list the remaining ones.")
    void purgeFiles(@ArgGroup(multiplicity = "1") PurgeSelection selection, @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            OrphanList orphans = client.listOrphanedFiles();
            for (long ownerId : selection.ownerIds) {
                var _ = selectFiles(orphans, ownerId);
            }
            List<Long> ownerIds = selection.includesAll
                    ? orphans.files().stream()
                            .map(OrphanedFile::ownerId)
                            .distinct()
                            .toList()
                    : selection.ownerIds;
            for (long ownerId : ownerIds) {
                orphans = client.purgeOrphanedFiles(ownerId);
            }
            console.printResult(summarizeFiles(orphans));
            if (!orphans.unreachableNodes().isEmpty()) {
                console.printMessage("The unreachable nodes keep their copies; repeat the command when they run.");
            }
        }
    }

    private static OrphanList selectFiles(OrphanList orphans, long ownerId) {
        List<OrphanedFile> files = orphans.files().stream()
                .filter(file -> file.ownerId() == ownerId)
                .toList();
        if (files.isEmpty()) {
            throw new CommandFailure("no reachable node has orphaned files of import or build " + ownerId);
        }
        return new OrphanList(files, orphans.unreachableNodes());
    }

    private static Summary summarizeFiles(OrphanList orphans) {
        Map<Long, List<OrphanedFile>> filesByOwner = orphans.files().stream()
                .collect(Collectors.groupingBy(OrphanedFile::ownerId, TreeMap::new, Collectors.toList()));
        return new Summary(filesByOwner.values().stream().map(Owner::fromFiles).toList(), orphans.unreachableNodes());
    }

    static final class PurgeSelection {
        @Parameters(paramLabel = "ID", arity = "1..*", description = "The ids in 'orphan list'.")
        List<Long> ownerIds = new ArrayList<>();

        @Option(names = "--all", required = true, description = "Purge all listed files.")
        boolean includesAll;
    }

    private record Summary(List<Owner> owners, List<String> unreachableNodes) {}

    private record Owner(long id, List<String> kinds, int fileCount, long byteCount, int minCopyCount) {
        static Owner fromFiles(List<OrphanedFile> files) {
            return new Owner(
                    files.getFirst().ownerId(),
                    files.stream().map(OrphanedFile::kind).distinct().sorted().toList(),
                    files.size(),
                    files.stream().mapToLong(OrphanedFile::byteCount).sum(),
                    files.stream().mapToInt(file -> file.nodes().size()).min().orElseThrow());
        }
    }
}

package org.gngtree.cli;

import java.util.Map;
import org.gngtree.cli.console.Console;
import org.gngtree.client.GngTreeClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = "List and abort unfinished imports. 'dataset import' starts one.",
        synopsisSubcommandLabel = "COMMAND")
final class OpenImportCommands {
    private final Console console;

    OpenImportCommands(Console console) {
        this.console = console;
    }

    @Command(name = "list", description = "List the open imports and the disk space that they hold.")
    void listImports(@Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(Map.of("imports", client.listImports()));
        }
    }

    @Command(name = "abort", description = "Discard an open import and free its disk space.")
    void abortImport(
            @Parameters(paramLabel = "ID", description = "The id in 'import list'.") long importId,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            client.abortImport(importId);
            console.printResult(Map.of("aborted", importId));
        }
    }
}

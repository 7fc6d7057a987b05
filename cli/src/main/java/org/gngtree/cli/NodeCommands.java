package org.gngtree.cli;

import java.util.Map;
import org.gngtree.cli.console.Console;
import org.gngtree.client.GngTreeClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "List, drain, remove and add the nodes of a cluster.",
        synopsisSubcommandLabel = "COMMAND")
final class NodeCommands {
    private final Console console;

    private record DrainResult(String name, boolean draining) {}

    NodeCommands(Console console) {
        this.console = console;
    }

    @Command(name = "list", description = "Show the leader's view of the nodes and of replication.")
    void listNodes(@Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.getClusterStatus());
        }
    }

    @Command(name = "status", description = "Show the first node that answers. Needs no coordinator.")
    void showNode(@Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            console.printResult(client.getNodeStatus());
        }
    }

    @Command(
            name = "drain",
            description =
                    "Move all data off a worker. It is empty once 'node list' shows it alive with a blob count of 0.")
    void drainWorker(
            @Parameters(paramLabel = "NAME", description = "The worker.") String name,
            @Option(names = "--cancel", description = "Let the worker store data again.") boolean cancel,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            client.setDraining(name, !cancel, null);
            console.printResult(new DrainResult(name, !cancel));
        }
    }

    @Command(
            name = "remove",
            description = "Forget a stopped node, revoke its key, and declare the data on its disk lost.",
            footer = "One of two coordinators is removed while it runs.")
    void removeNode(
            @Parameters(paramLabel = "NAME", description = "The node.") String name,
            @Option(
                            names = "--abandon-orphaned-files",
                            description = "Remove a worker although it may hold files of 'orphan list'.")
                    boolean abandonOrphanedFiles,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            client.removeNode(name, abandonOrphanedFiles, null);
            console.printResult(Map.of("removed", name));
        }
    }

    @Command(
            name = "remove-directory",
            description = "Declare an omitted data directory destroyed, so that erasures no longer wait for it.")
    void removeDirectory(
            @Parameters(paramLabel = "NAME", description = "The worker.") String name,
            @Parameters(paramLabel = "ID", description = "The id that 'dataset erasure-status' shows.") String id,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            client.removeDirectory(name, id, null);
            console.printResult(Map.of("removed", id));
        }
    }

    @Command(
            name = "add",
            description = "Readmit a removed node, and make a running coordinator a voter.",
            footer = "Start the node afterwards. For a coordinator, the command waits for that start.")
    void addNode(
            @Parameters(paramLabel = "NAME", description = "The node.") String name,
            @Mixin ConnectionOptions connection) {
        try (GngTreeClient client = connection.createClient()) {
            client.addNode(name, null);
            console.printResult(Map.of("added", name));
        }
    }
}

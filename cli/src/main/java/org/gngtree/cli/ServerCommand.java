package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.gngtree.api.NodeRole;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.console.Console;
import org.gngtree.server.NodeServer;
import org.gngtree.server.config.ClusterConfiguration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node in the foreground until the process is ended. */
@SuppressWarnings("NullAway.Init") // Picocli sets required options.
abstract sealed class ServerCommand implements Callable<Integer> {
    private final NodeRole role;

    @Option(
            names = "--configuration",
            required = true,
            paramLabel = "D",
            description = "The directory that 'gngtree init' created, or a copy of it.")
    Path configurationDirectory;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "The node's name in cluster.json.")
    String name;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIR",
            description = "Holds this node's data; created if missing. Repeat it for a worker with several disks.")
    List<Path> dataDirectories;

    ServerCommand(NodeRole role) {
        this.role = role;
    }

    @Override
    public Integer call() throws IOException {
        NodeRole configuredRole =
                ClusterConfiguration.read(configurationDirectory).getNode(name).role();
        if (configuredRole != role) {
            throw new CommandFailure("%s is a %2$s; start it with 'gngtree %2$s'"
                    .formatted(name, configuredRole.name().toLowerCase(Locale.ROOT)));
        }
        runNode();
        return CommandLine.ExitCode.OK;
    }

    void runNode() throws IOException {
        NodeServer.run(configurationDirectory, name, dataDirectories);
    }

    @Command(name = "coordinator", description = "Run a coordinator in the foreground.")
    static final class Coordinator extends ServerCommand {
        private final Console console;

        @Option(
                names = "--force-recovery",
                description =
                        "After a permanent loss of the quorum: make this stopped coordinator the only voter of a new cluster, print its id and exit. Changes that are not in its log are lost.")
        boolean forceRecovery;

        @Option(
                names = "--restore",
                paramLabel = "FILE",
                description =
                        "Create a new cluster from this backup in the empty data directory, print its id and exit.")
        @Nullable
        Path backupFile;

        Coordinator(Console console) {
            super(NodeRole.COORDINATOR);
            this.console = console;
        }

        @Override
        void runNode() throws IOException {
            if (dataDirectories.size() > 1) {
                throw new CommandFailure("a coordinator takes one --data-directory, got " + dataDirectories.size());
            }
            Path dataDirectory = dataDirectories.getFirst();
            if (backupFile != null) {
                if (forceRecovery) {
                    throw new CommandFailure("--restore and --force-recovery exclude each other");
                }
                console.printResult(NodeServer.restoreBackup(configurationDirectory, name, dataDirectory, backupFile));
            } else if (forceRecovery) {
                console.printResult(NodeServer.forceRecovery(configurationDirectory, name, dataDirectory));
            } else {
                super.runNode();
            }
        }
    }

    @Command(name = "worker", description = "Run a worker in the foreground.")
    static final class Worker extends ServerCommand {
        private final Console console;

        @Option(
                names = "--adopt",
                paramLabel = "CLUSTER_ID",
                description =
                        "For a test restore: move this copy of a worker's directory to the restored cluster, and exit.")
        @Nullable
        UUID adoptedId;

        Worker(Console console) {
            super(NodeRole.WORKER);
            this.console = console;
        }

        @Override
        void runNode() throws IOException {
            if (adoptedId == null) {
                super.runNode();
            } else {
                for (Path dataDirectory : dataDirectories) {
                    NodeServer.adoptCopy(configurationDirectory, name, dataDirectory, adoptedId);
                }
                console.printResult(Map.of("cluster_id", adoptedId));
            }
        }
    }
}

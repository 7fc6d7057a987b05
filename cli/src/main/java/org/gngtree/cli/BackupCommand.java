package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.console.Console;
import org.gngtree.client.GngTreeClient;
import org.gngtree.core.io.DurableFiles;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = "Write the catalog of a running cluster to a new file. The rows stay on the workers.")
@SuppressWarnings("NullAway.Init") // Picocli sets required parameters.
final class BackupCommand implements Callable<Integer> {
    private final Console console;

    @Parameters(paramLabel = "FILE", description = "Must not exist. 'gngtree coordinator --restore' reads it.")
    Path file;

    @Mixin
    ConnectionOptions connection;

    private record Result(String file, long byteCount) {}

    BackupCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException {
        if (Files.exists(file)) {
            throw new CommandFailure(file + " exists; write each backup to a new file");
        }
        try (GngTreeClient client = connection.createClient()) {
            byte[] backup = client.createBackup();
            DurableFiles.writeFile(file.toAbsolutePath(), backup);
            console.printResult(new Result(file.toString(), backup.length));
        }
        return CommandLine.ExitCode.OK;
    }
}

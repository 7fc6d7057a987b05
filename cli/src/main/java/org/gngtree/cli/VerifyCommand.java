package org.gngtree.cli;

import java.util.concurrent.Callable;
import org.gngtree.api.VerifyReport;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.console.Console;
import org.gngtree.client.GngTreeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description = "Reread a version and its input, and check the tree's invariants.",
        footer = "Without --version, it also checksums later imports. An invalid version prints its report and exits"
                + " with status 1.")
@SuppressWarnings("NullAway.Init") // Picocli sets parameters and mixins.
final class VerifyCommand implements Callable<Integer> {
    private final Console console;

    @Parameters(paramLabel = "NAME", description = "The dataset.")
    String dataset;

    @Option(names = "--version", paramLabel = "V", description = "Default: the latest.")
    @Nullable
    Long version;

    @Mixin
    ConnectionOptions connection;

    VerifyCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() {
        try (GngTreeClient client = connection.createClient()) {
            VerifyReport report = client.verifyVersion(dataset, version);
            console.printResult(report);
            checkValid(report);
        }
        return CommandLine.ExitCode.OK;
    }

    static void checkValid(VerifyReport report) {
        if (!report.valid()) {
            throw new CommandFailure("verification failed (checked version: %d); first problem: %s"
                    .formatted(report.version(), report.problems().getFirst()));
        }
    }
}

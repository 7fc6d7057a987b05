package org.gngtree.system.command;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of the {@code system-tests/history} script. */
@Command(
        name = "history",
        description = "Records the requests and replies of a workload, and checks them against the promises.",
        subcommands = {RecordCommand.class, RecordRebuildCommand.class, CheckCommand.class})
public final class HistoryCommand {
    @Option(names = "--help", usageHelp = true, scope = CommandLine.ScopeType.INHERIT, description = "Shows help.")
    boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new HistoryCommand())
                .setExecutionExceptionHandler((exception, command, _) -> {
                    command.getErr().println("history: " + exception);
                    return CommandLine.ExitCode.SOFTWARE;
                })
                .execute(arguments));
    }
}

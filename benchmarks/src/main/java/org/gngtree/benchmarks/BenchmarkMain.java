package org.gngtree.benchmarks;

import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.gngtree.api.ApiException;
import org.gngtree.benchmarks.routing.RoutingCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code benchmarks/run}. */
@Command(
        name = "benchmarks/run",
        description = "Measures a running cluster.",
        abbreviateSynopsis = true,
        usageHelpWidth = 120,
        showDefaultValues = true,
        sortOptions = false,
        scope = ScopeType.INHERIT,
        subcommands = {
            LoadCommand.class,
            RebuildCommand.class,
            SweepCommand.class,
            LargeCommand.class,
            PrintsCommand.class,
            FiltersCommand.class,
            RoutingCommand.class,
            WindowCommand.class,
            WriteRowsCommand.class
        })
public final class BenchmarkMain {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    @SuppressWarnings("UnusedVariable") // Picocli reads the field.
    private boolean helpRequested;

    private BenchmarkMain() {}

    public static void main(String[] arguments) {
        CommandLine commandLine = new CommandLine(new BenchmarkMain())
                .setOverwrittenOptionsAllowed(true)
                .setExecutionExceptionHandler((exception, _, _) -> {
                    Throwable cause = exception instanceof CompletionException ? exception.getCause() : exception;
                    boolean expected = cause instanceof ApiException || cause instanceof IllegalArgumentException;
                    System.err.println("error: "
                            + (expected ? Objects.requireNonNull(cause).getMessage() : cause));
                    return 1;
                });
        System.exit(commandLine.execute(arguments));
    }
}

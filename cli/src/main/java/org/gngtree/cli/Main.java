package org.gngtree.cli;

import java.io.File;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gngtree.api.Release;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.console.ErrorMessages;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code gngtree} command. The exit status is 0 on success, 1 on failure and 2 on invalid arguments. */
@Command(
        name = "gngtree",
        description = "Builds and queries a growing-neural-gas cluster tree with exact search.",
        synopsisSubcommandLabel = "COMMAND",
        versionProvider = Main.VersionProvider.class,
        footer = {
            "Results go to standard output, and progress and errors to standard error. A failure prints one line"
                    + " that starts with 'gngtree:'. The exit status is 0 on success, 1 on failure and 2 for invalid"
                    + " arguments.",
            "Commands that reach a cluster read its token from GNGTREE_TOKEN. They move to the next endpoint"
                    + " after a connection error, a 503, or 2 s without a sign of progress, and fail at once if every"
                    + " endpoint refuses the first connection. A live node gets 2 minutes per request, which it can extend"
                    + " for 'dataset generate', --on-workers, 'verify' and 'scan'. All attempts of a write share one"
                    + " idempotency key, so it takes effect once.",
            "GNGTREE_JAVA_OPTIONS adds JVM options, such as -Xmx8g."
        })
public final class Main {
    private static final String PROGRAM_NAME = "gngtree";

    private final Console console;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the release number.")
    boolean versionRequested;

    @Option(names = "--stack-trace", scope = ScopeType.INHERIT, description = "Print the stack trace of a failure.")
    boolean stackTraceRequested;

    private Main(Console console) {
        this.console = console;
    }

    public static void main(String[] arguments) {
        ClientPreloader.startLoading(arguments);
        // Unlike System.out, a writer on the descriptor reports write errors such as a full disk.
        PrintWriter out = new PrintWriter(new FileOutputStream(FileDescriptor.out), false, StandardCharsets.UTF_8);
        PrintWriter err = new PrintWriter(System.err, false, StandardCharsets.UTF_8);
        System.exit(runCommand(arguments, out, err));
    }

    /** Runs one command and returns its exit status. */
    static int runCommand(String[] arguments, PrintWriter out, PrintWriter err) {
        Console console = new Console(out, err, Boolean.getBoolean("gngtree.terminal"));
        Main main = new Main(console);
        CommandLine commandLine = main.createCommandLine(arguments);
        commandLine
                .setOut(out)
                .setErr(err)
                .setExpandAtFiles(false)
                .registerConverter(Path.class, PathArguments::convertArgument)
                .registerConverter(String.class, Main::checkDecoded)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setUsageHelpLongOptionsMaxWidth(30)
                .setHelpFactory(ParagraphHelp::new)
                .setParameterExceptionHandler((exception, _) -> main.reportUsageError(exception))
                .setExecutionExceptionHandler((exception, _, _) -> main.reportFailure(exception, err));
        try {
            return commandLine.execute(arguments.length == 0 ? new String[] {"--help"} : arguments);
        } catch (OutOfMemoryError error) {
            return main.reportFailure(error, err);
        }
    }

    /** The JVM replaces the bytes that are invalid in the locale's encoding with U+FFFD, which a file name can also contain. */
    private static String checkDecoded(String argument) {
        if (argument.indexOf('\uFFFD') >= 0 && !new File(argument).exists()) {
            throw new CommandLine.TypeConversionException("'" + argument + "' is not valid in the locale's encoding, "
                    + System.getProperty("native.encoding") + "; in JSON, write U+FFFD itself as \\ufffd");
        }
        return argument;
    }

    /** Returns the definitions of all commands. */
    static CommandSpec describeCommands() {
        PrintWriter unusedWriter = new PrintWriter(Writer.nullWriter());
        return new Main(new Console(unusedWriter, unusedWriter, false))
                .createCommandLine()
                .getCommandSpec();
    }

    private CommandLine createCommandLine(String... arguments) {
        CommandLine commandLine = new CommandLine(this);
        Map<String, Supplier<Object>> factories = createCommandFactories(console);
        // Reading the annotations of all commands would dominate the start-up.
        if (arguments.length > 0 && factories.containsKey(arguments[0])) {
            factories.keySet().retainAll(List.of(arguments[0]));
        }
        factories.values().forEach(factory -> commandLine.addSubcommand(factory.get()));
        return commandLine;
    }

    /** Returns a factory for each command name, in the order of the help text. */
    private static Map<String, Supplier<Object>> createCommandFactories(Console console) {
        Map<String, Supplier<Object>> factories = new LinkedHashMap<>();
        factories.put("demo", () -> new DemoCommand(console));
        factories.put(
                "cluster",
                () -> new CommandLine(new ClusterCommands(console)).addSubcommand(new UpgradeStatusCommand(console)));
        factories.put(
                "dataset",
                () -> new CommandLine(new DatasetCommands(console)).addSubcommand(new ImportCommand(console)));
        factories.put("import", () -> new OpenImportCommands(console));
        factories.put("build", () -> new BuildCommands(console));
        factories.put("token", () -> new TokenCommands(console));
        factories.put("schedule", () -> new ScheduleCommands(console));
        factories.put("query", () -> new QueryCommand.Search(console));
        factories.put("candidates", () -> new CandidatesCommand(console));
        factories.put("scan", () -> new QueryCommand.Scan(console));
        factories.put("verify", () -> new VerifyCommand(console));
        factories.put("node", () -> new NodeCommands(console));
        factories.put("orphan", () -> new OrphanCommands(console));
        factories.put("backup", () -> new BackupCommand(console));
        factories.put("adopt", () -> new AdoptCommand(console));
        factories.put("local", () -> new LocalCommands(console));
        factories.put("generate", () -> new GenerateCommand(console));
        factories.put("init", () -> new InitCommand(console));
        factories.put("coordinator", () -> new ServerCommand.Coordinator(console));
        factories.put("worker", () -> new ServerCommand.Worker(console));
        return factories;
    }

    @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print the result as one JSON object.")
    void setJson(boolean json) {
        console.setJson(json);
    }

    private int reportUsageError(CommandLine.ParameterException exception) {
        String command = exception.getCommandLine().getCommandSpec().qualifiedName();
        console.printMessage("%s: %s (see '%s --help')".formatted(PROGRAM_NAME, exception.getMessage(), command));
        return CommandLine.ExitCode.USAGE;
    }

    private int reportFailure(Throwable failure, PrintWriter err) {
        if (stackTraceRequested) {
            failure.printStackTrace(err);
        }
        console.printMessage(PROGRAM_NAME + ": " + ErrorMessages.describeFailure(failure));
        return CommandLine.ExitCode.SOFTWARE;
    }

    /** Precedes each paragraph of a footer with an empty line. */
    private static final class ParagraphHelp extends CommandLine.Help {
        ParagraphHelp(CommandSpec command, ColorScheme colorScheme) {
            super(command, colorScheme);
        }

        @Override
        public String footer(Object... parameters) {
            UsageMessageSpec usage = commandSpec().usageMessage();
            String[] paragraphs =
                    Stream.of(usage.footer()).map(paragraph -> "%n" + paragraph).toArray(String[]::new);
            return join(
                            ansi(),
                            usage.width(),
                            usage.adjustLineBreaksForWideCJKCharacters(),
                            paragraphs,
                            new StringBuilder())
                    .toString();
        }
    }

    /** Provides the output of {@code --version}. */
    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {PROGRAM_NAME + " " + Release.NUMBER};
        }
    }
}

package org.gngtree.cli;

import static java.util.stream.Collectors.joining;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Renders the command definitions as Markdown. The options of a class that several commands use form one section. */
final class CommandReference {
    /** Quoted text, a JSON object, an option, or a name with an underscore. */
    private static final Pattern CODE =
            Pattern.compile("(?<!\\w)'([^']+)'(?!\\w)|\\{.*}|(?<![\\w-])(--[a-z][\\w=-]*|-X\\w+)|\\b\\w+_\\w+\\b");

    private final StringBuilder text = new StringBuilder();
    private final Map<String, List<OptionSpec>> sharedOptionsByTitle = new TreeMap<>();

    private CommandReference() {}

    static String renderMarkdown(CommandSpec root) {
        var reference = new CommandReference();
        reference.findSharedOptions(root);
        reference.appendOverview(root);
        listSubcommands(root).forEach(command -> reference.appendCommand(command, "##"));
        reference.text.append("\n## Shared options\n");
        reference.sharedOptionsByTitle.forEach((title, options) -> {
            reference.text.append("\n### ").append(title).append('\n');
            reference.appendArguments(options);
        });
        return reference.text.toString();
    }

    private void findSharedOptions(CommandSpec root) {
        Map<String, List<OptionSpec>> seenOptionsByTitle = new LinkedHashMap<>();
        listSubcommands(root)
                .flatMap(command -> Stream.concat(Stream.of(command), listSubcommands(command)))
                .forEach(command -> groupOptions(command).forEach((title, options) -> {
                    if (!title.isEmpty() && seenOptionsByTitle.put(title, options) != null) {
                        sharedOptionsByTitle.put(title, options);
                    }
                }));
    }

    private void appendOverview(CommandSpec root) {
        appendParagraphs(root.usageMessage().footer());
        appendArguments(root.options());
        text.append("\n| Command | Purpose |\n|---|---|\n");
        listSubcommands(root)
                .forEach(command -> text.append("| [`%s`](#%1$s) | %s |\n"
                        .formatted(
                                command.name(),
                                formatText(command.usageMessage().description()[0]))));
    }

    private void appendCommand(CommandSpec command, String headingMarker) {
        text.append("\n%s %s\n".formatted(headingMarker, command.qualifiedName().split(" ", 2)[1]));
        if (!command.subcommands().isEmpty()) {
            listSubcommands(command).forEach(subcommand -> appendCommand(subcommand, headingMarker + "#"));
            return;
        }
        List<ArgSpec> arguments = new ArrayList<>(command.positionalParameters());
        List<String> links = new ArrayList<>();
        groupOptions(command).forEach((title, options) -> {
            if (sharedOptionsByTitle.containsKey(title)) {
                links.add("[%s](#%s)".formatted(title, ApiReference.createAnchor(title)));
            } else {
                arguments.addAll(options);
            }
        });
        text.append("\n`%s`%s\n"
                .formatted(formatSynopsis(command), links.isEmpty() ? "" : " · " + String.join(" · ", links)));
        appendParagraphs(command.usageMessage().description());
        appendParagraphs(command.usageMessage().footer());
        // The synopsis suffices for an argument that is described in two words, such as "The dataset."
        arguments.removeIf(argument -> argument.isPositional() && argument.description()[0].matches("The \\w+\\."));
        appendArguments(arguments);
    }

    private void appendParagraphs(String[] paragraphs) {
        Stream.of(paragraphs).forEach(paragraph -> text.append("\n%s\n".formatted(formatText(paragraph))));
    }

    private void appendArguments(List<? extends ArgSpec> arguments) {
        if (!arguments.isEmpty()) {
            text.append("\n| Argument | Meaning |\n|---|---|\n");
        }
        for (ArgSpec argument : arguments) {
            String meaning = Stream.of(argument.description())
                    .map(CommandReference::formatText)
                    .collect(joining("<br>"));
            text.append("| `%s` | %s |\n".formatted(formatArgument(argument).replace("|", "\\|"), meaning));
        }
    }

    /** Sorts by name, because reflection returns command methods in no fixed order. */
    private static Stream<CommandSpec> listSubcommands(CommandSpec command) {
        return command.subcommands().values().stream()
                .map(CommandLine::getCommandSpec)
                .sorted(Comparator.comparing(CommandSpec::name));
    }

    /** Groups the options by a title that names their declaring class. That of a method's parameters is empty. */
    private static Map<String, List<OptionSpec>> groupOptions(CommandSpec command) {
        Map<String, List<OptionSpec>> optionsByTitle = new LinkedHashMap<>();
        for (OptionSpec option : command.options()) {
            String title = option.userObject() instanceof Field field
                    ? field.getDeclaringClass()
                            .getSimpleName()
                            .replaceAll("(Options?|Command)$", " options")
                            .replaceAll("(?<=[a-z])File", " file")
                    : "";
            if (!option.inherited()) {
                optionsByTitle.computeIfAbsent(title, _ -> new ArrayList<>()).add(option);
            }
        }
        return optionsByTitle;
    }

    /** Returns the command with its positional and required arguments. */
    private static String formatSynopsis(CommandSpec command) {
        Stream<String> arguments = Stream.<ArgSpec>concat(
                        command.positionalParameters().stream(),
                        command.options().stream().filter(ArgSpec::required))
                .filter(argument -> argument.group() == null)
                .map(argument -> (argument.required() ? "%s" : "[%s]").formatted(formatArgument(argument)));
        Stream<String> alternatives = command.argGroups().stream()
                .map(group -> group.args().stream()
                        .map(CommandReference::formatArgument)
                        .collect(joining(" | ", "(", ")")));
        return Stream.concat(Stream.of(command.qualifiedName()), Stream.concat(arguments, alternatives))
                .collect(joining(" "));
    }

    private static String formatArgument(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option)) {
            return argument.paramLabel() + (argument.isMultiValue() ? "..." : "");
        }
        if (option.arity().max() == 0) {
            return option.longestName();
        }
        return (option.arity().min() == 0 ? "%s [%s]" : "%s %s").formatted(option.longestName(), option.paramLabel());
    }

    /** Converts a help text, which is a format string, to Markdown. */
    private static String formatText(String helpText) {
        return CODE.matcher(helpText.replace("%%", "%"))
                .replaceAll(match -> Matcher.quoteReplacement(
                        "`" + (match.group(1) == null ? match.group() : match.group(1)) + "`"));
    }
}

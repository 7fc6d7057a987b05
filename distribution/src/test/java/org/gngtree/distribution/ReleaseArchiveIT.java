package org.gngtree.distribution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.gngtree.cli.CommandResult;
import org.gngtree.cli.Launcher;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Unpacks the archive outside the checkout, and uses it with nothing but a JDK. */
class ReleaseArchiveIT {
    private static final String VERSION = System.getProperty("gngtree.version");

    @TempDir
    static Path directory;

    private static Path homeDirectory;
    private static Path launcher;

    @BeforeAll
    static void unpackArchive() throws Exception {
        Path archive = Path.of("target", "gngtree-" + VERSION + ".tar.gz").toAbsolutePath();
        runCommand(Map.of(), "tar", "-xzf", archive);
        homeDirectory = directory.resolve("gngtree-" + VERSION);
        launcher = homeDirectory.resolve("bin/gngtree");
    }

    @Test
    void runsTheDemo() throws Exception {
        JsonNode result = runCommand(Map.of(), launcher, "demo", "--json").parseJson();

        assertThat(result.get("answers_equal_scan").asBoolean()).isTrue();
    }

    @Test
    void runsTheJavaExample() throws Exception {
        Path cluster = directory.resolve("cluster");
        try {
            CommandResult status = runCommand(
                    Map.of(),
                    launcher,
                    "cluster",
                    "start",
                    "--directory=" + cluster,
                    "--coordinators=1",
                    "--workers=1",
                    "--json");
            String endpoint = status.parseJson().at("/endpoints/0").asString();

            CommandResult example = runCommand(
                    Map.of("GNGTREE_ENDPOINT", endpoint),
                    Path.of(System.getProperty("java.home"), "bin/java"),
                    "-cp",
                    homeDirectory.resolve("lib") + "/*",
                    homeDirectory.resolve("examples/src/main/java/org/gngtree/examples/SearchExample.java"));

            assertThat(example.out()).contains("nearest rows: [42, ", "squared distances: [0.0, ");
        } finally {
            runCommand(Map.of(), launcher, "cluster", "stop", "--directory=" + cluster);
        }
    }

    @Test
    void noticesNameEveryLibrary() throws IOException {
        List<String> jarPrefixes = Files.readAllLines(homeDirectory.resolve("THIRD-PARTY.txt")).stream()
                .filter(line -> line.matches("\\S+:\\S+:\\S+"))
                .map(coordinates -> coordinates.split(":", 2)[1].replace(':', '-'))
                .toList();

        assertThat(homeDirectory.resolve("lib").toFile().list((parent, name) -> !name.startsWith("gngtree-")))
                .isNotEmpty()
                .allSatisfy(jarName -> assertThat(jarPrefixes).as(jarName).anyMatch(jarName::startsWith));
        assertThat(homeDirectory.resolve("licenses")).isDirectoryRecursivelyContaining("glob:**/ratis-*/**NOTICE*");
        assertThat(homeDirectory.resolve("LICENSE")).content().contains("Apache License");
    }

    @Test
    void documentsLinkOnlyToFilesOfTheArchive() throws IOException {
        Pattern relativeLink = Pattern.compile("]\\(([\\w./-]+\\.\\w+)[#)]");
        List<String> brokenLinks = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(homeDirectory)) {
            for (Path page : paths.filter(path ->
                            path.toString().endsWith(".md") && !path.startsWith(homeDirectory.resolve("licenses")))
                    .toList()) {
                relativeLink
                        .matcher(Files.readString(page))
                        .results()
                        .filter(link -> !Files.exists(page.resolveSibling(link.group(1))))
                        .forEach(link -> brokenLinks.add(homeDirectory.relativize(page) + ": " + link.group(1)));
            }
        }

        assertThat(brokenLinks).isEmpty();
    }

    @Test
    void unitLetsOnlyTheGroupReadAnExport() {
        assertThat(homeDirectory.resolve("systemd/gngtree-worker@.service"))
                .content()
                .contains("\nUMask=0027\n", "\nStateDirectoryMode=0700\n");
    }

    @Test
    void alertRulesUseOnlyDocumentedMetrics() throws IOException {
        String manual = Files.readString(homeDirectory.resolve("docs/monitoring.md"));
        String rules = Files.readString(homeDirectory.resolve("prometheus/gngtree.rules.yml"));

        assertThat(Pattern.compile("\\b(gngtree|disk)_\\w+").matcher(rules).results())
                .isNotEmpty()
                .allSatisfy(metric -> assertThat(manual).contains("`" + metric.group() + "`"));
    }

    @Test
    void changelogAndPythonClientHaveTheArchiveVersion() {
        assertThat(homeDirectory.resolve("CHANGELOG.md")).content().contains("\n## " + VERSION + "\n");
        assertThat(homeDirectory.resolve("clients/python/pyproject.toml"))
                .content()
                .contains("\nversion = \"" + VERSION + "\"\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinator", "worker"})
    void systemdAcceptsTheUnit(String role) throws Exception {
        assumeInstalled("systemd-analyze");
        String template = Files.readString(homeDirectory.resolve("systemd/gngtree-" + role + "@.service"));
        Path unit = directory.resolve("gngtree-" + role + "@17.service");
        Files.writeString(unit, template.replace("/opt/gngtree", homeDirectory.toString()));

        CommandResult output = runCommand(Map.of(), "systemd-analyze", "verify", unit);

        // An unknown directive is only a warning. Warnings about the machine's own units are ignored.
        assertThat(output.out() + output.err()).doesNotContain("gngtree");
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinator", "worker"})
    void unitHasItsOwnSchedulingGroup(String role) {
        assertThat(homeDirectory.resolve("systemd/gngtree-" + role + "@.service"))
                .content()
                .contains("\nCPUWeight=");
    }

    /** The demo imports, builds, verifies and runs each type of query. Only the calls outside the filter are traced. */
    @Test
    void unitAllowsEverySystemCallOfTheDemo() throws Exception {
        assumeInstalled("systemd-analyze");
        assumeInstalled("strace");
        Set<String> allowedCalls = new TreeSet<>();
        for (String line : Files.readAllLines(homeDirectory.resolve("systemd/gngtree-worker@.service"))) {
            if (line.startsWith("SystemCallFilter=")) {
                for (String entry : line.substring(line.indexOf('=') + 1).split(" ", -1)) {
                    allowedCalls.addAll(expandSystemCalls(entry));
                }
            }
        }
        Path traceFile = directory.resolve("refused-calls.txt");

        // A question mark makes strace ignore a name that this architecture lacks.
        runCommand(
                Map.of(),
                "strace",
                "--follow-forks",
                "--seccomp-bpf",
                "--quiet=all",
                "--signal=none",
                "--trace=!?" + String.join(",?", allowedCalls),
                "--output=" + traceFile,
                launcher,
                "demo");

        assertThat(Pattern.compile("(?m)^\\d+ +(\\w+)\\(")
                        .matcher(Files.readString(traceFile))
                        .results()
                        .map(call -> call.group(1))
                        .distinct())
                .isEmpty();
    }

    /** Returns the system calls of {@code entry}, which names one of them or a set of systemd. */
    private static List<String> expandSystemCalls(String entry) throws Exception {
        if (!entry.startsWith("@")) {
            return List.of(entry);
        }
        List<String> calls = new ArrayList<>();
        for (String line : runCommand(Map.of(), "systemd-analyze", "syscall-filter", entry)
                .out()
                .lines()
                .toList()) {
            if (line.matches(" +[@\\w-]+")) {
                calls.addAll(expandSystemCalls(line.strip()));
            }
        }
        return calls;
    }

    private static void assumeInstalled(String program) {
        assumeTrue(
                Stream.of(System.getenv("PATH").split(File.pathSeparator))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, program))),
                program + " is not on PATH");
    }

    /** Runs a command in the temporary directory and asserts that it succeeds. */
    private static CommandResult runCommand(Map<String, String> environment, Object program, Object... arguments)
            throws Exception {
        return new Launcher(Path.of(program.toString()), directory, environment)
                .runCommand(arguments)
                .assertSuccess();
    }
}

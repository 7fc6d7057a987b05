package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.gngtree.cli.loopback.FreePorts;
import tools.jackson.databind.JsonNode;

/**
 * Runs a program, by default the packaged script, as a user does.
 *
 * @param outputDirectory the working directory, which receives the files that capture standard output and standard error
 */
public record Launcher(Path script, Path outputDirectory, Map<String, String> environment) {
    static final Path DISTRIBUTION_DIRECTORY = Path.of("target").toAbsolutePath();

    static Launcher create(Path outputDirectory) {
        return new Launcher(DISTRIBUTION_DIRECTORY.resolve("bin/gngtree"), outputDirectory, Map.of());
    }

    Launcher withVariable(String name, Object value) {
        Map<String, String> newEnvironment = new HashMap<>(environment);
        newEnvironment.put(name, value.toString());
        return new Launcher(script, outputDirectory, newEnvironment);
    }

    public CommandResult runCommand(Object... arguments) throws IOException, InterruptedException {
        Path errFile = Files.createTempFile(outputDirectory, "command-", ".err");
        Path outFile = Files.createTempFile(outputDirectory, "command-", ".out");
        Process process = startProcess(outFile, errFile, arguments);
        try {
            assertThat(process.waitFor(Duration.ofMinutes(5)))
                    .as("%s exits", Arrays.asList(arguments))
                    .isTrue();
        } finally {
            process.destroy();
        }
        return new CommandResult(process.exitValue(), Files.readString(outFile), Files.readString(errFile));
    }

    /** Starts a loopback cluster on free ports in the subdirectory {@code cluster}, and returns its status. */
    JsonNode startCluster(int coordinatorCount, int workerCount) throws IOException, InterruptedException {
        return runCommand(
                        "cluster",
                        "start",
                        "--directory",
                        outputDirectory.resolve("cluster"),
                        FreePorts.createPortOption(),
                        "--coordinators=" + coordinatorCount,
                        "--workers=" + workerCount,
                        "--json")
                .parseJson();
    }

    /** Starts the program, which the caller must end. */
    Process startProcess(Path outFile, Path errFile, Object... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(Stream.concat(Stream.of(script), Arrays.stream(arguments))
                        .map(Object::toString)
                        .toList())
                .directory(outputDirectory.toFile())
                .redirectOutput(outFile.toFile())
                .redirectError(errFile.toFile());
        builder.environment()
                .keySet()
                .removeIf(name -> name.startsWith("GNGTREE_")
                        || name.endsWith("JAVA_OPTIONS")
                        || name.equals("JAVA_TOOL_OPTIONS"));
        builder.environment().putAll(environment);
        return builder.start();
    }
}

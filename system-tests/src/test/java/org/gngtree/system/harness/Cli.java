package org.gngtree.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gngtree.system.history.Operation;
import tools.jackson.databind.JsonNode;

/** Runs the packaged {@code gngtree} command with additional environment variables. */
public record Cli(Path program, Map<String, String> environment) {
    public static final Cli DEFAULT = new Cli(Path.of("../cli/target/bin/gngtree"), Map.of());

    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    public Cli withProgram(Path otherProgram) {
        return new Cli(otherProgram, environment);
    }

    public Cli withVariable(String name, String value) {
        Map<String, String> variables = new HashMap<>(environment);
        variables.put(name, value);
        return new Cli(program, variables);
    }

    public Cli withJavaOptions(String options) {
        return withVariable("GNGTREE_JAVA_OPTIONS", options);
    }

    public ProcessBuilder createProcess(Object... arguments) {
        List<String> command = new ArrayList<>(List.of(program.toAbsolutePath().toString()));
        Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().keySet().removeIf(name -> name.startsWith("GNGTREE_"));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().putAll(environment);
        return builder;
    }

    /** Runs a command that may fail. */
    public Result tryCommand(Object... arguments) throws IOException, InterruptedException {
        // Files, not pipes: nodes that the command leaves running could inherit a pipe and keep it open.
        Path output = Files.createTempFile("gngtree-stdout", ".txt");
        Path errors = Files.createTempFile("gngtree-stderr", ".txt");
        Process process = createProcess(arguments)
                .redirectOutput(output.toFile())
                .redirectError(errors.toFile())
                .start();
        try {
            assertThat(process.waitFor(TIMEOUT))
                    .as("%s ends within %s", List.of(arguments), TIMEOUT)
                    .isTrue();
            return new Result(process.exitValue(), Files.readString(output), Files.readString(errors));
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
            Files.delete(output);
            Files.delete(errors);
        }
    }

    /** Runs a command that must succeed, and returns its standard output. */
    public String runCommand(Object... arguments) throws IOException, InterruptedException {
        Result result = tryCommand(arguments);
        assertThat(result.exitCode())
                .as("exit code of %s: %s", List.of(arguments), result)
                .isZero();
        return result.output();
    }

    /** Runs a command with {@code --json}. */
    public JsonNode runJsonCommand(Object... arguments) throws IOException, InterruptedException {
        return Operation.MAPPER.readTree(runCommand(
                Stream.concat(Arrays.stream(arguments), Stream.of("--json")).toArray()));
    }

    /** The outcome of a command. */
    public record Result(int exitCode, String output, String errors) {}
}

package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.gngtree.api.ApiJson;
import tools.jackson.databind.JsonNode;

/** The exit status and the output of one command. */
public record CommandResult(int exitStatus, String out, String err) {
    /** Whether a command prints these lines before its error depends on its speed. */
    private static final Pattern PROGRESS_LINES =
            Pattern.compile("\\A(.* \\[[#.]+].* remaining, \\d+ (rows|chunks)\n)+");

    /** Runs a command in this JVM. Arguments are converted with {@code toString}. */
    static CommandResult runInProcess(Object... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitStatus = Main.runCommand(
                Arrays.stream(arguments).map(Object::toString).toArray(String[]::new),
                new PrintWriter(out),
                new PrintWriter(err));
        return new CommandResult(exitStatus, out.toString(), err.toString());
    }

    public CommandResult assertSuccess() {
        assertThat(exitStatus).as(err).isZero();
        return this;
    }

    /** Asserts that the command failed, with one line on standard error after any {@link #PROGRESS_LINES}. */
    void assertFailure(String... expectedParts) {
        assertThat(exitStatus).as(out).isNotZero();
        assertThat(PROGRESS_LINES.matcher(err).replaceFirst(""))
                .hasLineCount(1)
                .startsWith("gngtree: ")
                .doesNotContain("Exception")
                .contains(expectedParts);
    }

    public JsonNode parseJson() {
        assertThat(assertSuccess().out).hasLineCount(1);
        return ApiJson.MAPPER.readTree(out);
    }

    /** Returns the ids and distances of each answer as JSON text. */
    List<String> parseHits() {
        return assertSuccess()
                .out
                .lines()
                .map(ApiJson.MAPPER::readTree)
                .map(answer -> answer.get("ids") + " " + answer.get("squared_distances"))
                .toList();
    }
}

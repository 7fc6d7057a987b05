package org.gngtree.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ImportedFile;
import org.junit.jupiter.api.Test;

/** Checks that labels and file names can neither control a terminal nor start a line. */
class ConsoleTest {
    private static final String NAME = "<b>\"../a\\b\"</b>\n\033[2J\u009B\u0085\u2028é";

    private final StringWriter output = new StringWriter();
    private final Console console = new Console(new PrintWriter(output), new PrintWriter(output), false);

    @Test
    void printsLabelsAsOneLineOfJsonThatParsesToTheSameText() {
        console.printJsonLine(new Answer(1, new long[] {4}, null, List.of(NAME), null, 0, null, null, null, null));

        assertThat(output.toString()).matches("[ -~é]+\\R");
        assertThat(ApiJson.MAPPER.readValue(output.toString(), Answer.class).labels())
                .containsExactly(NAME);
    }

    @Test
    void escapesControlCharactersInTables() {
        console.printResult(Map.of("files", List.of(new ImportedFile(1, NAME, 0, 2, true, false, null))));

        assertThat(output.toString())
                .hasLineCount(3)
                .contains("<b>\"../a\\b\"</b>\\u000A\\u001B[2J\\u009B\\u0085\\u2028é");
    }
}

package org.gngtree.cli.console;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;
import org.gngtree.api.ApiJson;
import tools.jackson.databind.JsonNode;

/** The two output streams of a command: results on standard output, progress and messages on standard error. */
public final class Console {
    private final PrintWriter out;
    private final PrintWriter err;
    private final boolean terminal;
    private boolean json;

    /** {@code terminal} tells whether {@code err} is a terminal, on which a line can be redrawn. */
    public Console(PrintWriter out, PrintWriter err, boolean terminal) {
        this.out = out;
        this.err = err;
        this.terminal = terminal;
    }

    public void setJson(boolean json) {
        this.json = json;
    }

    /** Prints an object as JSON, or as text in which a table has only {@code tableColumns} if any are given. */
    public void printResult(Object result, String... tableColumns) {
        if (json) {
            printJsonLine(result);
        } else {
            JsonNode tree = ApiJson.MAPPER.valueToTree(result);
            printLine(TextFormatter.formatObject(tree, List.of(tableColumns)));
        }
    }

    public void printJsonLine(Object result) {
        printLine(TextFormatter.escapeControlCharacters(ApiJson.MAPPER.writeValueAsString(result)));
    }

    public void printMessage(String message) {
        err.println(message);
        err.flush();
    }

    public ProgressBar startProgressBar(String title) {
        return new ProgressBar(err, terminal, title, System::nanoTime);
    }

    private void printLine(String line) {
        out.println(line);
        if (out.checkError()) {
            throw new UncheckedIOException(new IOException("cannot write to standard output"));
        }
    }
}

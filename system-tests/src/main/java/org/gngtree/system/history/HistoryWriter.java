package org.gngtree.system.history;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Writes a history as JSON Lines: the header, then one operation per line in order of completion. Thread-safe. */
public final class HistoryWriter implements Consumer<Operation>, Closeable {
    private final Writer writer;

    public HistoryWriter(Path file, HistoryHeader header) throws IOException {
        writer = Files.newBufferedWriter(file);
        writeLine(Operation.MAPPER.writeValueAsString(header));
    }

    @Override
    public void accept(Operation operation) {
        try {
            writeLine(Operation.MAPPER.writeValueAsString(operation));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        writer.close();
    }

    private synchronized void writeLine(String line) throws IOException {
        writer.write(line);
        writer.write('\n');
        writer.flush();
    }
}

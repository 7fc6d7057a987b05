package org.gngtree.server.monitor;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.gngtree.core.io.DurableFiles;

/** The file NAME.jsonl and its predecessors, from NAME.1.jsonl (the newest) on. Not thread-safe. */
final class RotatingFile {
    static final int MAX_FILE_COUNT = 8;

    private final Path directory;
    private final String name;
    private final long maxFileBytes;

    RotatingFile(Path directory, String name, long maxFileBytes) {
        this.directory = directory;
        this.name = name;
        this.maxFileBytes = maxFileBytes;
    }

    /** Opens the file for each call, so that an operator can move or delete it at any time. */
    void appendLines(byte[] lines, boolean synchronize) throws IOException {
        if (getPath(0).toFile().length() >= maxFileBytes) {
            rotateFiles();
        }
        try (var file = new RandomAccessFile(getPath(0).toFile(), "rw")) {
            // A power failure or a full disk can leave a partial line, which must not swallow the next entry.
            file.seek(Math.max(0, file.length() - 1));
            int lastByte = file.read();
            if (lastByte >= 0 && lastByte != '\n') {
                file.write('\n');
            }
            file.write(lines);
            if (synchronize) {
                file.getFD().sync();
                // The file may have been created or rotated since the last synchronized call.
                DurableFiles.syncPath(directory);
            }
        }
    }

    private void rotateFiles() throws IOException {
        for (int index = MAX_FILE_COUNT - 1; index > 0; index--) {
            if (Files.exists(getPath(index - 1))) {
                Files.move(getPath(index - 1), getPath(index), StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }

    private Path getPath(int index) {
        return directory.resolve(index == 0 ? name + ".jsonl" : name + "." + index + ".jsonl");
    }
}

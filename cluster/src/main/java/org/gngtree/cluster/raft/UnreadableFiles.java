package org.gngtree.cluster.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.gngtree.cluster.storage.ZeroFillingSource;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.DurableFiles;
import org.slf4j.LoggerFactory;

/**
 * Finds the files of a member that have an unreadable sector. The error may be transient, so only a forced recovery
 * gives up their bytes. See journal/K180-unreadable-raft-sector.md.
 */
record UnreadableFiles(StorageLayout layout, Opener opener) {
    /** Opens a file for reading. */
    @FunctionalInterface
    interface Opener {
        ByteSource openFile(Path file) throws IOException;
    }

    /** Throws unless every file can be read to its end, apart from each {@link RecordFile} and those that a start only overwrites. */
    void checkFiles() throws IOException {
        List<Path> files = new ArrayList<>(listFiles());
        files.removeAll(List.of(layout.getProbeFile(), layout.getConfigurationFile(), layout.getLockFile()));
        files.removeAll(List.of(layout.getGenerationFile(), RecordFile.getCopyFile(layout.getGenerationFile())));
        for (Path file : files) {
            try {
                readFile(file);
            } catch (IOException error) {
                throw createReadError(file, error);
            }
        }
    }

    static IOException createReadError(Path file, IOException error) {
        return new IOException(
                "cannot read %s: %s; if that persists, erase the data directory while the other coordinators are voting, or else force a recovery"
                        .formatted(file, error.getMessage()),
                error);
    }

    /** Replaces unreadable sectors by zeros, which then count as damage. Each original file is kept under another path. */
    void replaceFiles() throws IOException {
        for (Path file : listFiles()) {
            ByteBuffer contents;
            try (ZeroFillingSource source = new ZeroFillingSource(opener.openFile(file))) {
                contents = ByteBuffer.allocate(Math.toIntExact(source.getSize()));
                source.readFully(0, contents);
                if (!source.hasUnreadableSectors()) {
                    continue;
                }
            }
            DurableFiles.createDirectories(layout.getUnreadableDirectory());
            Path original = Files.createTempDirectory(layout.getUnreadableDirectory(), null)
                    .resolve(file.getFileName());
            Files.createLink(original, file);
            DurableFiles.syncTree(layout.getUnreadableDirectory());
            DurableFiles.writeFile(file, contents.array());
            LoggerFactory.getLogger(UnreadableFiles.class)
                    .warn("Replaced the unreadable sectors of {} by zeros; the original is {}", file, original);
        }
    }

    private void readFile(Path file) throws IOException {
        try (ByteSource source = opener.openFile(file)) {
            source.visitPieces(0, source.getSize(), 1, (_, _) -> {});
        }
    }

    private List<Path> listFiles() throws IOException {
        return DurableFiles.listTree(
                        Objects.requireNonNull(layout.groupDirectory().getParent()))
                .stream()
                .filter(path -> !path.startsWith(layout.getBackupDirectory())
                        && !path.startsWith(layout.getUnreadableDirectory())
                        && Files.isRegularFile(path))
                .toList();
    }
}

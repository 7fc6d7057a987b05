package org.gngtree.core.io;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** File operations that survive a power loss once they return. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Replaces {@code file} atomically. */
    public static void writeFile(Path file, byte[] content) throws IOException {
        Path temporaryFile = file.resolveSibling("partial-" + file.getFileName());
        Files.write(temporaryFile, content);
        syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        syncPath(file.resolveSibling("."));
    }

    /** Fsyncs a file or a directory. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Fsyncs {@code root} and everything below it. */
    public static void syncTree(Path root) throws IOException {
        for (Path path : listTree(root).reversed()) {
            syncPath(path);
        }
    }

    /** Returns {@code root} and all paths below it, each directory before its children. */
    public static List<Path> listTree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.sorted().toList();
        }
    }

    public static List<Path> listDirectory(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.sorted().toList();
        }
    }
}

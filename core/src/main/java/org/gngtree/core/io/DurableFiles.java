package org.gngtree.core.io;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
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
        renameFile(temporaryFile, file);
    }

    /** Renames a file or a directory atomically. The caller has fsynced its content. */
    public static void renameFile(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncPath(target.resolveSibling("."));
    }

    /** Creates {@code directory} and its missing ancestors with {@code attributes}. */
    public static void createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent == null || Files.isDirectory(directory)) {
            return;
        }
        createDirectories(parent, attributes);
        Files.createDirectories(directory, attributes);
        syncPath(parent);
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

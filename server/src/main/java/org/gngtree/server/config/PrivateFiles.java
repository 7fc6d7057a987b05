package org.gngtree.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import org.gngtree.core.io.DurableFiles;

/** Creates files and directories that only their owner can access and that survive a power loss. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Creates {@code directory} and its missing ancestors with mode 0700. Existing directories keep their mode. */
    public static void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent == null || Files.isDirectory(directory)) {
            return;
        }
        createDirectories(parent);
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        DurableFiles.syncPath(parent);
    }

    /** Creates or replaces {@code file} atomically, with mode 0600. */
    public static void writeText(Path file, String text) throws IOException {
        Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
        createDirectories(directory);
        Path temporaryFile = Files.createTempFile(
                directory,
                file.getFileName() + "-",
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            Files.writeString(temporaryFile, text);
            DurableFiles.syncPath(temporaryFile);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        DurableFiles.syncPath(directory);
    }
}

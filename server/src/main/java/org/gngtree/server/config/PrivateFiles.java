package org.gngtree.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import org.gngtree.core.io.DurableFiles;

/** Creates files and directories that only their owner can access and that survive a power loss. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Creates {@code directory} and its missing ancestors with mode 0700. Existing directories keep their mode. */
    public static void createDirectories(Path directory) throws IOException {
        DurableFiles.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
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
            DurableFiles.renameFile(temporaryFile, file);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }
}

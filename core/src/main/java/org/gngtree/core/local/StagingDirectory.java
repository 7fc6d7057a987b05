package org.gngtree.core.local;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.gngtree.core.io.DurableFiles;

/** A temporary directory beside the output directory, which becomes the output in one rename or is deleted on close. */
final class StagingDirectory implements Closeable {
    private final Path outputDirectory;
    private final Path temporaryParent;
    private final Path path;

    /** Fails unless {@code outputDirectory} is absent, or an empty directory that is not a mount point. */
    StagingDirectory(Path outputDirectory) throws IOException {
        boolean exists = Files.exists(outputDirectory);
        if (exists
                && !(Files.isDirectory(outputDirectory)
                        && DurableFiles.listDirectory(outputDirectory).isEmpty())) {
            throw new IOException("output " + outputDirectory + " already exists and is not an empty directory");
        }
        this.outputDirectory = exists
                ? outputDirectory.toRealPath()
                : outputDirectory.toAbsolutePath().normalize();
        Path parent = Objects.requireNonNull(this.outputDirectory.getParent());
        DurableFiles.createDirectories(parent);
        if (exists && !Files.getFileStore(this.outputDirectory).equals(Files.getFileStore(parent))) {
            throw new IOException("output " + outputDirectory
                    + " is a mount point, which the final rename cannot replace; choose a directory inside it");
        }
        this.temporaryParent = Files.createTempDirectory(parent, "." + this.outputDirectory.getFileName() + "-tmp-");
        // Only its owner can read a temporary directory, whereas the permissions of this one follow the umask.
        this.path = Files.createDirectory(temporaryParent.resolve("index"));
    }

    Path getPath() {
        return path;
    }

    /** Renames this directory to the output directory. The rename fails if that has become non-empty. */
    void publish() throws IOException {
        DurableFiles.syncPath(path);
        DurableFiles.renameFile(path, outputDirectory);
    }

    @Override
    public void close() throws IOException {
        for (Path file : DurableFiles.listTree(temporaryParent).reversed()) {
            Files.delete(file);
        }
    }
}

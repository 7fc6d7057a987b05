package org.gngtree.system.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gngtree.system.check.FileTrees;

/** Creates the directory in which a test keeps its logs and history, so that they outlast a failure. */
public final class TestDirectories {
    private TestDirectories() {}

    /** Returns an empty {@code target/runs/NAME}. */
    public static Path createRunDirectory(String name) throws IOException {
        Path directory = Path.of("target", "runs", name).toAbsolutePath();
        FileTrees.deleteTree(directory);
        return Files.createDirectories(directory).toRealPath();
    }
}

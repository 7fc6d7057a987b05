package org.gngtree.system.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gngtree.system.check.FileTrees;

/** Creates the directory in which a test keeps its logs and history, so that they outlast a failure. */
public final class TestDirectories {
    private TestDirectories() {}

    /** Returns a new {@code target/runs/NAME}. It names the calling test class, for {@code config/print_node_logs.py}. */
    public static Path createRunDirectory(String name) throws IOException {
        Path directory = Path.of("target", "runs", name).toAbsolutePath();
        FileTrees.deleteTree(directory);
        String testClassName = StackWalker.getInstance()
                .walk(frames -> frames.map(StackWalker.StackFrame::getClassName)
                        .filter(className -> className.endsWith("IT"))
                        .findFirst())
                .orElseThrow();
        Files.writeString(Files.createDirectories(directory).resolve("test-class.txt"), testClassName);
        return directory.toRealPath();
    }
}

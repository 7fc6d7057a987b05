package org.gngtree.system.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.local.LocalBuilder;

/** Computes the digest that a fault-free build must have. */
@FunctionalInterface
public interface DigestOracle {
    String computeDigest(DatasetRows rows, long seed, int leafSize) throws IOException;

    /** Runs the single-process build in a temporary directory, which needs space for a copy of the rows. */
    static String runLocalBuild(DatasetRows rows, long seed, int leafSize) throws IOException {
        Path directory = Files.createTempDirectory("gngtree-oracle");
        try {
            Runtime runtime = Runtime.getRuntime();
            return LocalBuilder.build(
                            rows,
                            new TreeParameters(seed, leafSize),
                            directory.resolve("index"),
                            runtime.availableProcessors(),
                            runtime.maxMemory() / 4)
                    .treeDigest();
        } finally {
            FileTrees.deleteTree(directory);
        }
    }
}

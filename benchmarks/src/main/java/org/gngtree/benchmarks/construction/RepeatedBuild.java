package org.gngtree.benchmarks.construction;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.local.LocalBuildResult;
import org.gngtree.core.local.LocalBuilder;
import org.gngtree.formats.VectorFiles;

/**
 * Builds a vector file three times on one thread and prints each {@code construction_seconds} as a JSON line. The last build runs
 * mostly compiled code, as a worker's later builds do. Arguments: the file, and a directory for the indexes.
 */
public final class RepeatedBuild {
    private static final TreeParameters PARAMETERS = new TreeParameters(1, TreeParameters.DEFAULT_LEAF_SIZE);

    private RepeatedBuild() {}

    public static void main(String[] arguments) throws IOException {
        for (String indexName : List.of("first", "second", "third")) {
            LocalBuildResult result = LocalBuilder.build(
                    VectorFiles.open(List.of(Path.of(arguments[0]))),
                    PARAMETERS,
                    Path.of(arguments[1], indexName),
                    1,
                    Runtime.getRuntime().maxMemory() / 2);
            System.out.println("{\"construction_seconds\": " + result.constructionSeconds() + "}");
        }
    }
}

package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.extension.ExtensionContext;
import tools.jackson.databind.JsonNode;

/** A cluster of one coordinator and one worker, which may read {@code root}. It stops after the last test of the JVM. */
record SharedCluster(Path root, Launcher launcher, String endpoint) implements AutoCloseable {
    /** Returns the cluster, which the first caller starts. */
    static SharedCluster getInstance(ExtensionContext context) {
        return context.getRoot()
                .getStore(ExtensionContext.Namespace.GLOBAL)
                .computeIfAbsent(SharedCluster.class, _ -> startCluster(), SharedCluster.class);
    }

    private static SharedCluster startCluster() {
        try {
            Path root = Files.createTempDirectory("shared-cluster").toRealPath();
            Launcher launcher = Launcher.create(root).withVariable("GNGTREE_IMPORT_SOURCES", root.toString());
            JsonNode status = launcher.startCluster(1, 1);
            return new SharedCluster(root, launcher, status.at("/endpoints/0").asString());
        } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException("the shared cluster did not start", exception);
        }
    }

    @Override
    public void close() throws IOException {
        try {
            launcher.runCommand("cluster", "stop", "--directory", root.resolve("cluster"))
                    .assertSuccess();
        } catch (InterruptedException exception) {
            throw new IllegalStateException("the shared cluster did not stop", exception);
        }
        PathUtils.deleteDirectory(root);
    }
}

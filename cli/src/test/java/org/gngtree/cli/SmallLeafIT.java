package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** With one row per leaf the tree is six times as large as the rows, and here larger than the heap of the process that builds it. */
class SmallLeafIT {
    @TempDir
    Path directory;

    @Test
    void clusterAndLocalBuildsStayWithinTheHeap() throws Exception {
        Launcher launcher = Launcher.create(directory).withVariable("GNGTREE_JAVA_OPTIONS", "-Xmx160m");
        launcher.runCommand("generate", "rows.fbin", "--count", 200_000).assertSuccess();
        CommandResult local = launcher.runCommand(
                "local", "build", "rows.fbin", "--output", "index", "--leaf-size", 1, "--threads", 1, "--json");
        try {
            JsonNode status = launcher.startCluster(1, 1);
            Launcher client = launcher.withVariable(
                    "GNGTREE_ENDPOINT", status.at("/endpoints/0").asString());
            client.runCommand("dataset", "import", "prints", "rows.fbin").assertSuccess();

            CommandResult build = client.runCommand("build", "submit", "prints", "--leaf-size", 1, "--wait", "--json");

            assertThat(build.parseJson().get("tree_digest").asString())
                    .isEqualTo(local.parseJson().get("tree_digest").asString());
        } finally {
            launcher.runCommand("cluster", "stop", "--directory", "cluster");
        }
    }
}

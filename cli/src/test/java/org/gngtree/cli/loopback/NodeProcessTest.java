package org.gngtree.cli.loopback;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.gngtree.api.NodeRole;
import org.gngtree.server.config.NodeConfiguration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeProcessTest {
    @TempDir
    Path directory;

    /** A shell with the arguments of a node, after an option of {@code optionLength} characters, stands in for it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5_000, 100_000})
    void recognizesItsProcessAtAnyCommandLineLength(int optionLength) throws IOException, InterruptedException {
        NodeProcess node = createNode("worker-1");
        Process process = new ProcessBuilder(
                        "/bin/sh",
                        "-c",
                        "echo; read line",
                        "x".repeat(optionLength),
                        "--data-directory",
                        node.getDataDirectory().toString())
                .start();
        try {
            assertThat(process.getInputStream().read()).isEqualTo('\n');

            assertThat(node.isRunningNode(process.toHandle())).isTrue();
            assertThat(createNode("worker-10").isRunningNode(process.toHandle()))
                    .isFalse();
        } finally {
            process.destroyForcibly().waitFor();
        }
        assertThat(node.isRunningNode(process.toHandle())).isFalse();
    }

    private NodeProcess createNode(String name) {
        return new NodeProcess(
                directory, new NodeConfiguration(name, NodeRole.WORKER, "zone", "127.0.0.1", 7400, null));
    }
}

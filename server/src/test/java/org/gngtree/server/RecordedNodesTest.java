package org.gngtree.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.gngtree.api.NodeRole;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.NodeConfiguration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens one data directory under successive configurations. A forced recovery does that without starting a node. */
class RecordedNodesTest {
    private static final String ACCEPTED = "is empty; force the recovery on a coordinator that has data";
    private static final String REFUSED = "was last used in another copy of the cluster";
    private static final int ORIGINAL_PORT = 7410;
    private static final int OTHER_PORT = 7420;

    @TempDir
    Path directory;

    /** Generation 0 stands for addresses that were edited by hand. */
    @ParameterizedTest(name = "generation {0} in the test restore, and then {1}")
    @CsvSource({"5, 9", "0, 9", "5, 0"})
    void refusesTheDirectoryOfATestRestore(long testGeneration, long laterGeneration) throws IOException {
        assertOutcome(testGeneration, testGeneration, OTHER_PORT, ACCEPTED);

        assertOutcome(laterGeneration, 0, ORIGINAL_PORT, REFUSED);

        assertOutcome(testGeneration, testGeneration, OTHER_PORT, ACCEPTED);
    }

    @Test
    void acceptsABackupWhoseNodesAreReplaced() throws IOException {
        assertOutcome(0, 0, ORIGINAL_PORT, ACCEPTED);
        assertOutcome(4, 0, ORIGINAL_PORT, ACCEPTED);
        assertOutcome(5, 6, OTHER_PORT, ACCEPTED);
    }

    @Test
    void acceptsAnOutdatedOrEditedConfiguration() throws IOException {
        assertOutcome(0, 6, OTHER_PORT, ACCEPTED);
        assertOutcome(0, 0, ORIGINAL_PORT, ACCEPTED);
        assertOutcome(0, 0, OTHER_PORT, ACCEPTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{\"format_version\": 1}", "{\"format_version\": 1, \"nodes\": [{}]}"})
    void rewritesADamagedFile(String contents) throws IOException {
        assertOutcome(5, 5, OTHER_PORT, ACCEPTED);
        Files.writeString(directory.resolve("data/nodes.json"), contents);

        assertOutcome(5, 5, OTHER_PORT, ACCEPTED);

        assertOutcome(9, 0, ORIGINAL_PORT, REFUSED);
    }

    private void assertOutcome(long localGeneration, long peerGeneration, int peerPort, String expectedMessage)
            throws IOException {
        List<NodeConfiguration> nodes = List.of(
                new NodeConfiguration(
                        "coordinator-0", NodeRole.COORDINATOR, "zone", "127.0.0.1", 7400, localGeneration),
                new NodeConfiguration("worker-0", NodeRole.WORKER, "zone", "127.0.0.1", peerPort, peerGeneration));
        new ClusterConfiguration(1, new UUID(1, 2), 300L, 300L, null, nodes).write(directory);
        assertThatThrownBy(() -> NodeServer.forceRecovery(directory, "coordinator-0", directory.resolve("data")))
                .hasMessageContaining(expectedMessage);
    }
}

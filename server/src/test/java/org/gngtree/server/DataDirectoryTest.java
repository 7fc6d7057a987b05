package org.gngtree.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.server.config.ClusterInitializer;
import org.gngtree.server.config.NodeAddress;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);

    @TempDir
    Path directory;

    @Test
    void namesAnUnreadableIdentityFile() throws IOException {
        Path file = Files.createDirectory(directory.resolve("identity.json"));

        assertThatThrownBy(() -> DataDirectory.open(directory, CLUSTER_ID, "worker-0"))
                .hasMessageContaining("cannot read " + file);
    }

    @Test
    void refusesForcedRecoveryByRootInDirectoryOfAnotherUser() throws IOException {
        Path configurationDirectory = directory.resolve("configuration");
        Path dataDirectory = directory.resolve("data");
        List<NodeAddress> addresses = List.of(NodeAddress.parse("127.0.0.1"));
        UUID clusterId = ClusterInitializer.createCluster(configurationDirectory, addresses, addresses)
                .clusterId();
        DataDirectory.open(dataDirectory, clusterId, "coordinator-0").close();
        try {
            Files.setAttribute(dataDirectory.resolve("identity.json"), "unix:uid", 54_321);
        } catch (FileSystemException exception) {
            Assumptions.abort("only root can change the owner of a file");
        }
        List<Path> expectedFiles = DurableFiles.listTree(dataDirectory);

        assertThatThrownBy(() -> NodeServer.forceRecovery(configurationDirectory, "coordinator-0", dataDirectory))
                .hasMessageContaining("run this command as that user");
        assertThat(DurableFiles.listTree(dataDirectory)).containsExactlyInAnyOrderElementsOf(expectedFiles);
    }

    @Test
    void admitsOneNodeAtATime() throws IOException {
        Path path = directory.resolve("missing/parent");
        try (DataDirectory opened = DataDirectory.open(path, CLUSTER_ID, "worker-0")) {
            assertThat(opened.getBlobDirectory()).isEmptyDirectory();
            assertThatThrownBy(() -> DataDirectory.open(path, CLUSTER_ID, "worker-0"))
                    .hasMessageContaining("in use by a running node");
        }
        DataDirectory.open(path, CLUSTER_ID, "worker-0").close();
    }

    @Test
    void refusesAnotherNodeAndAnotherCluster() throws IOException {
        DataDirectory.open(directory, CLUSTER_ID, "worker-0").close();

        assertThatThrownBy(() -> DataDirectory.open(directory, CLUSTER_ID, "worker-1"))
                .hasMessageContaining("belongs to worker-0");
        assertThatThrownBy(() -> DataDirectory.open(directory, new UUID(3, 4), "worker-0"))
                .hasMessageContaining("of cluster " + CLUSTER_ID);
    }

    @Test
    void refusesDataOfUnknownOrigin() throws IOException {
        DataDirectory.open(directory, CLUSTER_ID, "worker-0").close();
        Files.createFile(directory.resolve("blobs/1-chunk-0"));

        Files.writeString(directory.resolve("identity.json"), "");
        assertThatThrownBy(() -> DataDirectory.open(directory, CLUSTER_ID, "worker-0"))
                .hasMessageContaining("identity.json is invalid");
        Files.delete(directory.resolve("identity.json"));
        assertThatThrownBy(() -> DataDirectory.open(directory, CLUSTER_ID, "worker-0"))
                .hasMessageContaining("contains data but no identity.json");
    }
}

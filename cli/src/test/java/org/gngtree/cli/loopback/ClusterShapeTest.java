package org.gngtree.cli.loopback;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.NodeConfiguration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterShapeTest {
    @Test
    void defaultClusterCanStoreAllReplicasWithoutOneWorker(@TempDir Path directory) throws IOException {
        new ClusterShape(null, null, null, null).writeConfiguration(directory);

        assertThat(ClusterConfiguration.read(directory).getNodes(NodeRole.WORKER))
                .hasSize(Catalog.MAX_REPLICA_COUNT + 1);
    }

    @Test
    void addedWorkersContinueTheRequestedPortRange(@TempDir Path directory) throws IOException {
        int port = FreePorts.findFreeRange(12);
        new ClusterShape(1, 1, null, port).writeConfiguration(directory);
        ClusterShape extended = new ClusterShape(1, 3, null, port);

        try (ServerSocket socket = new ServerSocket(port + 10, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> extended.writeConfiguration(directory))
                    .hasMessageContaining("port %d is in use", socket.getLocalPort());
        }
        extended.writeConfiguration(directory);

        assertThat(ClusterConfiguration.read(directory).nodes())
                .extracting(NodeConfiguration::port)
                .containsExactly(port, port + 3, port + 6, port + 9);
    }
}

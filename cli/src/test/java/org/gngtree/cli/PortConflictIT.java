package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.gngtree.server.config.ClusterConfiguration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortConflictIT {
    @TempDir
    Path directory;

    @Test
    void newClusterChangesPortsIfOneIsTakenBeforeTheBind() throws Exception {
        Path clusterDirectory = directory.resolve("cluster");
        Launcher launcher = Launcher.create(directory);
        FutureTask<CommandResult> start = new FutureTask<>(() -> launcher.runCommand(
                "cluster", "start", "--directory", clusterDirectory, "--coordinators", 1, "--workers", 1));
        Thread.startVirtualThread(start);
        try (ServerSocket socket = new ServerSocket()) {
            // The pid file follows the last check of the ports, and precedes the bind by the start-up time of a JVM.
            while (!Files.exists(clusterDirectory.resolve("pids/coordinator-0.pid")) && !start.isDone()) {
                Thread.sleep(1);
            }
            int takenPort = readFirstPort(clusterDirectory);
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), takenPort));

            start.get().assertSuccess();

            assertThat(readFirstPort(clusterDirectory)).isNotEqualTo(takenPort);
        } finally {
            launcher.runCommand("cluster", "stop", "--directory", clusterDirectory);
        }
    }

    private static int readFirstPort(Path clusterDirectory) throws Exception {
        return ClusterConfiguration.read(clusterDirectory).nodes().getFirst().port();
    }
}

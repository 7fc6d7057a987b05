package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.server.config.ClusterConfiguration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortConflictIT {
    /** A JVM with these options creates a file in its working directory, and starts once that is deleted. */
    private static final String PAUSE_OPTIONS = "-XX:+UnlockDiagnosticVMOptions -XX:+PauseAtStartup";

    @TempDir
    Path directory;

    @Test
    void newClusterChangesPortsIfOneIsTakenBeforeTheBind() throws Exception {
        Path clusterDirectory = directory.resolve("cluster");
        Launcher launcher = Launcher.create(directory);
        FutureTask<CommandResult> start = new FutureTask<>(() -> launcher.withVariable(
                        "GNGTREE_JAVA_OPTIONS", PAUSE_OPTIONS)
                .runCommand("cluster", "start", "--directory", clusterDirectory, "--coordinators", 1, "--workers", 1));
        Thread.startVirtualThread(start);
        try (ServerSocket socket = new ServerSocket()) {
            // A node is started after the last check of the ports.
            while (listPauseFiles(clusterDirectory).isEmpty() && !start.isDone()) {
                resumeProcesses(directory);
            }
            int takenPort = readFirstPort(clusterDirectory);
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), takenPort));
            while (!start.isDone()) {
                resumeProcesses(clusterDirectory);
            }

            start.get().assertSuccess();

            assertThat(readFirstPort(clusterDirectory)).isNotEqualTo(takenPort);
        } finally {
            launcher.runCommand("cluster", "stop", "--directory", clusterDirectory);
        }
    }

    private static void resumeProcesses(Path workingDirectory) throws Exception {
        for (Path file : listPauseFiles(workingDirectory)) {
            Files.delete(file);
        }
        Thread.sleep(10);
    }

    private static List<Path> listPauseFiles(Path workingDirectory) throws IOException {
        return Files.isDirectory(workingDirectory)
                ? DurableFiles.listDirectory(workingDirectory).stream()
                        .filter(file -> file.getFileName().toString().startsWith("vm.paused."))
                        .toList()
                : List.of();
    }

    private static int readFirstPort(Path clusterDirectory) throws Exception {
        return ClusterConfiguration.read(clusterDirectory).nodes().getFirst().port();
    }
}

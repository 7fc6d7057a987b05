package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.cli.loopback.FreePorts;
import org.gngtree.server.config.NodeAddress;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks the causes of long collector pauses, in which a running worker answers no heartbeat poll. */
class NodeStallIT {
    @TempDir
    static Path directory;

    private static Process worker;
    private static int workerPort;

    @BeforeAll
    @Timeout(120)
    static void startWorker() throws Exception {
        int port = FreePorts.findFreeRange(2 * NodeAddress.PORT_COUNT);
        workerPort = port + NodeAddress.PORT_COUNT;
        Launcher launcher = Launcher.create(directory);
        launcher.runCommand(
                        "init",
                        "--directory",
                        "config",
                        "--coordinator",
                        "127.0.0.1:" + port,
                        "--worker",
                        "127.0.0.1:" + workerPort)
                .assertSuccess();
        Path logFile = directory.resolve("worker.log");
        ProcessBuilder builder = new ProcessBuilder(
                        launcher.script().toString(),
                        "worker",
                        "--configuration",
                        "config",
                        "--name",
                        "worker-0",
                        "--data-directory",
                        "data")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        builder.environment().put("GNGTREE_JAVA_OPTIONS", "-Xmx512m -Xlog:gc:file=gc.log");
        worker = builder.start();
        while (!Files.readString(logFile).contains("listens on")) {
            assertThat(worker.isAlive()).as(Files.readString(logFile)).isTrue();
            Thread.sleep(50);
        }
    }

    @AfterAll
    static void stopWorker() throws InterruptedException {
        worker.destroyForcibly().waitFor();
    }

    /** The classes that a worker loads for its first requests exceed the JVM's default threshold. */
    @Test
    void loadingClassesCausesNoFullCollection() throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            for (String path : List.of("/v1/node", "/v1/openapi.json")) {
                URI uri = URI.create("http://127.0.0.1:" + workerPort + path);
                client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding());
            }
        }

        assertThat(directory.resolve("gc.log")).content().contains("Using G1").doesNotContain("Pause Full");
    }

    /** In a shared group, the thread that ends a pause competes with every runnable thread of the other processes. */
    @Test
    @EnabledOnOs(OS.LINUX)
    @ExpectedToFail("K21: a node that is started directly shares the scheduling group of its parent's other processes")
    void workerHasItsOwnSchedulingGroup() throws IOException {
        assertThat(readSchedulingGroup(worker.pid()))
                .isNotEqualTo(readSchedulingGroup(ProcessHandle.current().pid()));
    }

    /** Returns the control groups and the session, which determines the autogroup of sched(7). */
    private static List<String> readSchedulingGroup(long processId) throws IOException {
        Path processDirectory = Path.of("/proc", Long.toString(processId));
        String status = Files.readString(processDirectory.resolve("stat"));
        // The session is field 6 of proc_pid_stat(5). Field 3 is the first after the parenthesized name.
        String sessionId = status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[6 - 3];
        return List.of(Files.readString(processDirectory.resolve("cgroup")), sessionId);
    }
}

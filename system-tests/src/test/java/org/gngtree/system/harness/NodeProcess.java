package org.gngtree.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.gngtree.api.NodeRole;
import org.gngtree.server.config.NodeConfiguration;

/** One node, run by {@code gngtree coordinator} or {@code gngtree worker} with the fault injection library loaded. */
public final class NodeProcess {
    /** The library kills a node when the thread that started it ends, so one permanent thread starts them all. */
    private static final ExecutorService LAUNCHER =
            Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());

    /** Without C2, hundreds of short-lived JVMs do not spend their time compiling. The vector kernels need C2. */
    private static final String JAVA_OPTIONS = "-Xmx768m -XX:ActiveProcessorCount=2 -XX:-UsePerfData"
            + " -XX:TieredStopAtLevel=1 -Dgngtree.kernels=scalar";

    private static final Duration THREAD_DUMP_TIMEOUT = Duration.ofSeconds(20);

    private final NodeConfiguration configuration;
    private final String endpoint;
    private final NodeDisk disk;
    private final FaultControl faults;
    private final ProcessBuilder builder;
    private volatile Process process;

    NodeProcess(NodeConfiguration configuration, String endpoint, Path configurationDirectory, Path directory)
            throws IOException, InterruptedException {
        this.configuration = configuration;
        this.endpoint = endpoint;
        Files.createDirectories(directory);
        disk = new NodeDisk(directory);
        faults = new FaultControl(directory.resolve("fault-control"));
        Map<String, String> environment = Map.of(
                "LD_PRELOAD",
                FaultControl.getLibrary().toString(),
                "GNGTREE_IMPORT_SOURCES",
                directory.toRealPath().getParent().toString(),
                "FAULT_CONTROL_FILE",
                faults.getFile().toString(),
                "FAULT_DATA_DIRECTORY",
                disk.getDirectory().toString(),
                "FAULT_TRACE_FILE",
                disk.getTraceFile().toString(),
                "FAULT_FIRST_PORT",
                String.valueOf(ProxyNetwork.FIRST_PORT),
                "FAULT_PORT_COUNT",
                String.valueOf(ProxyNetwork.PORT_COUNT),
                "FAULT_PORT_OFFSET",
                String.valueOf(ProxyNetwork.getPortOffset(configuration)));
        builder = new Cli(Cli.DEFAULT.program(), environment)
                .withJavaOptions(JAVA_OPTIONS)
                .createProcess(
                        configuration.role().name().toLowerCase(Locale.ROOT),
                        "--configuration",
                        configurationDirectory,
                        "--name",
                        configuration.name(),
                        "--data-directory",
                        disk.getDirectory())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("node.log").toFile()));
    }

    public NodeConfiguration getConfiguration() {
        return configuration;
    }

    public String getName() {
        return configuration.name();
    }

    public boolean isCoordinator() {
        return configuration.role() == NodeRole.COORDINATOR;
    }

    public String getEndpoint() {
        return endpoint;
    }

    public List<String> readLog() throws IOException {
        return Files.readAllLines(builder.redirectOutput().file().toPath());
    }

    public NodeDisk getDisk() {
        return disk;
    }

    public FaultControl getFaults() {
        return faults;
    }

    /** Returns whether the node was started and not killed since, although it may have exited by itself. */
    public boolean isStarted() {
        return process != null;
    }

    public boolean hasExitedByItself() {
        Process current = process;
        return current != null && !current.isAlive();
    }

    /** Starts the node unless it is running. */
    public void startProcess() throws InterruptedException, ExecutionException {
        if (process == null || !process.isAlive()) {
            process = LAUNCHER.submit(builder::start).get();
        }
    }

    /** Runs the command of the stopped node with {@code option}, under the same fault injection. */
    public Process startCommand(String option) throws InterruptedException, ExecutionException {
        builder.command().add(option);
        try {
            return LAUNCHER.submit(builder::start).get();
        } finally {
            builder.command().removeLast();
        }
    }

    /** Selects the {@code gngtree} script of the next start. */
    public void setProgram(Path program) {
        builder.command().set(0, program.toAbsolutePath().toString());
    }

    /** Sends SIGKILL to all {@code nodes} before it waits for any. */
    public static void killProcesses(List<NodeProcess> nodes) {
        List<Process> processes = new ArrayList<>();
        for (NodeProcess node : nodes) {
            if (node.process != null) {
                processes.add(node.process.destroyForcibly());
                node.process = null;
            }
        }
        try {
            for (Process killed : processes) {
                // For a process that ended long ago, onExit() waits for whichever process has its id by now.
                killed.waitFor();
            }
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for killed processes", interruption);
        }
    }

    public void killProcess() {
        killProcesses(List.of(this));
    }

    /** Returns once every thread has stopped, so that the node's files no longer change. */
    public void pauseProcess() throws Exception {
        sendSignal("STOP");
        Waiting.waitUntil(getName() + " to stop", this::haveAllThreadsStopped);
    }

    public void resumeProcess() throws IOException, InterruptedException {
        sendSignal("CONT");
    }

    /** Writes {@code threads.txt} beside the log, with the virtual threads. A stopped or paused node writes nothing. */
    public void dumpThreads() throws IOException, InterruptedException {
        Process current = process;
        if (current == null) {
            return;
        }
        Process command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                        String.valueOf(current.pid()),
                        "Thread.dump_to_file",
                        faults.getFile().resolveSibling("threads.txt").toString())
                .start();
        command.waitFor(THREAD_DUMP_TIMEOUT);
        command.destroyForcibly();
    }

    @Override
    public String toString() {
        return getName();
    }

    private boolean haveAllThreadsStopped() {
        try (Stream<Path> threads = Files.list(Path.of("/proc", String.valueOf(process.pid()), "task"))) {
            for (Path thread : threads.toList()) {
                if (!Files.readString(thread.resolve("stat")).contains(") T ")) {
                    return false;
                }
            }
            return true;
        } catch (IOException threadEnded) {
            return false;
        }
    }

    private void sendSignal(String signal) throws IOException, InterruptedException {
        assertThat(hasExitedByItself())
                .as("%s has exited: %s", getName(), process)
                .isFalse();
        String command = "kill -" + signal + " " + process.pid();
        assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor())
                .as("exit code of '%s' for %s", command, getName())
                .isZero();
    }
}

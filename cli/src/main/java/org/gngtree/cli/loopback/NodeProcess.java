package org.gngtree.cli.loopback;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.server.DataDirectory;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.config.NodeConfiguration;

/**
 * The operating-system process of one node of a loopback cluster. Its files in the cluster's directory are
 * {@code nodes/NAME/} (the data directory), {@code logs/NAME.log} and {@code pids/NAME.pid}.
 */
final class NodeProcess {
    static final String NODES_DIRECTORY_NAME = "nodes";

    /** The system property in which the launcher script passes its own path. */
    private static final String LAUNCHER_PROPERTY = "gngtree.launcher";

    private static final String JAVA_OPTIONS_VARIABLE = "GNGTREE_JAVA_OPTIONS";
    private static final String DATA_DIRECTORY_OPTION = "--data-directory";
    private static final int LOG_TAIL_BYTES = 16 << 10;

    /** Leaves the terminal's session, so that the node outlives the shell. Both programs keep the process id. */
    private static final String DETACH_SCRIPT = "command -v setsid >/dev/null && exec setsid \"$@\"; exec nohup \"$@\"";

    private final Path clusterDirectory;
    private final NodeConfiguration node;

    /** {@code clusterDirectory} must be a real path, because it identifies the process. */
    NodeProcess(Path clusterDirectory, NodeConfiguration node) {
        this.clusterDirectory = clusterDirectory;
        this.node = node;
    }

    NodeConfiguration getNode() {
        return node;
    }

    Path getDataDirectory() {
        return clusterDirectory.resolve(NODES_DIRECTORY_NAME, node.name());
    }

    Path getLogFile() {
        return clusterDirectory.resolve("logs", node.name() + ".log");
    }

    /** Returns the process that runs this node, even if the pid file is lost or outdated. */
    Optional<ProcessHandle> findProcess() {
        return findRecordedProcess()
                .or(() ->
                        ProcessHandle.allProcesses().filter(this::isRunningNode).findFirst());
    }

    /** Returns whether any process has the data directory open, under whichever path. */
    boolean isDataDirectoryInUse() {
        try {
            return DataDirectory.isInUse(getDataDirectory());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the process in the pid file if it is alive and is still this node, rather than a reuse of its id. */
    private Optional<ProcessHandle> findRecordedProcess() {
        try {
            long pid = Long.parseLong(Files.readString(getPidFile()).strip());
            return ProcessHandle.of(pid).filter(this::isRunningNode);
        } catch (NoSuchFileException | NumberFormatException exception) {
            return Optional.empty();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns whether {@code process} runs this node. A zombie has no arguments, so it does not. */
    boolean isRunningNode(ProcessHandle process) {
        return Collections.indexOfSubList(
                        readArguments(process),
                        List.of(DATA_DIRECTORY_OPTION, getDataDirectory().toString()))
                >= 0;
    }

    OptionalInt findUsedPort() {
        return PortRanges.findUsedPort(node.host(), node.port(), NodeAddress.PORT_COUNT);
    }

    /** Starts the node detached. The user's JVM options come last, so they override {@code javaOptions}. */
    Process startProcess(String javaOptions) throws IOException {
        String launcher = System.getProperty(LAUNCHER_PROPERTY);
        if (launcher == null) {
            throw new CommandFailure("starting nodes requires the gngtree script, which sets -D" + LAUNCHER_PROPERTY);
        }
        Files.createDirectories(getLogFile().getParent());
        Files.createDirectories(getPidFile().getParent());
        List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", DETACH_SCRIPT, "sh", launcher));
        command.add(node.role().name().toLowerCase(Locale.ROOT));
        command.addAll(List.of("--configuration", clusterDirectory.toString(), "--name", node.name()));
        command.addAll(List.of(DATA_DIRECTORY_OPTION, getDataDirectory().toString()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(clusterDirectory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
                .redirectErrorStream(true);
        builder.environment().merge(JAVA_OPTIONS_VARIABLE, javaOptions, (user, own) -> own + " " + user);
        Process process = builder.start();
        try {
            Files.writeString(getPidFile(), process.pid() + "\n");
        } catch (IOException exception) {
            process.destroyForcibly();
            throw exception;
        }
        return process;
    }

    /** Skips the frames of a stack trace, so that the line names its root cause. */
    String readLastLogLine() throws IOException {
        try (InputStream log = Files.newInputStream(getLogFile())) {
            log.skipNBytes(Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES));
            String tail = new String(log.readNBytes(LOG_TAIL_BYTES), StandardCharsets.UTF_8).strip();
            return tail.lines().filter(line -> !line.startsWith("\t")).reduce("", (_, line) -> line);
        }
    }

    /** On Linux, {@link ProcessHandle.Info} reads only the first page of a command line, so procfs is read instead. */
    private static List<String> readArguments(ProcessHandle process) {
        try {
            byte[] commandLine = Files.readAllBytes(Path.of("/proc", Long.toString(process.pid()), "cmdline"));
            return List.of(new String(commandLine, Charset.forName(System.getProperty("native.encoding"))).split("\0"));
        } catch (IOException exception) {
            // The process has exited, or the system has no procfs.
            return process.info().arguments().map(List::of).orElse(List.of());
        }
    }

    private Path getPidFile() {
        return clusterDirectory.resolve("pids", node.name() + ".pid");
    }
}

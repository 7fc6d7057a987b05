package org.gngtree.system.acceptance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.system.check.FileTrees;
import org.gngtree.system.harness.Cli;
import tools.jackson.databind.JsonNode;

/** A loopback cluster from {@code gngtree cluster start}. Closing it stops the nodes and deletes their data. */
final class StartedCluster implements AutoCloseable {
    private static final int LOG_TAIL_LINE_COUNT = 10;

    private final Cli launcher;
    private final Path directory;
    private final Thread shutdownHook = new Thread(this::stopNodes);
    private final List<String> endpoints = new ArrayList<>();

    StartedCluster(Cli launcher, Path runDirectory, int workerCount) throws IOException, InterruptedException {
        this.launcher = launcher;
        this.directory = runDirectory.resolve("cluster");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        try {
            launcher.runJsonCommand("cluster", "start", "--directory", directory, "--workers", workerCount)
                    .required("endpoints")
                    .forEach(endpoint -> endpoints.add(endpoint.asString()));
        } catch (AssertionError error) {
            // CI keeps only the output of the tests.
            throw new AssertionError(error.getMessage() + readLogTails(), error);
        }
    }

    List<String> getEndpoints() {
        return endpoints;
    }

    /** Returns a command that reaches this cluster. */
    Cli getCli() {
        return Cli.DEFAULT.withVariable("GNGTREE_ENDPOINT", String.join(",", endpoints));
    }

    /** Restarts the nodes that are down, and returns all nodes. */
    List<JsonNode> restartNodes() throws IOException, InterruptedException {
        return List.copyOf(launcher.runJsonCommand("cluster", "start", "--directory", directory)
                .required("nodes")
                .values());
    }

    @Override
    public void close() throws IOException {
        stopNodes();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        FileTrees.deleteTree(directory.resolve("nodes"));
    }

    private String readLogTails() throws IOException {
        StringBuilder text = new StringBuilder();
        Path logDirectory = directory.resolve("logs");
        for (Path log : Files.exists(logDirectory) ? DurableFiles.listDirectory(logDirectory) : List.<Path>of()) {
            List<String> lines = Files.readAllLines(log);
            lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size())
                    .forEach(line -> text.append("\n")
                            .append(log.getFileName())
                            .append(": ")
                            .append(line));
        }
        return text.toString();
    }

    private void stopNodes() {
        try {
            launcher.runCommand("cluster", "stop", "--directory", directory);
        } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException("cannot stop the cluster in " + directory, exception);
        }
    }
}

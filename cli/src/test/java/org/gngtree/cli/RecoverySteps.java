package org.gngtree.cli;

import java.nio.file.Path;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The manual's steps on the cluster that {@code cluster start} runs in {@code directory}. */
record RecoverySteps(Launcher launcher, Path directory) {
    Path getDataDirectory(String name) {
        return directory.resolve("nodes").resolve(name);
    }

    /** Runs the command of the stopped node {@code name} with {@code options}. */
    CommandResult runNodeCommand(String name, Object... options) {
        return CommandResult.runInProcess(Stream.concat(
                        Stream.of(
                                name.replaceFirst("-.*", ""),
                                "--json",
                                "--configuration",
                                directory,
                                "--name",
                                name,
                                "--data-directory",
                                getDataDirectory(name)),
                        Stream.of(options))
                .toArray());
    }

    /** Starts the nodes that are down, which cannot become ready before the adoption. */
    void startProcesses() throws Exception {
        launcher.runCommand("cluster", "start", "--directory", directory, "--timeout=0")
                .assertFailure("not ready");
    }

    CommandResult adoptCluster(JsonNode recovery, String... options) {
        return CommandResult.runInProcess(Stream.concat(
                        Stream.of(
                                "adopt",
                                recovery.required("cluster_id").asString(),
                                "--json",
                                "--configuration",
                                directory),
                        Stream.of(options))
                .toArray());
    }
}

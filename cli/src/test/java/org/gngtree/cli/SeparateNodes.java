package org.gngtree.cli;

import static org.gngtree.cli.Waiting.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.cli.loopback.FreePorts;
import org.gngtree.server.config.NodeAddress;
import tools.jackson.databind.JsonNode;

/** One coordinator and two workers, which a test starts one by one with data directories of its choice below {@code root}. */
final class SeparateNodes {
    private static final int NODE_COUNT = 3;

    private final Path root;
    private final List<Process> processes = new ArrayList<>();
    private final int firstPort = FreePorts.findFreeRange(NODE_COUNT * NodeAddress.PORT_COUNT);

    SeparateNodes(Path root) {
        this.root = root;
        CommandResult.runInProcess(
                        "init",
                        "--directory",
                        getConfigurationDirectory(),
                        "--coordinator",
                        getAddress(0),
                        "--worker",
                        getAddress(1),
                        "--worker",
                        getAddress(2))
                .assertSuccess();
    }

    Path getConfigurationDirectory() {
        return root.resolve("configuration");
    }

    Process startNode(String role, int index, String... directoryNames) throws IOException {
        List<Object> arguments = new ArrayList<>(
                List.of(role, "--configuration", getConfigurationDirectory(), "--name", role + "-" + index));
        for (String name : directoryNames) {
            arguments.addAll(List.of("--data-directory", root.resolve(name)));
        }
        Path log = root.resolve(role + "-" + index + "-" + processes.size() + ".log");
        processes.add(Launcher.create(root)
                .withVariable("GNGTREE_JAVA_OPTIONS", "-Xmx512m -XX:ActiveProcessorCount=2")
                .startProcess(root.resolve("nodes.out"), log, arguments.toArray()));
        return processes.getLast();
    }

    /** Waits until every node lists all nodes as alive. */
    void awaitNodes() throws Exception {
        waitUntil(
                "all nodes are alive",
                () -> IntStream.range(0, NODE_COUNT).allMatch(index -> {
                    CommandResult result = runCommandOn(index, "node", "list");
                    return result.exitStatus() == 0
                            && result.parseJson().findValues("alive").stream()
                                            .filter(JsonNode::asBoolean)
                                            .count()
                                    == NODE_COUNT;
                }));
    }

    /** Runs an API command, which must succeed, on the coordinator. */
    JsonNode runCommand(String... command) {
        return runCommandOn(0, command).parseJson();
    }

    void killNodes() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    private CommandResult runCommandOn(int nodeIndex, String... command) {
        return CommandResult.runInProcess(
                Stream.concat(Stream.of(command), Stream.of("--json", "--endpoint", "http://" + getAddress(nodeIndex)))
                        .toArray());
    }

    private String getAddress(int nodeIndex) {
        return NodeAddress.LOOPBACK_HOST + ":" + (firstPort + nodeIndex * NodeAddress.PORT_COUNT);
    }
}

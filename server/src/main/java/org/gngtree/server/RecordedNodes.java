package org.gngtree.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gngtree.server.config.NodeConfiguration;
import org.gngtree.server.config.VersionedJson;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes of the {@code cluster.json} with which a data directory was last used. They expose the directory of a test
 * restore by release 0.4.0, whose cluster id and node name equal the original's. See journal/K199-leftover-test-restore.md.
 */
record RecordedNodes(int formatVersion, List<NodeConfiguration> nodes) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordedNodes.class);
    private static final int FORMAT_VERSION = 1;
    private static final String FILE_NAME = "nodes.json";

    RecordedNodes {
        nodes = List.copyOf(nodes);
    }

    /** Records {@code nodes} in the locked {@code dataDirectory}, or throws if they do not descend from the recorded ones. */
    static void updateFile(Path dataDirectory, NodeConfiguration localNode, List<NodeConfiguration> nodes)
            throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        List<NodeConfiguration> recordedNodes = readNodes(file);
        // With an unchanged generation, cluster.json may merely be outdated, or its addresses edited by hand.
        if (recordedNodes.stream()
                .anyMatch(recorded -> recorded.name().equals(localNode.name())
                        && recorded.resolveGeneration() != localNode.resolveGeneration())) {
            checkPeers(
                    file,
                    recordedNodes,
                    nodes.stream().filter(node -> !node.equals(localNode)).toList());
        }
        if (!nodes.equals(recordedNodes)) {
            try {
                VersionedJson.writeFile(file, new RecordedNodes(FORMAT_VERSION, nodes));
            } catch (IOException error) {
                // A worker must start on a full disk.
                LOGGER.warn("Cannot write {}: {}", file, error.toString());
            }
        }
    }

    static void deleteFile(Path dataDirectory) throws IOException {
        Files.deleteIfExists(dataDirectory.resolve(FILE_NAME));
    }

    private static void checkPeers(Path file, List<NodeConfiguration> recordedNodes, List<NodeConfiguration> peers)
            throws IOException {
        Map<String, NodeConfiguration> peersByName =
                peers.stream().collect(Collectors.toMap(NodeConfiguration::name, Function.identity()));
        for (NodeConfiguration recorded : recordedNodes) {
            NodeConfiguration peer = peersByName.get(recorded.name());
            if (peer != null && !isSameOrReplacement(peer, recorded)) {
                throw new IOException(
                        ("data directory %s was last used in another copy of the cluster, such as a test restore: %s had generation %d"
                                        + " at %s there, but has generation %d at %s in cluster.json. Use an empty directory, or the current cluster.json."
                                        + " Delete %s only if the directory has never been used in such a copy")
                                .formatted(
                                        file.getParent(),
                                        peer.name(),
                                        recorded.resolveGeneration(),
                                        recorded.getHttpAddress(),
                                        peer.resolveGeneration(),
                                        peer.getHttpAddress(),
                                        file));
            }
        }
    }

    private static boolean isSameOrReplacement(NodeConfiguration node, NodeConfiguration recorded) {
        return node.resolveGeneration() == recorded.resolveGeneration()
                ? node.getHttpAddress().equals(recorded.getHttpAddress())
                : node.resolveGeneration() > recorded.resolveGeneration();
    }

    /** Returns no nodes for a new directory, one of release 0.3.0 or earlier, or a damaged file. */
    private static List<NodeConfiguration> readNodes(Path file) {
        try {
            return Files.exists(file)
                    ? VersionedJson.readFile(file, RecordedNodes.class, FORMAT_VERSION)
                            .nodes()
                    : List.of();
        } catch (IOException error) {
            LOGGER.warn("Ignoring {}: {}", file, error.toString());
            return List.of();
        }
    }
}

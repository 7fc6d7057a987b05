package org.gngtree.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.NodeRole;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ConnectionOptionsTest {
    @Test
    void spacesTheSubsetEvenlyOverAThousandEndpoints() {
        String endpoints = IntStream.range(0, 1000)
                .mapToObj(ConnectionOptionsTest::formatEndpoint)
                .collect(Collectors.joining(","));

        assertThat(selectEndpoints(List.of(), "--endpoint", endpoints, "--max-endpoints", "4"))
                .containsExactly(formatEndpoint(0), formatEndpoint(250), formatEndpoint(500), formatEndpoint(750));
    }

    @Test
    void discoversOnlyLiveWorkers() {
        List<ClusterStatus.Node> nodes = List.of(
                createNode(0, NodeRole.COORDINATOR, true),
                createNode(1, NodeRole.WORKER, false),
                createNode(2, NodeRole.WORKER, true));

        assertThat(selectEndpoints(nodes, "--endpoint", formatEndpoint(0), "--discover-workers"))
                .containsExactly(formatEndpoint(2));
    }

    private static List<String> selectEndpoints(List<ClusterStatus.Node> nodes, String... arguments) {
        ClusterApi api = FakeApi.createApi(Map.of(
                "getClusterStatus", _ -> new ClusterStatus("node-0", 3, nodes, 0, 0, 0, new UUID(1, 2), 0, List.of())));
        return CommandLine.populateCommand(new ConnectionOptions(), arguments).selectQueryEndpoints(api);
    }

    private static ClusterStatus.Node createNode(int index, NodeRole role, boolean alive) {
        return new ClusterStatus.Node(
                "node-" + index, role, "zone", formatEndpoint(index), alive, false, false, 0, 0, null, 0, 0);
    }

    private static String formatEndpoint(int index) {
        return "http://127.0.0.1:" + (10_000 + index);
    }
}

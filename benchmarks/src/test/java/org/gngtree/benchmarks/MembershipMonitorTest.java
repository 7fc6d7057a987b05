package org.gngtree.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ClusterStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.benchmarks.report.MembershipReport;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.DeserializationFeature;

class MembershipMonitorTest {
    @Test
    void countsEachOutageOnceAndIgnoresPendingHeartbeats() {
        List<ClusterStatus> statuses = List.of(
                createStatus("a", false, false),
                createStatus("a", false, false),
                createStatus("a", true, false),
                createStatus("b", false, true),
                createStatus("b", true, false),
                createStatus("b", false, false));
        Iterator<ClusterStatus> replies = statuses.iterator();
        ClusterApi api = FakeApi.createApi(Map.of("getClusterStatus", _ -> {
            if (!replies.hasNext()) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "no leader");
            }
            return replies.next();
        }));

        try (MembershipMonitor monitor = new MembershipMonitor(api, createStatus("a", true, false))) {
            for (int poll = 0; poll <= statuses.size(); poll++) {
                monitor.pollStatus();
            }
            assertThat(monitor.createReport()).isEqualTo(new MembershipReport(2, 1, 1));
        }
    }

    private static ClusterStatus createStatus(String leader, boolean isAlive, boolean isPending) {
        String json = """
                {"leader": "%s", "nodes": [{"name": "worker-0", "role": "worker", "alive": %b, "heartbeat_pending": %b}]}""";
        return ApiJson.MAPPER
                .readerFor(ClusterStatus.class)
                .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .readValue(json.formatted(leader, isAlive, isPending));
    }
}

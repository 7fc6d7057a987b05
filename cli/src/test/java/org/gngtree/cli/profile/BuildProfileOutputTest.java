package org.gngtree.cli.profile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildProfile;
import org.gngtree.api.BuildProfile.Span;
import org.gngtree.api.BuildProfile.Usage;
import org.gngtree.api.NodeRole;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Checks both outputs on a profile with overlapping spans, and with a phase that a second leader repeated. */
class BuildProfileOutputTest {
    private static final BuildProfile PROFILE = new BuildProfile(
            7,
            List.of(
                    new Span("scan", 0, 1),
                    new Span("shards", 1, 2),
                    new Span("shards", 3, 2),
                    new Span("commit", 5, 0)),
            List.of(
                    new BuildProfile.Node(
                            "coordinator-0", NodeRole.COORDINATOR, Map.of("scan", new Usage(9, 0, 9, 9)), List.of()),
                    new BuildProfile.Node(
                            "worker-0",
                            NodeRole.WORKER,
                            Map.of("scan", new Usage(1, 0.25, 0, 0), "shards", new Usage(2, 2, 8_000_000, 0)),
                            List.of(new Span("Build", 2, 2), new Span("Pull", 1, 2), new Span("Write", 3, 1))),
                    new BuildProfile.Node(
                            "worker-1", NodeRole.WORKER, Map.of("shards", new Usage(4, 0, 1, 5)), List.of())),
            List.of("worker-1"));

    @Test
    void summarizesEachPhaseOverTheWorkers() {
        ProfileReport report = ProfileReport.create(PROFILE);

        assertThat(report.phases())
                .containsExactly(
                        new ProfileReport.PhaseRow("scan", 1, 1, 1, 0.25, 0, "worker-0"),
                        new ProfileReport.PhaseRow("shards", 4, 3, 4, 1, 8_000_001, "worker-1"),
                        new ProfileReport.PhaseRow("commit", 0, 0, 0, 0, 0, null));
        assertThat(report.workers()).hasSize(3);
        assertThat(report.incompleteWorkers()).containsExactly("worker-1");
    }

    @Test
    void createsOneProcessPerNodeAndSeparatesOverlappingSpans() {
        assertThat(listEvents("M").filter(event -> event.get("name").asString().equals("process_name")))
                .extracting(event -> event.at("/args/name").asString())
                .containsExactly("build 7", "coordinator-0", "worker-0", "worker-1");
        assertThat(listEvents("X").filter(event -> event.get("pid").asInt() == 3))
                .extracting(
                        event -> event.get("name").asString(),
                        event -> event.get("tid").asInt(),
                        event -> event.get("ts").asInt(),
                        event -> event.get("dur").asInt())
                .containsExactly(
                        tuple("Pull", 300_000, 1_000_000, 2_000_000),
                        tuple("Build", 300_001, 2_000_000, 2_000_000),
                        tuple("Write", 300_000, 3_000_000, 1_000_000));
    }

    @Test
    void reportsUsageAsRatesThatEndAtZero() {
        assertThat(listEvents("C")
                        .filter(event -> event.get("pid").asInt() == 3
                                && event.get("name").asString().equals("sent")))
                .extracting(event -> event.get("args").get("MB/s").asDouble())
                .containsExactly(0.0, 2.0, 2.0, 0.0);
    }

    private static Stream<JsonNode> listEvents(String type) {
        JsonNode trace = ApiJson.MAPPER.valueToTree(ChromeTrace.convertProfile(PROFILE));
        return trace.get("traceEvents")
                .valueStream()
                .filter(event -> event.get("ph").asString().equals(type));
    }
}

package org.gngtree.cluster.speed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SlowNodeDetectorTest {
    private final SlowNodeDetector detector = new SlowNodeDetector();

    @Test
    void marksANodeAfterThreeRecentReportsAndClearsItLater() {
        assertThat(addReportsAt(0, "a")).isEmpty();
        assertThat(addReportsAt(40, "a")).isEmpty();
        assertThat(addReportsAt(41, "a")).isEmpty();
        assertThat(addReportsAt(42, "a")).containsExactly("a");
        assertThat(addReportsAt(160)).containsExactly("a");
        assertThat(addReportsAt(163)).isEmpty();
    }

    @Test
    void marksAtMostOneInTwelveNodes() {
        addReportsAt(0, "a", "b", "c");
        addReportsAt(1, "a", "b", "c");

        assertThat(addReportsAt(2, "a", "b", "c")).hasSize(2);
    }

    @Test
    void overdueCallsMarkANodeOfASmallClusterOnlyThroughAProbe() {
        SpeedReport report = new SpeedReport("sender", false, Set.of("a"), Set.of(), Set.of(), null);
        assertThat(detector.addReport(report, 0, 5)).isEmpty();
        assertThat(detector.selectProbeTarget(0)).contains("a");

        detector.recordProbe("a", true, 0);
        detector.recordProbe("b", true, 0);
        assertThat(detector.addReport(report, 0, 5)).containsExactly("a");

        detector.recordProbe("a", false, 0);
        assertThat(detector.addReport(report, 0, 5)).containsExactly("b");
    }

    private Set<String> addReportsAt(int seconds, String... stragglers) {
        return detector.addReport(
                new SpeedReport("sender", false, Set.of(), Set.of(stragglers), Set.of(), null),
                Duration.ofSeconds(seconds).toNanos(),
                24);
    }
}

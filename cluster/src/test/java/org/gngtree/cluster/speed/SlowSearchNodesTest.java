package org.gngtree.cluster.speed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SlowSearchNodesTest {
    private final SlowSearchNodes nodes = new SlowSearchNodes();

    @Test
    void nodeLosesItsSearchesFromALateOneUntilTheEndOfItsMark() {
        assertThat(addReport(0, Set.of("a"), Set.of())).isEmpty();
        assertThat(addReport(20, Set.of(), Set.of("a"))).isEmpty();
        assertThat(addReport(21, Set.of("a"), Set.of("a"))).containsExactly("a");
        assertThat(addReport(100, Set.of(), Set.of("a"))).containsExactly("a");
        assertThat(addReport(101, Set.of(), Set.of())).isEmpty();
    }

    @Test
    void atMostOneInFiftyNodesLosesItsSearches() {
        Set<String> names = Set.of("a", "b", "c", "d");

        assertThat(addReport(0, names, names)).hasSize(2);
    }

    private Set<String> addReport(int seconds, Set<String> lateSearchNodes, Set<String> slowNodes) {
        return nodes.addReport(
                new SpeedReport("sender", false, Set.of(), Set.of(), lateSearchNodes),
                slowNodes,
                Duration.ofSeconds(seconds).toNanos(),
                100);
    }
}

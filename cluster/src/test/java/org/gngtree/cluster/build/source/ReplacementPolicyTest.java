package org.gngtree.cluster.build.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A scan takes 20 s, as with 10 million rows per core. */
class ReplacementPolicyTest {
    private static final Set<String> HOLDERS =
            IntStream.range(0, 100).mapToObj(index -> "worker-" + index).collect(Collectors.toSet());

    private final ReplacementPolicy policy = new ReplacementPolicy(Duration.ofSeconds(20));
    private final Set<String> slowHolders = new HashSet<>();

    @Test
    void stragglersAreReplacedOnceTwoCallersHaveWaitedLongerThanAScan() {
        assertThat(reportWaits(27, 5, 2, false)).isEmpty();
        assertThat(reportWaits(29, 5, 2, false)).hasSize(5);
    }

    @Test
    void singleCallerWaitsTwiceAsLong() {
        assertThat(reportWaits(55, 1, 1, true)).isEmpty();
        assertThat(reportWaits(57, 1, 1, true)).containsExactly("worker-0");
    }

    @Test
    void slowMarkShortensTheWaitToTheDurationOfAScan() {
        slowHolders.add("worker-0");

        assertThat(reportWaits(19, 2, 1, false)).isEmpty();
        assertThat(reportWaits(21, 2, 1, false)).containsExactly("worker-0");
    }

    @Test
    void delayOfManyHoldersReplacesNoneAndLengthensTheWaitForTheLast() {
        assertThat(reportWaits(40, 50, 2, false)).isEmpty();
        assertThat(reportWaits(159, 1, 2, false)).isEmpty();
        assertThat(reportWaits(161, 1, 2, false)).containsExactly("worker-0");
    }

    @Test
    void unreachableZoneIsReplacedAtOnce() {
        assertThat(reportWaits(49, 33, 2, true)).isEmpty();
        assertThat(reportWaits(51, 33, 2, true)).hasSize(33);
    }

    @Test
    void delayDuringAScanDoesNotCount() {
        policy.recordReplacement(toNanos(10));

        assertThat(reportWaits(57, 1, 2, false)).isEmpty();
        assertThat(reportWaits(59, 1, 2, false)).containsExactly("worker-0");
    }

    @Test
    void waitThatIsNoLongerReportedHasEnded() {
        reportWaits(25, 1, 2, false);
        slowHolders.add("worker-0");

        assertThat(policy.selectHolders(HOLDERS, slowHolders::contains, toNanos(40)))
                .isEmpty();
    }

    /** Reports calls to the first {@code holderCount} holders that started at second 0, and returns the selected holders. */
    private Set<String> reportWaits(int seconds, int holderCount, int callerCount, boolean hasFailed) {
        List<HolderReport.Wait> waits = IntStream.range(0, holderCount)
                .mapToObj(index -> new HolderReport.Wait("worker-" + index, toNanos(seconds), hasFailed))
                .toList();
        for (int caller = 0; caller < callerCount; caller++) {
            policy.addWaits("caller-" + caller, waits, toNanos(seconds));
        }
        return policy.selectHolders(HOLDERS, slowHolders::contains, toNanos(seconds));
    }

    private static long toNanos(int seconds) {
        return Duration.ofSeconds(seconds).toNanos();
    }
}

package org.gngtree.cluster.build.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scan takes 20 s, as with 10 million rows per core. */
class ReplacementPolicyTest {
    private static final Set<String> HOLDERS =
            IntStream.range(0, 100).mapToObj(index -> "worker-" + index).collect(Collectors.toSet());

    private final ReplacementPolicy policy = new ReplacementPolicy(Duration.ofSeconds(20));
    private final Set<String> slowHolders = new HashSet<>();
    private boolean isOverloaded;

    @Test
    void stragglersAreReplacedOnceTwoCallersHaveWaitedLongerThanAScan() {
        assertThat(reportWaits(27, 5, 2, false)).isEmpty();
        assertThat(reportWaits(29, 5, 2, false)).hasSize(5);
    }

    /** K1093. */
    @Test
    void overloadTriplesTheToleranceForASilentHolder() {
        isOverloaded = true;

        assertThat(reportWaits(43, 1, 2, false)).isEmpty();
        assertThat(reportWaits(45, 1, 2, false)).containsExactly("worker-0");
    }

    @Test
    void overloadDoesNotExcuseFailedCalls() {
        isOverloaded = true;

        assertThat(reportWaits(29, 1, 2, true)).containsExactly("worker-0");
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
    void measuredScanReplacesAShorterEstimate() {
        policy.recordScan(Duration.ofSeconds(400), 0);

        assertThat(reportWaits(407, 1, 2, false)).isEmpty();
        assertThat(reportWaits(409, 1, 2, false)).containsExactly("worker-0");
    }

    /** The other holders have read their 80 slices in {@code passSeconds}. */
    @ParameterizedTest
    @CsvSource({"6, 2, false", "6, 3, true", "8, 2.4, false", "8, 2.6, true", "3, 3, false", "3, 4, true"})
    void passReplacesAHolderThatIsFarSlowerAndEightSecondsLate(int passSeconds, double slowdown, boolean isReplaced) {
        Map<String, HolderProgress> progress = createFinishedPass(HOLDERS.size(), passSeconds);
        long passNanos = toNanos(passSeconds);
        progress.put(
                "worker-0", new HolderProgress(passNanos, (int) (80 / slowdown), 80, (long) (slowdown * passNanos)));

        assertThat(policy.recordPassProgress(progress, HOLDERS.size(), Duration.ofSeconds(6)))
                .isEqualTo(isReplaced);
        assertThat(policy.listBackloggedHolders(HOLDERS)).isEqualTo(isReplaced ? Set.of("worker-0") : Set.of());
    }

    @Test
    void passKeepsAHolderWhoseSlicesAreSlowerThanItsProgress() {
        Map<String, HolderProgress> progress = createFinishedPass(HOLDERS.size(), 12);
        progress.put("worker-0", new HolderProgress(toNanos(16), 56, 80, toNanos(36)));

        assertThat(policy.recordPassProgress(progress, HOLDERS.size(), Duration.ofSeconds(16)))
                .isFalse();
    }

    @Test
    void holderWithTooFewSlicesForAMeasurementJoinsAScanButStartsNone() {
        Map<String, HolderProgress> progress = createFinishedPass(HOLDERS.size(), 6);
        progress.put("worker-0", new HolderProgress(toNanos(6), 3, 80, 0));
        assertThat(policy.recordPassProgress(progress, HOLDERS.size(), Duration.ofSeconds(6)))
                .isFalse();

        progress.put("worker-1", new HolderProgress(toNanos(6), 20, 80, toNanos(24)));
        policy.recordPassProgress(progress, HOLDERS.size(), Duration.ofSeconds(6));

        assertThat(policy.listBackloggedHolders(HOLDERS)).containsExactly("worker-0", "worker-1");
    }

    /** The others would have to serve the rows of each replaced holder. */
    @Test
    void scanKeepsAHolderWhosePassEndsDuringIt() {
        Map<String, HolderProgress> progress = createFinishedPass(HOLDERS.size(), 12);
        progress.put("worker-0", new HolderProgress(toNanos(12), 30, 80, toNanos(32)));
        progress.put("worker-1", new HolderProgress(toNanos(12), 44, 80, toNanos(22)));

        policy.recordPassProgress(progress, HOLDERS.size(), Duration.ofSeconds(12));

        assertThat(policy.listBackloggedHolders(HOLDERS)).containsExactly("worker-0");
    }

    @Test
    void passReplacesNoHolderUntilHalfHaveFinished() {
        Map<String, HolderProgress> progress = createFinishedPass(49, 6);
        progress.put("worker-99", new HolderProgress(toNanos(60), 8, 80, toNanos(600)));

        assertThat(policy.recordPassProgress(progress, HOLDERS.size(), Duration.ofSeconds(6)))
                .isFalse();
    }

    @Test
    void delayDuringAScanDoesNotCount() {
        policy.recordScan(Duration.ofSeconds(20), toNanos(30));

        assertThat(reportWaits(57, 1, 2, false)).isEmpty();
        assertThat(reportWaits(59, 1, 2, false)).containsExactly("worker-0");
    }

    @Test
    void waitThatIsNoLongerReportedHasEnded() {
        reportWaits(25, 1, 2, false);
        slowHolders.add("worker-0");

        assertThat(policy.listLateHolders(HOLDERS, slowHolders::contains, isOverloaded, toNanos(40)))
                .isEmpty();
    }

    @Test
    void onePauseOfBothSlotsDoesNotLowerTheSpeed() {
        assertThat(HolderProgress.estimateReadNanos(List.of(3000L, 3000L, 100L), 80, 2))
                .isZero();
        assertThat(HolderProgress.estimateReadNanos(List.of(3000L, 3000L, 100L, 100L), 80, 2))
                .isEqualTo(4000);
    }

    private static Map<String, HolderProgress> createFinishedPass(int holderCount, int seconds) {
        Map<String, HolderProgress> progress = new HashMap<>();
        IntStream.range(0, holderCount)
                .forEach(index -> progress.put(
                        "worker-" + index, new HolderProgress(toNanos(seconds), 80, 80, toNanos(seconds))));
        return progress;
    }

    /** Reports calls to the first {@code holderCount} holders that started at second 0, and returns the selected holders. */
    private Set<String> reportWaits(int seconds, int holderCount, int callerCount, boolean hasFailed) {
        List<HolderReport.Wait> waits = IntStream.range(0, holderCount)
                .mapToObj(index -> new HolderReport.Wait("worker-" + index, toNanos(seconds), hasFailed))
                .toList();
        for (int caller = 0; caller < callerCount; caller++) {
            policy.addWaits("caller-" + caller, waits, toNanos(seconds));
        }
        return policy.listLateHolders(HOLDERS, slowHolders::contains, isOverloaded, toNanos(seconds));
    }

    private static long toNanos(int seconds) {
        return Duration.ofSeconds(seconds).toNanos();
    }
}

package org.gngtree.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Divides a simulated core in milliseconds. Searches have strict priority over the build whenever the reservation lets them start. */
class BackgroundReservationTest {
    private static final long MILLISECOND = Duration.ofMillis(1).toNanos();
    private static final int TOTAL_MILLIS = 300_000;

    private final AtomicLong nanoTime = new AtomicLong();
    private final Map<SearchClass, Long> unsampledClassNanos = new EnumMap<>(SearchClass.class);
    private final Map<SearchClass, Integer> searchMillis = new EnumMap<>(SearchClass.class);
    private final BackgroundReservation reservation = createReservation(1);
    private long unsampledQueryNanos;
    private long unsampledBuildNanos;
    private long unsampledCompilerNanos;
    private volatile int runnableCount = 2;
    private int buildMillis;
    private int queryMillis;
    private int sampleCount;

    /** The messages of each millisecond of searching, and the time that the host withholds for each millisecond of either side. */
    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "0, 1", "1, 1"})
    void floodOfSearchesLeavesTheBuildAThirdOfTheAvailableTime(int messageMillis, int withheldMillis) {
        while (nanoTime.get() < TOTAL_MILLIS * MILLISECOND) {
            if (trySearch(SearchClass.CHEAP)) {
                runQueryThread(messageMillis);
                nanoTime.addAndGet(messageMillis * withheldMillis * MILLISECOND);
            } else {
                runBuild();
            }
            nanoTime.addAndGet(withheldMillis * MILLISECOND);
        }

        assertThat((double) buildMillis / (buildMillis + queryMillis)).isBetween(0.3, 0.36);
    }

    /** A substitute for a stopped worker can need four fifths of its core, while its compiler always has work after a restart. */
    @Test
    void compilerDelaysNoSearchBelowFourFifthsOfTheCore() {
        for (int millis = 0; millis < TOTAL_MILLIS; millis++) {
            if (millis % 5 == 0) {
                runCompiler();
            } else {
                assertThat(trySearch(SearchClass.CHEAP)).isTrue();
            }
        }
    }

    @Test
    void floodOfSearchesLeavesTheCompilerASixthOfTheCore() {
        for (int millis = 0; millis < TOTAL_MILLIS; millis++) {
            if (!trySearch(SearchClass.CHEAP)) {
                runCompiler();
            }
        }

        assertThat(1 - (double) queryMillis / TOTAL_MILLIS).isBetween(0.15, 0.18);
    }

    @Test
    void floodOfBatchesDelaysNoCheapSearch() {
        for (int millis = 0; millis < TOTAL_MILLIS; millis++) {
            if (millis % 6 == 0) {
                assertThat(trySearch(SearchClass.CHEAP)).isTrue();
            } else if (!trySearch(SearchClass.BATCH)) {
                runBuild();
            }
        }

        assertThat(buildMillis).isGreaterThan(TOTAL_MILLIS * 3 / 10);
        assertThat(searchMillis.get(SearchClass.BATCH)).isGreaterThan(TOTAL_MILLIS * 4 / 10);
    }

    @Test
    void ordinaryLoadWithBurstsNeverWaitsAndIsRarelySampled() {
        IntPredicate hasSearch = millis -> millis % 3 == 0 || millis % 10_000 < 1000;
        for (int millis = 0; millis < TOTAL_MILLIS; millis++) {
            if (hasSearch.test(millis)) {
                assertThat(trySearch(SearchClass.EXPENSIVE)).isTrue();
            } else {
                runBuild();
            }
        }

        assertThat(sampleCount).isLessThan(TOTAL_MILLIS / 1000);
    }

    @Test
    void searchesNeverWaitWhileNoBackgroundThreadIsRunnable() {
        runnableCount = 0;
        for (int millis = 0; millis < TOTAL_MILLIS; millis++) {
            assertThat(trySearch(SearchClass.CHEAP)).isTrue();
        }
    }

    @Test
    void searchesKeepAMinimumShareWhileOtherProcessesStarveTheBuild() {
        for (int millis = 0; millis < TOTAL_MILLIS; millis++) {
            if (!trySearch(SearchClass.CHEAP)) {
                nanoTime.addAndGet(MILLISECOND);
            }
        }

        assertThat((double) queryMillis / TOTAL_MILLIS).isBetween(0.19, 0.3);
    }

    @Test
    void searchesUseTheCoresThatTheBackgroundThreadsLeave() {
        BackgroundReservation threeCores = createReservation(3);
        addDebt(3);

        assertThat(threeCores.canStartSlice(SearchClass.CHEAP)).isTrue();
        assertThat(threeCores.runSlice(SearchClass.CHEAP, () -> threeCores.canStartSlice(SearchClass.CHEAP)))
                .isFalse();
    }

    @Test
    @Timeout(120)
    void waitingSliceStartsBeforeTheNextSampleOnceTheBuildIsNoLongerRunnable() throws InterruptedException {
        addDebt(1);
        CountDownLatch start = new CountDownLatch(1);
        CompletableFuture<Integer> runnableCountAtStart = new CompletableFuture<>();
        Thread search = Thread.ofPlatform().start(() -> {
            start.countDown();
            runnableCountAtStart.complete(reservation.runSlice(SearchClass.CHEAP, () -> runnableCount));
        });
        start.await();
        while (search.isAlive() && search.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }

        runnableCount = 0;

        assertThat(runnableCountAtStart.join()).isZero();
    }

    /** The times are simulated. A build that other processes starve earns the queries only their minimum share. */
    @ParameterizedTest
    @CsvSource({"true, 80", "false, 500"})
    void hourOfSearchingLeavesNoLastingDebt(boolean buildRuns, int maxWaitMillis) {
        searchForAnHour();
        assertThat(reservation.canStartSlice(SearchClass.CHEAP)).isFalse();

        for (int millis = 0; millis < maxWaitMillis && !reservation.canStartSlice(SearchClass.CHEAP); millis++) {
            if (buildRuns) {
                runBuild();
            } else {
                nanoTime.addAndGet(MILLISECOND);
            }
        }

        assertThat(reservation.canStartSlice(SearchClass.CHEAP)).isTrue();
    }

    @Test
    void useOfAnIdleCoreLeavesNoDebt() {
        runnableCount = 0;
        searchForAnHour();
        assertThat(reservation.canStartSlice(SearchClass.CHEAP)).isTrue();

        runnableCount = 2;

        for (int millis = 0; millis < 1000; millis++) {
            assertThat(trySearch(SearchClass.CHEAP)).isTrue();
        }
    }

    private void searchForAnHour() {
        int millis = Math.toIntExact(Duration.ofHours(1).toMillis());
        unsampledClassNanos.put(SearchClass.CHEAP, millis * MILLISECOND);
        runQueryThread(millis);
    }

    private void addDebt(int coreCount) {
        long nanos = 2 * BackgroundReservation.MAX_CREDIT.toNanos();
        nanoTime.addAndGet(nanos);
        unsampledQueryNanos = coreCount * nanos;
        unsampledClassNanos.put(SearchClass.CHEAP, coreCount * nanos);
    }

    private BackgroundReservation createReservation(int coreCount) {
        return new BackgroundReservation(
                coreCount,
                nanoTime::get,
                () -> {
                    BackgroundReservation.Usage usage = new BackgroundReservation.Usage(
                            new BackgroundThreads.Usage(unsampledBuildNanos, unsampledCompilerNanos, runnableCount),
                            new QueryThreads.Usage(unsampledQueryNanos, Map.copyOf(unsampledClassNanos)));
                    sampleCount++;
                    unsampledBuildNanos = 0;
                    unsampledCompilerNanos = 0;
                    unsampledQueryNanos = 0;
                    unsampledClassNanos.clear();
                    return usage;
                },
                () -> runnableCount > 0);
    }

    private boolean trySearch(SearchClass searchClass) {
        if (!reservation.canStartSlice(searchClass)) {
            return false;
        }
        unsampledClassNanos.merge(searchClass, MILLISECOND, Long::sum);
        searchMillis.merge(searchClass, 1, Integer::sum);
        runQueryThread(1);
        return true;
    }

    private void runQueryThread(int millis) {
        nanoTime.addAndGet(millis * MILLISECOND);
        unsampledQueryNanos += millis * MILLISECOND;
        queryMillis += millis;
    }

    private void runCompiler() {
        nanoTime.addAndGet(MILLISECOND);
        unsampledCompilerNanos += MILLISECOND;
    }

    private void runBuild() {
        nanoTime.addAndGet(MILLISECOND);
        unsampledBuildNanos += MILLISECOND;
        buildMillis++;
    }
}

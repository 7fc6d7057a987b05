package org.gngtree.cluster.speed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cluster has 30 workers, and a period lasts a second. */
class SearchSheddingTest {
    private static final Set<String> WORKERS = createNames(30);
    private static final String WORKER = "worker-0";

    private final SearchShedding shedding = new SearchShedding(0);
    private Set<String> slowNodes = Set.of();
    private int downWorkerCount;
    private int seconds;

    @Test
    void lateWorkerShedsQuartersUntilItIsInTimeAndTakesThemBackSlowly() {
        assertThat(runPeriods(5, Set.of(WORKER))).isEqualTo(Map.of(WORKER, 2));
        assertThat(runPeriods(29, Set.of())).isEqualTo(Map.of(WORKER, 2));
        assertThat(runPeriods(1, Set.of())).isEqualTo(Map.of(WORKER, 1));
        assertThat(runPeriods(5, Set.of())).isEqualTo(Map.of(WORKER, 1));
        assertThat(runPeriods(1, Set.of())).isEmpty();
        assertThat(runPeriods(100, Set.of(WORKER))).isEqualTo(Map.of(WORKER, 4));
    }

    @Test
    void workerThatIsLateAgainAfterAReturnKeepsItsOtherQuartersShed() {
        runPeriods(10, Set.of(WORKER));
        assertThat(runPeriods(30, Set.of())).isEqualTo(Map.of(WORKER, 3));

        assertThat(runPeriods(4, Set.of(WORKER))).isEqualTo(Map.of(WORKER, 4));
        assertThat(runPeriods(29, Set.of())).isEqualTo(Map.of(WORKER, 4));
    }

    @Test
    void repeatedPausesMoveNoSearch() {
        for (int pause = 0; pause < 20; pause++) {
            assertThat(runPeriods(3, Set.of(WORKER))).isEmpty();
            runPeriods(3, Set.of());
        }
    }

    @Test
    void periodWithoutAReportDoesNotRestartTheCount() {
        runPeriods(3, Set.of(WORKER));
        runPeriods(1, Set.of());

        assertThat(runPeriods(2, Set.of(WORKER))).isEqualTo(Map.of(WORKER, 1));
    }

    @Test
    void generalOverloadMovesNoSearch() {
        assertThat(runPeriods(100, createNames(15))).isEmpty();
    }

    @Test
    void atMostATenthOfTheWorkersShed() {
        assertThat(runPeriods(4, createNames(8))).hasSize(3);
        Map<String, Integer> counts = runPeriods(100, createNames(8));

        assertThat(counts).hasSize(3);
        assertThat(runPeriods(100, createNames(8))).isEqualTo(counts);
    }

    @Test
    void downWorkersUseUpTheLimitExceptForAWorkerThatCountsAsSlow() {
        downWorkerCount = 3;
        assertThat(runPeriods(100, createNames(2))).isEmpty();

        slowNodes = Set.of(WORKER);
        assertThat(runPeriods(100, createNames(2))).isEqualTo(Map.of(WORKER, 4));
    }

    @Test
    void quartersReturnOnceAbsentWorkersUseUpTheLimit() {
        assertThat(runPeriods(10, Set.of(WORKER))).isEqualTo(Map.of(WORKER, 4));

        downWorkerCount = 2;
        assertThat(runPeriods(10, Set.of(WORKER))).isEqualTo(Map.of(WORKER, 4));

        downWorkerCount = 3;
        assertThat(runPeriods(4, Set.of(WORKER))).isEmpty();
    }

    @Test
    void slowWorkerShedsAllFromALateSearchUntilTheEndOfItsMark() {
        slowNodes = Set.of(WORKER);
        assertThat(runPeriods(20, Set.of())).isEmpty();
        assertThat(runPeriods(1, Set.of(WORKER))).isEqualTo(Map.of(WORKER, 4));
        assertThat(runPeriods(200, Set.of())).isEqualTo(Map.of(WORKER, 4));

        slowNodes = Set.of();
        assertThat(runPeriods(120, Set.of())).isEmpty();
    }

    private Map<String, Integer> runPeriods(int periodCount, Set<String> lateWorkers) {
        for (int period = 0; period < periodCount; period++) {
            shedding.addReport(lateWorkers);
            shedding.endPeriod(
                    WORKERS,
                    downWorkerCount,
                    slowNodes,
                    Duration.ofSeconds(++seconds).toNanos());
        }
        return shedding.getShedQuarterCounts();
    }

    private static Set<String> createNames(int count) {
        return IntStream.range(0, count).mapToObj(index -> "worker-" + index).collect(Collectors.toSet());
    }
}

package org.gngtree.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks the distribution of 1,000 s of the standard load. A probe's coordinates are its index and its deviation. */
class ArrivalScheduleTest {
    private static final int SECONDS = 1000;
    private static List<Arrival> allArrivals;
    private static List<Arrival> poissonArrivals;

    @BeforeAll
    static void drawArrivals() {
        allArrivals = takeArrivals(createSchedule(50, 40, 1, SECONDS), SECONDS);
        poissonArrivals = selectArrivals(allArrivals, query -> query.kind() != ProbeKind.BURST);
    }

    @Test
    void sendsEachBurstInOneRequest() {
        List<List<Arrival>> requests = Stream.generate(createSchedule(50, 40, 1, 20)::takeRequest)
                .takeWhile(request -> request.getFirst().intendedNanos() < 20e9)
                .toList();
        assertThat(requests)
                .filteredOn(request -> request.size() > 1)
                .hasSize(2)
                .allSatisfy(request -> assertThat(request)
                        .hasSize(40)
                        .allMatch(arrival -> arrival.query().kind() == ProbeKind.BURST));
    }

    @Test
    void arrivalsArePoissonAndSpreadOverAllClients() {
        assertThat(allArrivals).isSortedAccordingTo(Comparator.comparingLong(Arrival::intendedNanos));
        assertThat(poissonArrivals.size()).isCloseTo(50 * SECONDS, within(1000));
        // The share of exponential gaps that exceed their mean is 1/e.
        double longGapCount = IntStream.range(1, poissonArrivals.size())
                .filter(index -> poissonArrivals.get(index).intendedNanos()
                                - poissonArrivals.get(index - 1).intendedNanos()
                        > 20e6)
                .count();
        assertThat(longGapCount / poissonArrivals.size()).isCloseTo(1 / Math.E, within(0.01));
        assertThat(countBy(poissonArrivals, Arrival::clientIndex).values())
                .hasSize(60)
                .allSatisfy(count -> assertThat(count).isCloseTo(50L * SECONDS / 60, within(130L)));
    }

    @Test
    void typesAndProbeKindsHaveTheirShares() {
        assertShare(poissonArrivals, query -> query.type() == QueryType.KNN, 0.8);
        assertShare(poissonArrivals, query -> query.type() == QueryType.RADIUS, 0.1);
        assertShare(poissonArrivals, query -> query.type() == QueryType.CUBE, 0.08);
        assertShare(poissonArrivals, query -> query.type() == QueryType.PARTIAL_BOX, 0.02);
        for (QueryType type : QueryType.values()) {
            List<Arrival> arrivals = selectArrivals(poissonArrivals, query -> query.type() == type);
            assertShare(arrivals, query -> query.kind() == ProbeKind.REPEATED, 0.3);
            assertShare(arrivals, query -> query.kind() == ProbeKind.DISTANT, 0.1);
        }
    }

    @Test
    void knnQueriesHaveKAndTheDeviationOfTheirKind() {
        assertThat(selectArrivals(allArrivals, query -> query.type() == QueryType.KNN))
                .extracting(Arrival::query)
                .allMatch(query -> query.request().k() == 100)
                .allMatch(query -> query.request().vector()[2] == (query.kind() == ProbeKind.DISTANT ? 2 : 1));
    }

    @Test
    void repeatedProbesFollowZipfAndOtherProbesAreUnique() {
        List<Arrival> knn = selectArrivals(allArrivals, query -> query.type() == QueryType.KNN);
        List<Arrival> repeated = selectArrivals(knn, query -> query.kind() == ProbeKind.REPEATED);
        double harmonicNumber =
                IntStream.rangeClosed(1, 1000).mapToDouble(rank -> 1.0 / rank).sum();
        assertThat(countBy(repeated, ArrivalScheduleTest::formatProbe).size()).isBetween(900, 1000);
        assertShare(repeated, query -> query.request().vector()[0] == 0, 1 / harmonicNumber);
        assertShare(repeated, query -> query.request().vector()[0] == 1, 0.5 / harmonicNumber);

        List<Arrival> unique = selectArrivals(knn, query -> query.kind() != ProbeKind.REPEATED);
        assertThat(countBy(unique, ArrivalScheduleTest::formatProbe)).hasSameSizeAs(unique);
    }

    @Test
    void oneClientSendsFortyRelatedProbesEveryTenSeconds() {
        Map<Long, List<Arrival>> bursts = selectArrivals(allArrivals, query -> query.kind() == ProbeKind.BURST).stream()
                .collect(Collectors.groupingBy(Arrival::intendedNanos));
        assertThat(bursts).hasSize(SECONDS / 10).containsKeys(5_000_000_000L, 15_000_000_000L);
        assertThat(bursts.values()).allSatisfy(burst -> {
            assertThat(countBy(burst, Arrival::clientIndex).values()).containsExactly(40L);
            double[] coordinates = burst.stream()
                    .mapToDouble(arrival -> arrival.query().request().vector()[0])
                    .sorted()
                    .toArray();
            assertThat(coordinates[39] - coordinates[0]).isLessThan((1 << 24) / 5.0);
        });
    }

    @Test
    void seedDeterminesTheSchedule() {
        List<Arrival> arrivals = takeArrivals(createSchedule(50, 40, 1, 20), 20);
        assertThat(takeArrivals(createSchedule(50, 40, 1, 20), 20))
                .usingRecursiveComparison()
                .isEqualTo(arrivals);
        assertThat(takeArrivals(createSchedule(50, 40, 2, 20), 20))
                .usingRecursiveComparison()
                .isNotEqualTo(arrivals);
    }

    @Test
    void longerRunStartsWithTheSameQueries() {
        assertThat(takeArrivals(createSchedule(50, 40, 1, 60), 20))
                .usingRecursiveComparison()
                .isEqualTo(takeArrivals(createSchedule(50, 40, 1, 20), 20));
    }

    @Test
    void reusedRangeQueriesAreReportedAsRepeated() {
        ArrivalSchedule schedule = createSchedule(50, 0, 1, 10);
        List<Arrival> range = selectArrivals(takeArrivals(schedule, 100), query -> query.type() != QueryType.KNN);

        assertThat(schedule.getReusedRangeQueryCount()).isGreaterThan(range.size() / 2);
        assertThat(range.subList(range.size() / 2, range.size()))
                .allMatch(arrival -> arrival.query().kind() == ProbeKind.REPEATED);
    }

    @Test
    void zeroRateLeavesOnlyBursts() {
        assertThat(takeArrivals(createSchedule(0, 40, 1, 20), 20)).hasSize(80);
        assertThat(createSchedule(0, 0, 1, 20).takeArrival()).isNull();
    }

    private static ArrivalSchedule createSchedule(double rate, int burstSize, long seed, double plannedSeconds) {
        LoadProfile profile = new LoadProfile(60, rate, 0.1, 0.08, 0.02, 100, 1000, 0.3, 0.1, burstSize, 10, seed);
        ProbeSource source = (index, scale) -> new float[] {index & 0xFFFFFF, (index >>> 24) & 0xFFFFFF, (float) scale};
        return new ArrivalSchedule(
                new LoadContext(profile, List.of(), "prints", source),
                targets -> targets.stream()
                        .map(target -> target.createBox(target.hitCount()))
                        .toList(),
                plannedSeconds);
    }

    private static List<Arrival> takeArrivals(ArrivalSchedule schedule, int seconds) {
        return Stream.generate(schedule::takeArrival)
                .takeWhile(arrival -> arrival.intendedNanos() < seconds * 1e9)
                .toList();
    }

    private static List<Arrival> selectArrivals(List<Arrival> arrivals, Predicate<LoadQuery> condition) {
        return arrivals.stream()
                .filter(arrival -> condition.test(arrival.query()))
                .toList();
    }

    /** Allows four standard deviations of the binomial share. */
    private static void assertShare(List<Arrival> arrivals, Predicate<LoadQuery> condition, double expected) {
        double share = (double) selectArrivals(arrivals, condition).size() / arrivals.size();
        assertThat(share).isCloseTo(expected, within(4 * Math.sqrt(expected * (1 - expected) / arrivals.size())));
    }

    private static <K> Map<K, Long> countBy(List<Arrival> arrivals, Function<Arrival, K> classifier) {
        return arrivals.stream().collect(Collectors.groupingBy(classifier, Collectors.counting()));
    }

    private static String formatProbe(Arrival arrival) {
        return Arrays.toString(arrival.query().request().vector());
    }
}

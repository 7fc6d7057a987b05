package org.gngtree.benchmarks.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.benchmarks.report.TestOutcomes.MILLISECOND;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.FakeApi;
import org.gngtree.benchmarks.load.ProbeKind;
import org.gngtree.benchmarks.load.QueryOutcome;
import org.gngtree.benchmarks.load.QueryType;
import org.gngtree.benchmarks.load.ResultCache;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AnswerCheckTest {
    private static final List<Window> WINDOWS = List.of(
            new Window("idle", 0, 100 * MILLISECOND), new Window("after", 100 * MILLISECOND, 200 * MILLISECOND));

    private final ResultCache cache = new ResultCache("rows");
    private final List<Integer> batchSizes = new ArrayList<>();
    private final List<QueryOutcome> outcomes = new ArrayList<>(List.of(TestOutcomes.createFailed(0, 5)));

    private Map<Long, Long> rowCounts = Map.of(1L, 10L, 2L, 10L);

    /** Creates a run with 200 answers and one error, in which the version changes between the windows. */
    @BeforeEach
    void addAnswers() {
        for (int millis = 0; millis < 200; millis++) {
            QueryType type = QueryType.values()[millis % 100 < 4 ? millis % 100 : 0];
            outcomes.add(TestOutcomes.createAnswered(type, ProbeKind.ORDINARY, millis, 5, 1 + millis / 100));
        }
    }

    @Test
    void sampleCoversEachTypeOnEachVersion() {
        Map<String, Integer> counts = Map.of("knn", 1, "radius", 1, "cube", 1, "partial_box", 1);

        assertThat(checkAnswers(8, _ -> TestOutcomes.createAnswer(2)))
                .isEqualTo(new AnswerCheck(8, 0, 0, 0, 8, Map.of(1L, counts, 2L, counts), List.of()));
    }

    @Test
    void oversizedSampleChecksEveryAnswerWithOneScan() {
        assertThat(checkAnswers(1000, _ -> TestOutcomes.createAnswer(2)).matchCount())
                .isEqualTo(200);
        assertThat(batchSizes).containsExactly(200);
    }

    @Test
    void repetitionsAreComparedButDoNotCountAsDistinct() {
        outcomes.addAll(List.copyOf(outcomes));

        AnswerCheck check = checkAnswers(50, _ -> TestOutcomes.createAnswer(2));

        assertThat(check.distinctQueryCount()).isEqualTo(50);
        assertThat(check.matchCount()).isEqualTo(100);
    }

    @Test
    void laterRunComparesWithCachedScansAndScansOnlyForTheRest() {
        checkAnswers(40, _ -> new Answer(1, new long[0], null, 0));

        AnswerCheck check = checkAnswers(50, _ -> TestOutcomes.createAnswer(2));

        assertThat(batchSizes).containsExactly(40, 10);
        assertThat(check.mismatchCount()).isEqualTo(40);
        assertThat(check.matchCount()).isEqualTo(10);
    }

    @Test
    void detectsAnotherIdAMissingHitAndOneBitOfADistance() {
        Iterator<Answer> scans = List.of(
                        new Answer(1, new long[] {3, 6}, new double[] {0.25, 0.5}, 0),
                        new Answer(1, new long[] {3}, new double[] {0.25}, 0),
                        new Answer(1, new long[] {3, 5}, new double[] {0.25, Math.nextUp(0.5)}, 0))
                .iterator();
        AnswerCheck check = checkAnswers(3, _ -> scans.next());

        assertThat(check.mismatchCount()).isEqualTo(3);
        assertThat(check.problems()).hasSize(3);
    }

    /** Every recorded answer lacks row 10, which is right only for version 1. */
    @Test
    void comparesEachVersionWithItsOwnRows() {
        rowCounts = Map.of(1L, 10L, 2L, 11L);

        AnswerCheck check = checkAnswers(
                200,
                request -> request.k() != null && request.k() == 2
                        ? new Answer(2, new long[] {3, 10}, new double[] {0.25, 0.3}, 0)
                        : new Answer(2, new long[] {3, 10, 5}, new double[] {0.25, 0.3, 0.5}, 0));

        assertThat(check.matchCount()).isEqualTo(100);
        assertThat(check.problems()).hasSize(100).allMatch(problem -> problem.contains("\"version\":2"));
    }

    @Test
    void omitsAQueryWhoseScannedNeighboursAreMostlyAppendedRows() {
        rowCounts = Map.of(1L, 10L, 2L, 20L);

        AnswerCheck check =
                checkAnswers(200, _ -> new Answer(2, new long[] {10, 11, 12, 3}, new double[] {0, 0, 0, 0.25}, 0));

        assertThat(check.distinctQueryCounts().get(1L)).containsOnlyKeys("radius", "cube", "partial_box");
        assertThat(check.skippedQueryCount()).isEqualTo(97);
    }

    @Test
    void failedScanIsAProblem() {
        AnswerCheck check = checkAnswers(1, _ -> {
            throw new ApiException(ErrorCode.NOT_FOUND, "not retained");
        });

        assertThat(check).isEqualTo(new AnswerCheck(0, 0, 1, 0, 0, Map.of(), List.of("The scan failed: not retained")));
    }

    private AnswerCheck checkAnswers(int sampleSize, Function<QueryRequest, Answer> scan) {
        ClusterApi api = FakeApi.createApi(Map.of("runScanBatch", arguments -> {
            QueryBatchRequest batch = (QueryBatchRequest) arguments[1];
            batchSizes.add(batch.queries().size());
            return batch.queries().stream().map(scan).toList();
        }));
        return AnswerCheck.checkAnswers(api, "prints", rowCounts, cache, WINDOWS, outcomes, sampleSize);
    }
}

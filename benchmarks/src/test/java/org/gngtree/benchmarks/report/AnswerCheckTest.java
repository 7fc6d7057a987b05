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
import org.junit.jupiter.api.Test;

class AnswerCheckTest {
    private static final List<Window> WINDOWS = List.of(
            new Window("idle", 0, 100 * MILLISECOND), new Window("after", 100 * MILLISECOND, 200 * MILLISECOND));

    @Test
    void sampleCoversEachWindowAndTypeOnTheVersionThatAnswered() {
        List<String> scans = new ArrayList<>();
        AnswerCheck check = checkAnswers(6, request -> {
            scans.add(request.type() + request.version());
            return TestOutcomes.createAnswer(request.version());
        });

        assertThat(scans).containsExactlyInAnyOrder("knn1", "knn2", "radius1", "radius2", "box1", "box2");
        assertThat(check).isEqualTo(new AnswerCheck(6, 0, 0, List.of()));
    }

    @Test
    void oversizedSampleChecksEveryAnswerOnce() {
        assertThat(checkAnswers(1000, request -> TestOutcomes.createAnswer(request.version()))
                        .matchCount())
                .isEqualTo(200);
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

    @Test
    void failedScanIsAProblem() {
        AnswerCheck check = checkAnswers(1, _ -> {
            throw new ApiException(ErrorCode.NOT_FOUND, "not retained");
        });

        assertThat(check).isEqualTo(new AnswerCheck(0, 0, 1, List.of("The scan of version 1 failed: not retained")));
    }

    /** Checks a run with 200 answers and one error, in which the version changes between the windows. */
    private static AnswerCheck checkAnswers(int sampleSize, Function<QueryRequest, Answer> scan) {
        List<QueryOutcome> outcomes = new ArrayList<>(List.of(TestOutcomes.createFailed(0, 5)));
        for (int millis = 0; millis < 200; millis++) {
            QueryType type = QueryType.values()[millis % 100 < 3 ? millis % 100 : 0];
            outcomes.add(TestOutcomes.createAnswered(type, ProbeKind.ORDINARY, millis, 5, 1 + millis / 100));
        }
        ClusterApi api = FakeApi.createApi(Map.of("runScanBatch", arguments -> {
            QueryBatchRequest batch = (QueryBatchRequest) arguments[1];
            return batch.queries().stream()
                    .map(query -> scan.apply(query.withVersion(batch.version())))
                    .toList();
        }));
        return AnswerCheck.checkAnswers(api, "prints", WINDOWS, outcomes, sampleSize);
    }
}

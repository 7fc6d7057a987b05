package org.gngtree.benchmarks.report;

import org.gngtree.api.Answer;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.load.AnswerSummary;
import org.gngtree.benchmarks.load.Arrival;
import org.gngtree.benchmarks.load.LoadQuery;
import org.gngtree.benchmarks.load.ProbeKind;
import org.gngtree.benchmarks.load.QueryOutcome;
import org.gngtree.benchmarks.load.QueryType;

/** Creates outcomes whose queries were sent 1 ms late. */
final class TestOutcomes {
    static final long MILLISECOND = 1_000_000;

    private TestOutcomes() {}

    static Answer createAnswer(long version) {
        return new Answer(version, new long[] {3, 5}, new double[] {0.25, 0.5}, 0);
    }

    static QueryOutcome createAnswered(
            QueryType type, ProbeKind kind, long intendedMillis, long latencyMillis, long version) {
        return createOutcome(
                type, kind, intendedMillis, latencyMillis, AnswerSummary.summarizeAnswer(createAnswer(version)), null);
    }

    static QueryOutcome createFailed(long intendedMillis, long latencyMillis) {
        return createOutcome(
                QueryType.KNN,
                ProbeKind.ORDINARY,
                intendedMillis,
                latencyMillis,
                null,
                new QueryOutcome.Failure("unavailable", "no replica"));
    }

    private static QueryOutcome createOutcome(
            QueryType type,
            ProbeKind kind,
            long intendedMillis,
            long latencyMillis,
            AnswerSummary answer,
            QueryOutcome.Failure failure) {
        float[] probe = {(float) intendedMillis};
        QueryRequest request = switch (type) {
            case KNN -> QueryRequest.createKnn(probe, 2);
            case RADIUS -> QueryRequest.createRadius(probe, 1);
            case CUBE, PARTIAL_BOX -> QueryRequest.createBox(probe, probe);
        };
        Arrival arrival = new Arrival(intendedMillis * MILLISECOND, 0, new LoadQuery(type, kind, request));
        return new QueryOutcome(
                arrival,
                (intendedMillis + 1) * MILLISECOND,
                (intendedMillis + latencyMillis) * MILLISECOND,
                answer,
                failure);
    }
}

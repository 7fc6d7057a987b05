package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.TestIndex;
import org.junit.jupiter.api.Test;

/** Runs the passes of several scans in one queue. Each radius query visits every subtree in one round. */
class PassQueueTest {
    private static final int ROW_COUNT = 4000;
    private static final int DIMENSION = 8;

    private final RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, ROW_COUNT, DIMENSION);
    private final TestSearch search;
    private final PassQueue queue = new PassQueue();

    PassQueueTest() throws IOException {
        search = TestSearch.buildIndex(rows, 64, ROW_COUNT / 8);
    }

    @Test
    void laterScanJoinsThePassesThatHaveNotStarted() throws IOException {
        Submitted alone = submitScan(0, _ -> false);
        int stepCount = drainQueue();
        Submitted first = submitScan(1, _ -> false);
        queue.scanNextSpan();
        queue.scanNextSpan();
        Submitted second = submitScan(2, _ -> false);

        assertThat(stepCount).isGreaterThan(4);
        assertThat(drainQueue()).isEqualTo(stepCount);
        for (Submitted submitted : List.of(alone, first, second)) {
            checkAnswer(submitted);
        }
    }

    @Test
    void failedPassFailsOnlyItsScansAndOnlyAfterTheirLastPass() throws IOException {
        IllegalStateException error = new IllegalStateException("injected");
        boolean[] shouldFail = {true};
        Submitted failing = submitScan(0, _ -> {
            if (shouldFail[0]) {
                throw error;
            }
            return false;
        });
        queue.scanNextSpan();
        shouldFail[0] = false;
        Submitted later = submitScan(1, _ -> false);

        assertThat(failing.completion).isNotDone();
        drainQueue();
        assertThat(failing.completion.exceptionNow()).isSameAs(error);
        checkAnswer(later);
    }

    private Submitted submitScan(int row, Predicate<SearchCounts> shouldCancel) {
        float[] vector = Arrays.copyOfRange(rows.getValues(), row * DIMENSION, (row + 1) * DIMENSION);
        Query query = Query.Radius.fromRadius(vector, 1e6, row, ROW_COUNT);
        SharedScan scan = new SharedScan(
                List.of(new ScopedQuery(search.shards, query, Double.POSITIVE_INFINITY, shouldCancel)), search);
        Submitted submitted = new Submitted(query, scan, new CompletableFuture<>());
        queue.addPasses(scan.planNextPasses(), submitted.completion);
        return submitted;
    }

    private int drainQueue() {
        int stepCount = 0;
        for (; !queue.isEmpty(); stepCount++) {
            queue.scanNextSpan();
        }
        return stepCount;
    }

    private void checkAnswer(Submitted submitted) throws IOException {
        SharedScan scan = submitted.scan;
        assertThat(submitted.completion).isCompleted();
        for (List<RowRequest> round = scan.findRowsToMeasure(); !round.isEmpty(); round = scan.findRowsToMeasure()) {
            scan.acceptMeasurements(search.measureRows(round));
        }
        assertThat(scan.getResults().getFirst().hits()).isEqualTo(IndependentScan.scanRows(rows, submitted.query));
    }

    private record Submitted(Query query, SharedScan scan, CompletableFuture<Boolean> completion) {}
}

package org.gngtree.system.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.gngtree.api.Answer;
import org.gngtree.api.QueryRequest;
import org.gngtree.core.search.FullScan;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.system.history.RowBatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the checker's filtered, parallel scan with the product's sequential {@link FullScan}. */
class ReferenceScanTest {
    @ParameterizedTest
    @CsvSource({"skewed, 3", "skewed, 18", "skewed, 64", "duplicates, 64"})
    void equalsSequentialScan(String distribution, int dimension) throws IOException {
        RowSegment segment = new RowSegment(1, 0, new RowBatch(distribution, 1, 0, 50_000, false));
        float[] row = segment.rows().getSlice(7, 1).generateValues(dimension);
        float[] upper = new float[dimension];
        Arrays.fill(upper, 9);
        Map<QueryRequest, Query> queries = Map.of(
                QueryRequest.createKnn(row, 100), new Query.Knn(row, 100),
                QueryRequest.createRadius(row, 1.5).withPage(2000L, 30), Query.Radius.fromRadius(row, 1.5, 2000, 30),
                QueryRequest.createBox(row, upper).withPage(5L, 30), new Query.Box(row, upper, 5, 30));
        for (Map.Entry<QueryRequest, Query> query : queries.entrySet()) {
            FullScan expected = new FullScan(query.getValue());
            new DatasetRows(dimension, List.of(segment)).readBlocks(100, expected::addRows);
            ReferenceScan scan = new ReferenceScan(query.getKey());
            segment.streamBlocks(dimension, ScanBlock.ROW_COUNT)
                    .parallel()
                    .map(ScanBlock::new)
                    .forEach(scan::addRows);
            Hits hits = expected.getHits();
            assertThat(hits.ids()).isNotEmpty();
            assertThat(scan.findDifference(new Answer(1, hits.ids(), hits.squaredDistances(), 0)))
                    .isEmpty();
        }
    }
}

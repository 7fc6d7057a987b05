package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.IndexNode;
import org.gngtree.core.shard.IndexSegment;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.TestIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the rounds and the measured rows of searches whose answers equal an independent scan. */
class SharedScanTest {
    private static final int ROW_COUNT = 60_000;
    private static final int DIMENSION = 32;

    @Test
    void ordinaryKnnTakesTwoRoundsAndARangeOne() throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, ROW_COUNT, DIMENSION);
        TestSearch search = TestSearch.buildIndex(rows, 1024, ROW_COUNT / 4);
        Query.Knn knn = new Query.Knn(Arrays.copyOf(rows.getValues(), DIMENSION), 10);

        assertThat(search.checkQuery(knn).getReadRowCount()).isBetween(10L, 200L);
        assertThat(search.roundRowCounts).hasSize(2).startsWith(10);

        search.checkQuery(new Query.Radius(
                knn.vector(), IndependentScan.scanRows(rows, knn).getBound(knn), -1, 100));
        assertThat(search.roundRowCounts).hasSize(1);

        SearchCounts counts = search.checkQuery(createCube(new float[DIMENSION], _ -> 100));
        assertThat(counts.getComparedRowCount()).isEqualTo(ROW_COUNT);
        assertThat(search.roundRowCounts).isEmpty();
    }

    @Test
    void emptyRangeOfCodesHasNoLeaves() throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, 200, DIMENSION);
        IndexSubtree subtree = TestSearch.buildIndex(rows, 16, 200)
                .shards
                .getFirst()
                .getSubtrees()
                .getFirst();
        IndexSegment segment = subtree.getSegment(subtree.getSpan());

        assertThat(segment.findLeaves(64, 0)).isEmpty();
        assertThat(segment.findLeaves(0, 200)).isEqualTo(subtree.getRoot().listLeaves());
    }

    /** 18% of the rows are within {@code maxUlpCount} units in the last place of one vector. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 20})
    void nearDuplicatesAreResolvedInTheIndex(int maxUlpCount) throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, ROW_COUNT, DIMENSION);
        float[] vector = Arrays.copyOf(rows.getValues(), DIMENSION);
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < ROW_COUNT * DIMENSION; index++) {
            if (isNearDuplicate(index / DIMENSION)) {
                float value = vector[index % DIMENSION];
                rows.getValues()[index] = value + random.nextInt(-maxUlpCount, maxUlpCount + 1) * Math.ulp(value);
            }
        }
        TestSearch search = TestSearch.buildIndex(rows, 1024, ROW_COUNT);
        long codedCount = countNearDuplicatesInOrdinaryLeaves(search.shards.getFirst());
        assertThat(codedCount).isLessThan(10);
        float[] nearVector = vector.clone();
        nearVector[0] += 0.001f;
        Query knn = new Query.Knn(vector, 100);

        for (Query query : List.of(
                knn,
                new Query.Knn(nearVector, 100),
                new Query.Radius(vector, IndependentScan.scanRows(rows, knn).getBound(knn), -1, ROW_COUNT),
                createCube(vector, axis -> Math.ulp(vector[axis]) * (axis < 2 ? 0 : maxUlpCount)))) {
            search.checkQuery(query);
            assertThat(search.roundRowCounts.stream().mapToLong(count -> count).sum())
                    .as("%s", query)
                    .isLessThanOrEqualTo(codedCount);
        }

        float[] ordinaryRow = Arrays.copyOfRange(rows.getValues(), 50 * DIMENSION, 51 * DIMENSION);
        assertThat(search.checkQuery(new Query.Knn(ordinaryRow, 1)).getReadRowCount())
                .isLessThan(100);
    }

    @ParameterizedTest
    @EnumSource(names = {"IDENTICAL", "MOSTLY_IDENTICAL"})
    void tiesAmongEqualRowsAreDecidedByIdRanges(InputKind kind) throws IOException {
        RowBlock rows = TestIndex.generateRows(kind, ROW_COUNT, DIMENSION);
        TestSearch search = TestSearch.buildIndex(rows, 1024, ROW_COUNT / 4);

        SearchCounts counts = search.checkQuery(new Query.Knn(Arrays.copyOf(rows.getValues(), DIMENSION), 100));

        assertThat(counts.getReadRowCount()).isLessThan(ROW_COUNT / 20);
        assertThat(search.roundRowCounts).isEmpty();
    }

    /** The rows lie on a circle around the vector, so all are candidates and every task pauses many times. */
    @ParameterizedTest
    @ValueSource(ints = {3000, ROW_COUNT})
    void roundsStayBoundedIfAllRowsAreCandidates(int subtreeRowLimit) throws IOException {
        RowBlock rows = new RowBlock(2, ROW_COUNT);
        for (int id = 0; id < ROW_COUNT; id++) {
            rows.addRow(id, new float[] {(float) Math.cos(id), (float) Math.sin(id)}, 0);
        }
        TestSearch search = TestSearch.buildIndex(rows, 1024, subtreeRowLimit);
        float[] vector = {0, 0};
        List<Query> queries = List.of(new Query.Knn(vector, 10), Query.Radius.fromRadius(vector, 1, -1, ROW_COUNT));
        List<Hits> expectedHits = queries.stream()
                .map(query -> IndependentScan.scanRows(rows, query))
                .toList();
        int taskCount = 32;

        List<SearchResult> results = SharedScan.run(
                IntStream.range(0, taskCount)
                        .mapToObj(index -> search.createTask(queries.get(index % 2)))
                        .toList(),
                search);

        for (int index = 0; index < taskCount; index++) {
            assertThat(results.get(index).hits()).isEqualTo(expectedHits.get(index % 2));
            assertThat(results.get(index).counts().getReadRowCount()).isEqualTo(ROW_COUNT);
        }
        int maxRowCount = taskCount * SharedScan.getMaxCandidateCount(queries.getFirst(), taskCount);
        assertThat(search.roundRowCounts).hasSizeGreaterThan(10).allMatch(rowCount -> rowCount <= maxRowCount);
    }

    private static boolean isNearDuplicate(long id) {
        return id % 100 < 18;
    }

    private static long countNearDuplicatesInOrdinaryLeaves(ShardIndex shard) {
        long totalCount = 0;
        for (IndexNode leaf : shard.getSubtrees().getFirst().getRoot().listLeaves()) {
            long count = Arrays.stream(shard.getIds(leaf.firstRow(), leaf.rowCount()))
                    .filter(SharedScanTest::isNearDuplicate)
                    .count();
            totalCount += 2 * count < leaf.rowCount() ? count : 0;
        }
        return totalCount;
    }

    private static Query createCube(float[] centre, IntFunction<Number> halfWidth) {
        float[] lower = centre.clone();
        float[] upper = centre.clone();
        for (int axis = 0; axis < centre.length; axis++) {
            lower[axis] -= halfWidth.apply(axis).floatValue();
            upper[axis] += halfWidth.apply(axis).floatValue();
        }
        return new Query.Box(lower, upper, -1, ROW_COUNT);
    }
}

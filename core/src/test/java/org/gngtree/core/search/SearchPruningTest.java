package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.TestIndex;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Exact answers would survive a filter that keeps everything, so these tests count the rows that a search measures or decodes. */
class SearchPruningTest {
    private static final int ROW_COUNT = 60_000;
    private static final int DIMENSION = 32;

    @ParameterizedTest
    @EnumSource(names = {"CLUSTERS", "IDENTICAL", "MOSTLY_IDENTICAL", "DENORMAL", "HUGE"})
    void knnReadsASmallFractionOfTheRows(InputKind kind) throws IOException {
        RowBlock rows = TestIndex.generateRows(kind, ROW_COUNT, DIMENSION);
        float[] vector = Arrays.copyOf(rows.getValues(), DIMENSION);
        vector[0] *= 1.001f;
        assertThat(countReadRows(rows, new Query.Knn(vector, kind.name().endsWith("IDENTICAL") ? 100 : 1)))
                .isLessThan(ROW_COUNT / 10);
    }

    /** Every leaf also holds other rows, so no box or ball excludes it. */
    @Test
    void knnSkipsDuplicatesInLeavesThatAreSplitById() throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.MOSTLY_IDENTICAL, ROW_COUNT, DIMENSION);
        int leafCount = 30;
        int leafSize = ROW_COUNT / leafCount;
        List<TreeNode> leaves = IntStream.range(0, leafCount)
                .mapToObj(leaf -> TreeNode.createLeaf(leaf, rows, leaf * leafSize, leafSize))
                .toList();
        TreeNode root = TreeNode.createInnerNode(0, Splitter.ofIdRanges(0, ROW_COUNT - 1, leafCount), leaves);
        TestSearch search = new TestSearch(rows, List.of(List.of(new Subtree(root, rows))));
        float[] vector = Arrays.copyOf(rows.getValues(), DIMENSION);
        vector[0] *= 1.001f;
        assertThat(search.checkQuery(new Query.Knn(vector, 100)).getReadRowCount())
                .isLessThan(ROW_COUNT / 5);
    }

    @Test
    void pageOfALargeRangeReadsASmallFractionOfTheRows() throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.IDENTICAL, ROW_COUNT, DIMENSION);
        assertThat(countReadRows(rows, Query.Radius.fromRadius(new float[DIMENSION], 100, 30_000, 100)))
                .isLessThan(ROW_COUNT / 10);
    }

    @Test
    void routerOmitsDistantShardsAndStartsWithTheNearest() throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, 10_000, DIMENSION);
        TestIndex index = TestIndex.build(rows, 100, 500);
        ShardRouter router = new ShardRouter(index.manifest());
        float[] vector = Arrays.copyOf(rows.getValues(), DIMENSION);
        Query nearest = new Query.Knn(vector, 1);
        TestSearch search = new TestSearch(rows, index.subtrees());
        ShardIndex first = search.shards.get(router.selectSeedShards(nearest).nextSetBit(0));
        assertThat(search.runTask(ScopedQuery.create(List.of(first), nearest, Double.POSITIVE_INFINITY))
                        .ids())
                .containsExactly(0);
        assertThat(router.selectShards(Query.Radius.fromRadius(vector, 0.5, -1, 10), 0).stream())
                .hasSizeBetween(1, search.shards.size() / 2);
        assertThat(router.selectShards(new Query.Box(vector, vector, -1, 10), 0).stream())
                .hasSizeBetween(1, search.shards.size() / 2);
    }

    @Test
    void filtersExcludeMostLeavesOfLowRankRows() throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.LOW_RANK, ROW_COUNT, DIMENSION);
        TestSearch search = TestSearch.buildIndex(rows, 256, ROW_COUNT);
        Query query = new Query.Knn(Arrays.copyOf(rows.getValues(), DIMENSION), 10);

        SearchCounts counts = search.checkQuery(query);

        assertThat(counts.getFilteredRowCount()).isBetween(10L, ROW_COUNT / 4L);
        assertThat(counts.getComparedRowCount()).isBetween(10L, ROW_COUNT / 50L);
    }

    /** The rows span an oblique subspace, where hyperboxes and balls alone select 29% of the shards. */
    @Test
    void planesExcludeMostShardsOfLowRankRows() throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.LOW_RANK, ROW_COUNT, DIMENSION);
        Manifest manifest = TestIndex.build(rows, 256, 2000).manifest();
        ShardRouter router = new ShardRouter(manifest);
        int queryCount = 20;
        int selectedCount = 0;
        for (int row = 0; row < queryCount; row++) {
            Query query =
                    new Query.Knn(Arrays.copyOfRange(rows.getValues(), row * DIMENSION, (row + 1) * DIMENSION), 10);
            selectedCount += router.selectShards(
                            query, IndependentScan.scanRows(rows, query).getBound(query))
                    .cardinality();
        }
        assertThat(selectedCount)
                .isBetween(queryCount, queryCount * manifest.getPlan().getShardCount() / 5);
    }

    /** The row in the query's cell is farther away than a row in the next cell. */
    @Test
    void knnFindsANearerRowInAnotherCell() throws IOException {
        RowBlock rows = RowBlock.wrap(2, 0, new float[] {0, 0, 16, 16, 8.01f, 8.01f, 9.1f, 8.5f});
        Query query = new Query.Knn(new float[] {8.5f, 8.5f}, 1);

        TestSearch search = TestSearch.buildIndex(rows, 4, 4);
        assertThat(search.runTask(search.createTask(query)).ids()).containsExactly(3);
    }

    @Test
    void cancelledTaskStopsAndDoesNotAffectItsBatch() throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.LOW_RANK, 10_000, DIMENSION);
        TestSearch search = TestSearch.buildIndex(rows, 100, 2000);
        Query query = Query.Radius.fromRadius(new float[DIMENSION], 1000, -1, Query.MAX_HIT_COUNT);

        List<SearchResult> results = SharedScan.run(
                List.of(
                        new ScopedQuery(search.shards, query, 0, counts -> counts.getComparedRowCount() > 500),
                        search.createTask(query)),
                search);

        assertThat(results.getFirst().hits()).isNull();
        assertThat(results.getFirst().counts().getComparedRowCount()).isBetween(501L, 600L);
        assertThat(results.getLast().hits()).isEqualTo(IndependentScan.scanRows(rows, query));
    }

    private static long countReadRows(RowBlock rows, Query query) throws IOException {
        return TestSearch.buildIndex(rows, 1024, ROW_COUNT).checkQuery(query).getReadRowCount();
    }
}

package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.TestIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares searches under row masks with an independent scan of only the matching rows. */
class MaskedSearchTest {
    private static final int[] DIMENSIONS = {2, 7, 33, 64};
    private static final int QUERY_COUNT = 30;

    /** Set the system property {@code gngtree.test.seed} to explore other cases. */
    private final SplittableRandom random = new SplittableRandom(Long.getLong("gngtree.test.seed", 1));

    /** The kinds with duplicates have exact leaves, and every box runs with and without cell files. */
    @ParameterizedTest
    @EnumSource
    void answersEqualTheMaskedScan(InputKind kind) throws IOException {
        for (int dimension : DIMENSIONS) {
            int rowCount = random.nextInt(500, 2500);
            checkRandomMasks(kind, rowCount, dimension, random.nextInt(2, 300), 1 + rowCount / random.nextInt(1, 8));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"CLUSTERS", "LATTICE", "MOSTLY_IDENTICAL"})
    void answersEqualTheMaskedScanAcrossSegments(InputKind kind) throws IOException {
        checkRandomMasks(kind, 40_000, 4, 1024, 40_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 20, 19, 1, 0})
    void findsMatchesThatAreAllFarFromTheProbe(int matchCount) throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, 20_000, 16);
        TestSearch search = TestSearch.buildIndex(rows, 256, 5000);
        float[] probe = Arrays.copyOf(rows.getValues(), rows.getDimension());
        BitSet matchingIds = new BitSet();
        IntStream.range(0, rows.getRowCount())
                .boxed()
                .sorted(Comparator.comparingDouble(row -> -IndependentScan.measureRow(rows, row, probe)))
                .limit(matchCount)
                .forEach(matchingIds::set);
        Query query = new Query.Knn(probe, 20);

        Hits hits = search.runTask(search.createTask(query).withRowMasks(createMasks(search, matchingIds)));

        assertThat(hits).isEqualTo(scanMatchingRows(rows, matchingIds, query));
        assertThat(hits.ids()).hasSize(Math.min(20, matchCount));
    }

    @Test
    void scansOnlyTheBlocksWithMatches() throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, 20_000, 16);
        TestSearch search = TestSearch.buildIndex(rows, 256, 5000);
        BitSet matchingIds = new BitSet();
        matchingIds.set(100, 105);
        ScopedQuery task =
                search.createTask(new Query.Knn(new float[16], 20)).withRowMasks(createMasks(search, matchingIds));

        SearchCounts counts = search.runWithEachCellFile(task).getFirst().counts();

        assertThat(counts.getFilteredRowCount()).isBetween(5L, 5L * CodeSegment.BLOCK_ROW_COUNT);
        assertThat(counts.getReadRowCount()).isEqualTo(5);
    }

    @Test
    void scansOnlyTheMatchingCodesOnceEnoughProbesHaveCome() throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, 20_000, 16);
        TestSearch search = TestSearch.buildIndex(rows, 256, 20_000);
        BitSet matchingIds = new BitSet();
        IntStream.range(0, 1000).forEach(index -> matchingIds.set(20 * index));
        ScopedQuery task = search.createTask(Query.Radius.fromRadius(new float[16], 1e9, -1, 2000))
                .withRowMasks(createMasks(search, matchingIds));

        List<SearchResult> results =
                SharedScan.run(Collections.nCopies(MaskedSegment.MIN_GATHERING_PROBE_COUNT, task), search);

        assertThat(results.getFirst().counts().getFilteredRowCount()).isGreaterThan(10_000);
        assertThat(results.getLast().counts().getFilteredRowCount()).isEqualTo(1000);
        assertThat(results.getLast().hits()).isEqualTo(results.getFirst().hits());
    }

    @Test
    void refusesTheMaskOfAnotherShard() throws IOException {
        TestSearch search = TestSearch.buildIndex(TestIndex.generateRows(InputKind.CLUSTERS, 100, 2), 16, 100);
        ScopedQuery task = search.createTask(new Query.Knn(new float[2], 1));
        Map<ShardIndex, RowMask> masks = Map.of(search.shards.getFirst(), new RowMask(new BitSet(), 99));
        assertThatThrownBy(() -> task.withRowMasks(masks)).hasMessage("a mask covers 99 rows, but its shard has 100");
    }

    /** Runs each query alone, and all in one routed batch in which every task has its own mask. */
    private void checkRandomMasks(InputKind kind, int rowCount, int dimension, int leafSize, int subtreeRowLimit)
            throws IOException {
        RowBlock rows = RowBlock.wrap(dimension, 0, kind.generateValues(random, rowCount, dimension));
        TestIndex index = TestIndex.build(rows, leafSize, subtreeRowLimit);
        TestSearch search = new TestSearch(rows, index.subtrees());
        ShardRouter router = new ShardRouter(index.manifest());
        BitSet allShards = new BitSet();
        allShards.set(0, search.shards.size());
        QueryGenerator generator = new QueryGenerator(random, kind, rows);
        List<ScopedQuery> batch = new ArrayList<>();
        List<Hits> expectedHits = new ArrayList<>();
        for (int trial = 0; trial < QUERY_COUNT; trial++) {
            Query query = generator.generateQuery();
            BitSet matchingIds = drawMatchingIds(rows, query);
            ScopedQuery task = search.createTask(query).withRowMasks(createMasks(search, matchingIds));
            batch.add(task.withRouter(router, allShards));
            expectedHits.add(scanMatchingRows(rows, matchingIds, query));
            assertThat(search.runTask(task))
                    .as("dimension %d, query %d: %s", dimension, trial, query)
                    .isEqualTo(expectedHits.getLast());
            if (trial % 3 == 0) {
                // The codes are gathered during this batch, and the batch of all tasks mixes both kinds of codes.
                assertThat(SharedScan.run(
                                Collections.nCopies(MaskedSegment.MIN_GATHERING_PROBE_COUNT + 1, task), search))
                        .extracting(SearchResult::hits)
                        .containsOnly(expectedHits.getLast());
            }
        }
        assertThat(SharedScan.run(batch, search)).extracting(SearchResult::hits).isEqualTo(expectedHits);
    }

    /** Returns a range of ids, all but the hits of the unmasked query, or a random share of 1 to 1/1,024. */
    private BitSet drawMatchingIds(RowBlock rows, Query query) {
        int rowCount = rows.getRowCount();
        BitSet ids = new BitSet();
        switch (random.nextInt(4)) {
            case 0 -> {
                int firstId = random.nextInt(rowCount);
                ids.set(firstId, random.nextInt(firstId, rowCount + 1));
            }
            case 1 -> {
                ids.set(0, rowCount);
                Arrays.stream(IndependentScan.scanRows(rows, query).ids()).forEach(id -> ids.clear((int) id));
            }
            default -> {
                int inverseShare = 1 << random.nextInt(11);
                IntStream.range(0, rowCount)
                        .filter(_ -> random.nextInt(inverseShare) == 0)
                        .forEach(ids::set);
            }
        }
        return ids;
    }

    /** A shard whose rows all match gets no mask. */
    private static Map<ShardIndex, RowMask> createMasks(TestSearch search, BitSet matchingIds) {
        Map<ShardIndex, RowMask> masks = new HashMap<>();
        for (ShardIndex shard : search.shards) {
            BitSet rows = new BitSet();
            IntStream.range(0, shard.getRowCount())
                    .filter(row -> matchingIds.get((int) shard.getId(row)))
                    .forEach(rows::set);
            if (rows.cardinality() < shard.getRowCount()) {
                masks.put(shard, new RowMask(rows, shard.getRowCount()).withGathering(_ -> true));
            }
        }
        return masks;
    }

    private static Hits scanMatchingRows(RowBlock rows, BitSet matchingIds, Query query) {
        RowBlock matchingRows = new RowBlock(rows.getDimension(), matchingIds.cardinality());
        matchingIds.stream().forEach(id -> matchingRows.addRow(rows, id));
        return IndependentScan.scanRows(matchingRows, query);
    }
}

package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.shard.IndexFormat;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.core.shard.TestIndex;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Holds every search path to an independent scan on seeded inputs: one traversal of all shards, a batch, the routed search that a
 * cluster runs, and the full scan. Each index must also pass verification.
 */
class ExactSearchTest {
    private static final int[] DIMENSIONS = {1, 2, 3, 7, 16, 33, 64, 65, 131};
    private static final int[] LEAF_SIZES = {2, 16, 70, 200, 1024};
    private static final int QUERY_COUNT = 40;
    private static final int MAX_SCANNED_ROW_COUNT = 400_000;

    /** Set the system property {@code gngtree.test.seed} to explore other cases. */
    private final SplittableRandom random = new SplittableRandom(Long.getLong("gngtree.test.seed", 1));

    @ParameterizedTest
    @EnumSource
    void answersEqualTheScanAtCommonDimensions(InputKind kind) throws IOException {
        for (int dimension : DIMENSIONS) {
            checkAnswers(random, kind, random.nextInt(500, 2500), dimension);
        }
    }

    @ParameterizedTest
    @EnumSource
    void answersEqualTheScanAtTheLargestDimensions(InputKind kind) throws IOException {
        checkAnswers(random, kind, 150, RowBlock.MAX_DIMENSION - kind.ordinal() % 2);
    }

    @ParameterizedTest
    @EnumSource
    void answersEqualTheScanWithFewRows(InputKind kind) throws IOException {
        for (int rowCount : new int[] {0, 1, 2, 9}) {
            checkAnswers(random, kind, rowCount, 5);
        }
    }

    /** A subtree of several segments has its own planes, a leaf can span two segments, and tasks pause for measurements. */
    @ParameterizedTest
    @EnumSource
    void answersEqualTheScanInLargeSubtrees(InputKind kind) throws IOException {
        int rowCount = 40_000;
        int dimension = 1 + kind.ordinal() % 4;
        RowBlock rows = RowBlock.wrap(dimension, 0, kind.generateValues(random, rowCount, dimension));
        checkIndex(random, kind, rows, kind.ordinal() % 5 == 4 ? TreeParameters.MAX_LEAF_SIZE : 1024, rowCount);
    }

    /** Each axis has its own spread of up to 63 float32 values, across zero, a power of two or the largest value. */
    @ParameterizedTest
    @EnumSource(names = {"CLUSTERS", "LATTICE", "WHOLE_RANGE", "EXTREME_VALUES"})
    void answersEqualTheScanAmongNearDuplicates(InputKind kind) throws IOException {
        for (int dimension : DIMENSIONS) {
            float[] values = kind.generateValues(random, 700, dimension);
            int[] spreads = random.ints(dimension, 0, 7)
                    .map(bitCount -> (1 << bitCount) - 1)
                    .toArray();
            for (int index = dimension; index < values.length; index++) {
                if (index / dimension % 50 != 0) {
                    float direction = random.nextBoolean() ? Float.MAX_VALUE : -Float.MAX_VALUE;
                    values[index] = values[index % dimension];
                    for (int step = random.nextInt(spreads[index % dimension] + 1); step > 0; step--) {
                        values[index] = Math.nextAfter(values[index], direction);
                    }
                }
            }
            checkIndex(random, kind, RowBlock.wrap(dimension, 0, values), dimension % 2 == 0 ? 70 : 1024, 700);
        }
    }

    /** Builds an index with random parameters, checks random queries on it, and returns it. */
    static TestIndex checkAnswers(SplittableRandom random, InputKind kind, int rowCount, int dimension)
            throws IOException {
        long firstId = random.nextBoolean() ? 0 : 1L << 40;
        RowBlock rows = RowBlock.wrap(dimension, firstId, kind.generateValues(random, rowCount, dimension));
        int leafSize = LEAF_SIZES[random.nextInt(LEAF_SIZES.length)];
        return checkIndex(random, kind, rows, leafSize, 1 + rowCount / random.nextInt(1, 12));
    }

    private static TestIndex checkIndex(
            SplittableRandom random, InputKind kind, RowBlock rows, int leafSize, int subtreeRowLimit)
            throws IOException {
        String description = "%s, %d rows, dimension %d, leaf size %d"
                .formatted(kind, rows.getRowCount(), rows.getDimension(), leafSize);
        TestIndex index = TestIndex.build(rows, leafSize, subtreeRowLimit);
        assertThat(index.verifyShards()).as(description).isEmpty();
        assertThat(index.manifest().getRowChecksum()).as(description).isEqualTo(RowChecksum.sumRows(rows));
        for (IndexFormat format : List.of(IndexFormat.RELOCATABLE, IndexFormat.AXIS_ERRORS)) {
            checkQueries(random, kind, rows, index, format, description + ", " + format);
        }
        return index;
    }

    private static void checkQueries(
            SplittableRandom random,
            InputKind kind,
            RowBlock rows,
            TestIndex index,
            IndexFormat format,
            String description)
            throws IOException {
        TestSearch search = new TestSearch(rows, index.subtrees(), format);
        ShardRouter router = new ShardRouter(index.manifest());
        BitSet allShards = new BitSet();
        allShards.set(0, search.shards.size());
        QueryGenerator generator = new QueryGenerator(random, kind, rows);
        List<ScopedQuery> batch = new ArrayList<>();
        List<Hits> expectedHits = new ArrayList<>();
        for (int trial = 0; trial < QUERY_COUNT && trial * rows.getRowCount() < MAX_SCANNED_ROW_COUNT; trial++) {
            Query query = generator.generateQuery();
            Query decoded = Query.fromBytes(query.toBytes());
            batch.add(ScopedQuery.create(search.shards, decoded, Double.POSITIVE_INFINITY)
                    .withRouter(router, allShards));
            expectedHits.add(IndependentScan.scanRows(rows, query));
            FullScan scan = new FullScan(decoded);
            scan.addRows(rows);
            assertThat(List.of(
                            scan.getHits(),
                            search.runTask(search.createTask(decoded)),
                            searchRouted(router, search, decoded)))
                    .as("%s, query %d: %s", description, trial, query)
                    .containsOnly(expectedHits.getLast());
        }
        assertThat(SharedScan.run(batch, search))
                .as(description)
                .extracting(SearchResult::hits)
                .isEqualTo(expectedHits);
    }

    /** Searches shard by shard with the tightest bound so far, which exposes ties between shards. */
    private static Hits searchRouted(ShardRouter router, TestSearch search, Query query) throws IOException {
        Hits hits = Hits.merge(query, List.of());
        BitSet seedShards = router.selectSeedShards(query);
        int[] order = IntStream.concat(seedShards.stream(), IntStream.range(0, search.shards.size()))
                .distinct()
                .toArray();
        for (int shard : order) {
            double bound = hits.getBound(query);
            if (router.selectShards(query, bound).get(shard)) {
                BitSet selection = new BitSet();
                selection.set(shard);
                Hits part = search.runTask(ScopedQuery.create(List.of(search.shards.get(shard)), query, bound)
                        .withRouter(router, selection));
                hits = Hits.merge(query, List.of(hits, Hits.fromBytes(part.toBytes())));
            }
        }
        return hits;
    }
}

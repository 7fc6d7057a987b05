package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.core.shard.Shard;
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

    /** Builds an index with random parameters, checks random queries on it, and returns it. */
    static TestIndex checkAnswers(SplittableRandom random, InputKind kind, int rowCount, int dimension)
            throws IOException {
        long firstId = random.nextBoolean() ? 0 : 1L << 40;
        RowBlock rows = RowBlock.wrap(dimension, firstId, kind.generateValues(random, rowCount, dimension));
        int leafSize = LEAF_SIZES[random.nextInt(LEAF_SIZES.length)];
        int subtreeRowLimit = 1 + rowCount / random.nextInt(1, 12);
        String description = "%s, %d rows, dimension %d, leaf size %d".formatted(kind, rowCount, dimension, leafSize);
        TestIndex index = TestIndex.build(rows, leafSize, subtreeRowLimit);
        assertThat(index.verifyShards()).as(description).isEmpty();
        assertThat(index.manifest().getRowChecksum()).as(description).isEqualTo(RowChecksum.sumRows(rows));
        List<Shard> residentShards = index.openShards(true);
        List<Shard> nonResidentShards = index.openShards(false);
        ShardRouter router = new ShardRouter(index.manifest());
        BitSet allShards = new BitSet();
        allShards.set(0, residentShards.size());
        QueryGenerator generator = new QueryGenerator(random, kind, rows);
        List<SearchTask> batch = new ArrayList<>();
        List<Hits> expectedHits = new ArrayList<>();
        for (int trial = 0; trial < QUERY_COUNT; trial++) {
            Query query = generator.generateQuery();
            Query decoded = Query.fromBytes(query.toBytes());
            batch.add(SearchTask.create(residentShards, decoded, Double.POSITIVE_INFINITY)
                    .withRouter(router, allShards));
            expectedHits.add(IndependentScan.scanRows(rows, query));
            FullScan scan = new FullScan(decoded);
            scan.addRows(rows);
            assertThat(List.of(
                            scan.getHits(),
                            TestIndex.searchShards(residentShards, decoded),
                            searchRouted(router, nonResidentShards, decoded)))
                    .as("%s, query %d: %s", description, trial, query)
                    .containsOnly(expectedHits.getLast());
        }
        assertThat(ShardSearcher.runTasks(batch))
                .as(description)
                .extracting(SearchResult::hits)
                .isEqualTo(expectedHits);
        return index;
    }

    /** Searches shard by shard with the tightest bound so far, which exposes ties between shards. */
    private static Hits searchRouted(ShardRouter router, List<Shard> shards, Query query) throws IOException {
        Hits hits = Hits.merge(query, List.of());
        BitSet seedShards = router.selectSeedShards(query);
        int[] order = IntStream.concat(seedShards.stream(), IntStream.range(0, shards.size()))
                .distinct()
                .toArray();
        for (int shard : order) {
            double bound = hits.getBound(query);
            if (router.selectShards(query, bound).get(shard)) {
                BitSet selection = new BitSet();
                selection.set(shard);
                Hits part = ShardSearcher.runTask(SearchTask.create(List.of(shards.get(shard)), query, bound)
                        .withRouter(router, selection));
                hits = Hits.merge(query, List.of(hits, Hits.fromBytes(part.toBytes())));
            }
        }
        return hits;
    }
}

package org.gngtree.core.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;
import org.gngtree.core.shard.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * Selects the shards for a query, and the subtrees within them, with a {@link RouteCursor}. A shard may be any set of subtrees.
 * The router keeps the centres of the upper tree and the regions of its large nodes, and not its manifest. Thread-safe.
 */
public final class ShardRouter {
    /**
     * {@link #selectShards} does not descend below a node that has at most one in this many shards. Those are on one or two workers,
     * which repeat the descent anyway. See journal/prints-at-scale.md.
     */
    private static final int MIN_TERMINAL_NODE_COUNT = 256;

    private final int dimension;
    private final long[] rowCounts;
    private final long totalRowCount;
    private final @Nullable RouteNode root;

    public ShardRouter(Manifest manifest) {
        dimension = manifest.getUpperTree().getDimension();
        rowCounts = new long[manifest.getPlan().getShardCount()];
        Arrays.setAll(rowCounts, manifest.getPlan()::getRowCount);
        totalRowCount = Arrays.stream(rowCounts).sum();
        root = RouteNode.createRoot(manifest);
    }

    public long getRowCount() {
        return totalRowCount;
    }

    public int getShardCount() {
        return rowCounts.length;
    }

    public long countRows(BitSet shards) {
        long rowCount = 0;
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            rowCount += rowCounts[shard];
        }
        return rowCount;
    }

    public long estimateBytes() {
        return (long) rowCounts.length * Long.BYTES + (root == null ? 0 : root.estimateBytes());
    }

    /** Returns the shards to search first for the bound of a kNN query: the nearest that hold k rows. Other queries need none. */
    public BitSet selectSeedShards(Query query) {
        return selectNearestShards(
                query, new BitSet(), query instanceof Query.Knn knn ? knn.k() : 0, Double.POSITIVE_INFINITY);
    }

    /** Returns the nearest shards outside {@code searchedShards}, until they hold {@code minRowCount} rows or none is left within the squared distance {@code bound}. */
    public BitSet selectNearestShards(Query query, BitSet searchedShards, long minRowCount, double bound) {
        BitSet remaining = createComplement(searchedShards);
        RouteCursor cursor = openCursor(query, remaining, _ -> true);
        BitSet selected = new BitSet();
        for (long rowCount = 0; rowCount < minRowCount; ) {
            RouteCursor.Match match = cursor.findNextSubtree(bound);
            if (match == null) {
                break;
            }
            remaining.clear(match.getShard());
            selected.set(match.getShard());
            rowCount += rowCounts[match.getShard()];
        }
        return selected;
    }

    /**
     * Returns the shards that can hold a hit.
     *
     * @param bound for a kNN query, rows with a greater squared distance are not hits; other queries ignore it
     */
    public BitSet selectShards(Query query, double bound) {
        BitSet excluded = createComplement(new BitSet());
        RouteCursor cursor = openCursor(query, excluded, _ -> true);
        QueryShape shape = QueryShape.of(query);
        double limit = new HitCollector(query, bound).getDistanceLimit();
        int maxShardCount = rowCounts.length / MIN_TERMINAL_NODE_COUNT;
        for (RouteCursor.Match match = cursor.findNextNode(limit, maxShardCount);
                match != null;
                match = cursor.findNextNode(limit, maxShardCount)) {
            if (match.node().isRegionWithin(shape, limit)) {
                Arrays.stream(match.node().shards()).forEach(excluded::clear);
            }
        }
        return createComplement(excluded);
    }

    RouteCursor openCursor(Query query, BitSet shards, Predicate<RouteNode> hasRows) {
        query.checkDimension(dimension);
        return new RouteCursor(root, QueryShape.of(query), shards, hasRows);
    }

    private BitSet createComplement(BitSet shards) {
        BitSet complement = (BitSet) shards.clone();
        complement.flip(0, rowCounts.length);
        return complement;
    }
}

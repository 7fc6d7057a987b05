package org.gngtree.core.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.filter.Region;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shard.SubtreeSummary;
import org.gngtree.core.tree.UpperTree;

/** Selects and orders the shards for a query from the manifest's subtree regions. Thread-safe. */
public final class ShardRouter {
    private final UpperTree upperTree;
    private final ShardPlan plan;
    private final List<List<Region>> shardRegions;

    public ShardRouter(Manifest manifest) {
        upperTree = manifest.getUpperTree();
        plan = manifest.getPlan();
        shardRegions = IntStream.range(0, plan.getShardCount())
                .mapToObj(shard -> manifest.getSummary(shard).decodeSubtrees().stream()
                        .map(SubtreeSummary::region)
                        .toList())
                .toList();
    }

    /**
     * Returns the shards that can hold a hit, by ascending lower bound. For a kNN query these are all shards, and the one
     * that the query vector descends to comes first.
     */
    public List<ShardBound> rankShards(Query query) {
        query.checkDimension(upperTree.getDimension());
        QueryShape shape = QueryShape.of(query);
        double limit = new HitCollector(query).getDistanceLimit();
        List<ShardBound> ranking = new ArrayList<>();
        for (int shard = 0; shard < shardRegions.size(); shard++) {
            double lowerBound = Double.POSITIVE_INFINITY;
            for (Region region : shardRegions.get(shard)) {
                lowerBound = Math.min(lowerBound, shape.measureRegion(region).lowerBound());
            }
            if (lowerBound <= limit) {
                ranking.add(new ShardBound(shard, lowerBound));
            }
        }
        int firstShard = query instanceof Query.Knn knn ? findHomeShard(knn.vector()) : ShardPlan.NO_SHARD;
        ranking.sort(Comparator.comparingDouble(entry -> entry.shard() == firstShard ? -1 : entry.lowerBound()));
        return ranking;
    }

    /** Returns {@link ShardPlan#NO_SHARD} if the vector descends to a node without rows. */
    private int findHomeShard(float[] vector) {
        int label = UpperTree.ROOT_LABEL;
        for (Splitter splitter = upperTree.getSplitter(label);
                splitter != null;
                splitter = upperTree.getSplitter(label)) {
            label = upperTree.getChildLabels(label)[splitter.findNearestChild(vector)];
        }
        return plan.getShard(label);
    }
}

package org.gngtree.core.shard;

import java.util.Arrays;
import org.gngtree.core.filter.Region;

/**
 * What the manifest records of one subtree.
 *
 * @param hash see {@link TreeHash}
 * @param region contains all rows of the subtree
 */
public record SubtreeSummary(byte[] hash, int rowCount, int leafCount, int maxLeafSize, Region region) {
    static SubtreeSummary summarizeSubtree(ShardNode root, byte[] hash) {
        int[] leafSizes =
                root.listLeaves().stream().mapToInt(ShardNode::rowCount).toArray();
        return new SubtreeSummary(
                hash,
                root.rowCount(),
                leafSizes.length,
                Arrays.stream(leafSizes).max().orElseThrow(),
                root.region());
    }
}

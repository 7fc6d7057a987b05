package org.gngtree.core.shard;

import org.gngtree.core.filter.Region;

/**
 * What the manifest records of one subtree.
 *
 * @param hash see {@link TreeHash}
 * @param region contains all rows of the subtree
 * @param codebookHash 0 in {@link IndexFormat#MONOLITHIC}
 */
public record SubtreeSummary(
        byte[] hash, int rowCount, int leafCount, int maxLeafSize, Region region, long codebookHash) {}

package org.gngtree.core.shard;

import org.gngtree.core.filter.Region;

/**
 * What the manifest records of one subtree.
 *
 * @param hash see {@link TreeHash}
 * @param region contains all rows of the subtree
 */
public record SubtreeSummary(byte[] hash, int rowCount, int leafCount, int maxLeafSize, Region region) {}

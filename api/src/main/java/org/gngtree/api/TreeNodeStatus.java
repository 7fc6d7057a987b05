package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node of a version's tree, and its children.
 *
 * @param path the child indexes from the root, separated by dots; empty for the root
 * @param shard the shard that holds the node's rows; null above the subtrees
 * @param workers the replicas of {@code shard}
 * @param radius of a ball that contains the node's rows; null above the subtrees
 * @param children empty for a leaf; a child without rows is absent
 */
public record TreeNodeStatus(
        long version,
        String path,
        long rowCount,
        long minId,
        long maxId,
        @Nullable Integer shard,
        @Nullable List<String> workers,
        @Nullable Double radius,
        List<Child> children) {
    /** A child, whose path is that of its parent followed by {@code index}. */
    public record Child(
            int index,
            long rowCount,
            boolean leaf,
            @Nullable Integer shard) {}
}

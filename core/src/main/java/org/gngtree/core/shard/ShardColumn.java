package org.gngtree.core.shard;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The verified frames of one attribute in all subtrees of a shard. Immutable. */
public final class ShardColumn {
    private final Map<Integer, ColumnFrames> framesBySubtree;

    ShardColumn(Map<Integer, ColumnFrames> framesBySubtree) {
        this.framesBySubtree = Map.copyOf(framesBySubtree);
    }

    /** Returns null if the attribute is null in all rows of that subtree. */
    public @Nullable ColumnFrames findFrames(int subtreeIndex) {
        return framesBySubtree.get(subtreeIndex);
    }

    long getMemoryBytes() {
        return framesBySubtree.values().stream()
                .mapToLong(ColumnFrames::getMemoryBytes)
                .sum();
    }
}

package org.gngtree.core.shard;

import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.tree.Subtree;

/** What determines the layout and the checksum salts of a shard's files. Unlike a summary, it is known before the index is written. */
public record ShardShape(int dimension, List<Section> sections) {
    public static ShardShape fromSubtrees(List<Subtree> subtrees) {
        return new ShardShape(
                subtrees.getFirst().rows().getDimension(),
                subtrees.stream()
                        .map(subtree -> new Section(
                                subtree.root().hash(), subtree.root().rowCount()))
                        .toList());
    }

    public static ShardShape fromSummaries(List<SubtreeSummary> subtrees) {
        return new ShardShape(
                subtrees.getFirst().region().box().lower().length,
                subtrees.stream()
                        .map(subtree -> new Section(subtree.hash(), subtree.rowCount()))
                        .toList());
    }

    public long getRowCount() {
        return sections.stream().mapToLong(Section::rowCount).sum();
    }

    /** Returns a hash of {@code seed} and all subtrees. */
    public long computeContentKey(long seed) {
        return sections.stream().mapToLong(Section::contentKey).reduce(seed, Hashes::combine);
    }

    /** One subtree. {@code contentKey} is the first eight bytes of its hash. */
    public record Section(long contentKey, int rowCount) {
        private Section(byte[] hash, int rowCount) {
            this(Buffers.wrap(hash).getLong(), rowCount);
        }
    }
}

package org.gngtree.core.shard;

import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.kernel.Hashes;

/** What determines the layout and the checksum salts of a shard's files. Unlike a summary, it is known before the index is written. */
public record ShardShape(int dimension, List<Section> sections) {

    public static ShardShape fromSummaries(List<SubtreeSummary> subtrees) {
        return new ShardShape(
                subtrees.getFirst().region().box().lower().length,
                subtrees.stream()
                        .map(subtree -> new Section(subtree.hash(), subtree.codebookHash(), subtree.rowCount()))
                        .toList());
    }

    public long getRowCount() {
        return sections.stream().mapToLong(Section::rowCount).sum();
    }

    /** Returns a hash of {@code seed} and all subtrees. */
    public long computeContentKey(long seed) {
        return sections.stream().mapToLong(Section::contentKey).reduce(seed, Hashes::combine);
    }

    /** One subtree. {@code contentKey} covers its hash, and the codebook, on which the order of its rows depends. */
    public record Section(long contentKey, int rowCount) {
        Section(byte[] hash, long codebookHash, int rowCount) {
            this(Buffers.wrap(hash).getLong() ^ codebookHash, rowCount);
        }
    }
}

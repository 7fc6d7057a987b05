package org.gngtree.cluster.build.source;

import java.util.function.Consumer;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.attributes.PayloadSize;
import org.gngtree.core.data.RowBlock;

/**
 * Reads the live rows of a partition, with their ids and payloads, on a worker that has its file. Row indexes count only those rows. A
 * visitor runs as background work, and each block overwrites the last. The methods can wait for the network, so they must not run in a
 * unit of work. Thread-safe.
 */
public interface PartitionReader {
    /**
     * Passes all rows to {@code visitor} in order, and returns their checksums. The rows of a {@link SourcePlan#isClustered}
     * partition come without payloads, because few of them are copied.
     *
     * @param preferredRowCount the block size from which {@code visitor} is efficient
     */
    InputChecksum streamRows(int preferredRowCount, Consumer<RowBlock> visitor);

    /** Returns the size of the corrected payloads of all rows, without allocating them. */
    PayloadSize measurePayloads();

    /** Gives the last rows of {@code block}, which have the ascending {@code rowIndexes}, the payloads that {@link #streamRows} has omitted. */
    default void attachPayloads(int[] rowIndexes, RowBlock block) {}

    /** Passes the rows with the ascending {@code rowIndexes} to {@code visitor}. The partition must be {@link SourcePlan#isClustered}. */
    default void readRows(int[] rowIndexes, Consumer<RowBlock> visitor) {
        throw new IllegalStateException("only a slice of a row file can be read by row index");
    }
}

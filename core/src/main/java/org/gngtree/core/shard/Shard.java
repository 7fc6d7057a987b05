package org.gngtree.core.shard;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.filter.ProjectedCodes;
import org.gngtree.core.io.SectionReader;

/**
 * An open shard file. The tree nodes and, optionally, the codes are verified and held on the heap. Rows are read and
 * verified on demand, so damage to the file after opening causes a {@link CorruptDataException} and never a wrong answer.
 * Thread-safe.
 */
public final class Shard implements Closeable {
    /** The mean leaf size that {@link #estimateResidentBytes} assumes; the default leaf size gives larger leaves. */
    private static final int ESTIMATED_ROWS_PER_NODE = 256;

    private final ByteSource source;
    private final int dimension;
    private final List<StoredSubtree> subtrees;
    private final ShardSummary summary;
    private final long memoryBytes;

    private Shard(ByteSource source, int dimension, List<StoredSubtree> subtrees, ShardSummary summary) {
        this.source = source;
        this.dimension = dimension;
        this.subtrees = List.copyOf(subtrees);
        this.summary = summary;
        this.memoryBytes =
                subtrees.stream().mapToLong(StoredSubtree::getMemoryBytes).sum();
    }

    /**
     * Opens a shard. If this fails, the caller closes {@code source}.
     *
     * @param residentCodes whether to load the codes now; otherwise each query reads the codes of the leaves it scans
     */
    public static Shard open(ByteSource source, String instanceId, boolean residentCodes) throws IOException {
        return open(source, instanceId, residentCodes, SectionReader::skipFrame);
    }

    /** Opens a shard and passes the splitter frames, which search does not need, to {@code splitterHandler}. */
    static Shard open(ByteSource source, String instanceId, boolean residentCodes, FrameHandler splitterHandler)
            throws IOException {
        SectionReader reader = new SectionReader(source, ShardWriter.createHeader(instanceId));
        ByteBuffer shape = Buffers.wrap(reader.readFrame());
        int dimension = shape.getInt();
        int subtreeCount = shape.getInt();
        ByteBuffer rowSectionSizes = Buffers.wrap(reader.readFooter(subtreeCount * Long.BYTES));
        List<StoredSubtree> subtrees = new ArrayList<>();
        while (subtrees.size() < subtreeCount) {
            reader.extendSalt(Buffers.wrap(reader.readFrame()).getLong());
            subtrees.add(new StoredSubtree(source, reader, rowSectionSizes.getLong(), dimension, residentCodes));
            splitterHandler.consumeFrame(reader);
        }
        ShardSummary summary = ShardSummary.fromBytes(reader.readFrame());
        reader.checkEndOfFile();
        return new Shard(source, dimension, subtrees, summary);
    }

    /** Estimates {@link #getMemoryBytes} with resident codes, before the shard exists. */
    public static long estimateResidentBytes(long rowCount, int dimension) {
        return rowCount * (LeafCodes.getBytesPerRow(dimension) + ProjectedCodes.BYTES_PER_ROW)
                + Math.ceilDiv(rowCount, ESTIMATED_ROWS_PER_NODE) * ShardNode.estimateNodeBytes(dimension);
    }

    public int getDimension() {
        return dimension;
    }

    public List<StoredSubtree> getSubtrees() {
        return subtrees;
    }

    /** Returns the summary that the writer returned. It equals the manifest's if this is the right file. */
    public ShardSummary getSummary() {
        return summary;
    }

    /** Returns the approximate heap size of the nodes and resident codes. */
    public long getMemoryBytes() {
        return memoryBytes;
    }

    /** Closes the source. */
    @Override
    public void close() throws IOException {
        source.close();
    }

    /** Reads or skips the next frame. */
    @FunctionalInterface
    interface FrameHandler {
        void consumeFrame(SectionReader reader) throws IOException;
    }
}

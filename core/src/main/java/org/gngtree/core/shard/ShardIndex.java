package org.gngtree.core.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.gngtree.core.codes.CodeBasis;
import org.gngtree.core.codes.CodeFile;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.ReadAheadSource;
import org.gngtree.core.io.SectionReader;

/**
 * The verified content of an index file, held on the heap. A row index counts the shard's rows in subtree order, then in
 * leaf order, with ids ascending within a leaf. Thread-safe.
 */
public final class ShardIndex {
    private final int dimension;
    private final CodeBasis basis;
    private final List<IndexSubtree> subtrees;
    private final int[] subtreeStarts;
    private final ShardSummary summary;
    private volatile long memoryBytes;
    private volatile boolean isPagedOut;

    private ShardIndex(int dimension, CodeBasis basis, List<IndexSubtree> subtrees, ShardSummary summary) {
        this.dimension = dimension;
        this.subtrees = List.copyOf(subtrees);
        this.basis = basis;
        this.summary = summary;
        subtreeStarts = subtrees.stream()
                .mapToInt(subtree -> subtree.getRoot().firstRow())
                .toArray();
        memoryBytes = sumMemoryBytes();
    }

    private long sumMemoryBytes() {
        return basis.getMemoryBytes()
                + subtrees.stream().mapToLong(IndexSubtree::getMemoryBytes).sum();
    }

    /**
     * Reads a whole file of {@link IndexWriter}. The caller closes {@code source}, which the result does not use.
     *
     * @throws CorruptDataException if any byte of the file is damaged
     */
    public static ShardIndex open(ByteSource source, String instanceId) throws IOException {
        try (ByteSource buffered = new ReadAheadSource(source)) {
            return readFrames(new SectionReader(buffered, IndexWriter.createHeader(instanceId)));
        }
    }

    private static ShardIndex readFrames(SectionReader reader) throws IOException {
        ByteBuffer shape = Buffers.wrap(reader.readFrame());
        int dimension = shape.getInt();
        int subtreeCount = shape.getInt();
        reader.extendSalt(shape.getLong());
        CodeBasis basis = CodeBasis.fromBytes(reader.readFrame());
        List<IndexSubtree> subtrees = new ArrayList<>();
        for (int row = 0;
                subtrees.size() < subtreeCount;
                row = subtrees.getLast().getRoot().getEndRow()) {
            subtrees.add(new IndexSubtree(reader, basis, dimension, row));
        }
        ShardSummary summary = ShardSummary.fromBytes(reader.readFrame());
        reader.checkEndOfFile();
        return new ShardIndex(dimension, basis, subtrees, summary);
    }

    /**
     * Estimates {@link #getMemoryBytes} from above before the file is opened. It assumes as many leaves as the file can hold: each with a
     * box, a centre, and 2-byte ids for a quarter of {@code leafSize} rows.
     */
    public static long estimateMemoryBytes(long fileSize, int dimension, int leafSize) {
        long leafCount = fileSize / (IndexNode.SCALAR_SIZE + 3L * dimension * Float.BYTES + leafSize / 2);
        long leafOverheadBytes = IndexSubtree.NODE_OVERHEAD_BYTES + IndexSegment.estimateLeafOverheadBytes(dimension);
        return fileSize + CodeBasis.estimateMemoryBytes(dimension) + leafCount * leafOverheadBytes;
    }

    public int getDimension() {
        return dimension;
    }

    public CodeBasis getBasis() {
        return basis;
    }

    public int getRowCount() {
        return subtrees.getLast().getRoot().getEndRow();
    }

    public List<IndexSubtree> getSubtrees() {
        return subtrees;
    }

    /** Returns the summary that the writer returned. It equals the manifest's if this is the right file. */
    public ShardSummary getSummary() {
        return summary;
    }

    /** Returns the approximate heap size. */
    public long getMemoryBytes() {
        return memoryBytes;
    }

    /**
     * Frees the codes, which normally take 6/7 of the memory, and returns the freed bytes. Searches then read and verify the pages that they need.
     *
     * @param file the file that this index was read from
     */
    public synchronized long pageOutCodes(CodeFile file) {
        long previousBytes = memoryBytes;
        if (!isPagedOut) {
            isPagedOut = true;
            subtrees.forEach(subtree -> subtree.pageOutCodes(file));
            memoryBytes = sumMemoryBytes();
        }
        return previousBytes - memoryBytes;
    }

    public boolean isPagedOut() {
        return isPagedOut;
    }

    public long getId(int row) {
        int position = Arrays.binarySearch(subtreeStarts, Objects.checkIndex(row, getRowCount()));
        return subtrees.get(position >= 0 ? position : -position - 2).getId(row);
    }

    public long[] getIds(int firstRow, int rowCount) {
        long[] ids = new long[rowCount];
        Arrays.setAll(ids, index -> getId(firstRow + index));
        return ids;
    }
}

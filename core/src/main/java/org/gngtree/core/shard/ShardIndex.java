package org.gngtree.core.shard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.core.codes.CodeBasis;
import org.gngtree.core.codes.CodeFile;
import org.gngtree.core.codes.Codebook;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.ReadAheadSource;
import org.jspecify.annotations.Nullable;

/**
 * The verified content of an index file, held on the heap. A row index counts the shard's rows in subtree order, then in
 * leaf order. Attributes are read on demand. Thread-safe.
 */
public final class ShardIndex {
    private final int dimension;
    private final Map<String, ShardColumn> loadedColumns = new ConcurrentHashMap<>();
    private final List<IndexSubtree> subtrees;
    private final int[] subtreeStarts;
    private final ShardSummary summary;
    private volatile long memoryBytes;
    private volatile boolean isPagedOut;

    ShardIndex(List<IndexSubtree> subtrees, ShardSummary summary) {
        dimension = subtrees.getFirst().getCodebook().getBasis().getDimension();
        this.subtrees = List.copyOf(subtrees);

        this.summary = summary;
        subtreeStarts = subtrees.stream()
                .mapToInt(subtree -> subtree.getRoot().firstRow())
                .toArray();
        memoryBytes = sumMemoryBytes();
    }

    private long sumMemoryBytes() {
        return subtrees.stream()
                        .map(IndexSubtree::getCodebook)
                        .distinct()
                        .mapToLong(Codebook::getMemoryBytes)
                        .sum()
                + loadedColumns.values().stream()
                        .mapToLong(ShardColumn::getMemoryBytes)
                        .sum()
                + subtrees.stream().mapToLong(IndexSubtree::getMemoryBytes).sum();
    }

    /**
     * Reads a file of {@link IndexWriter}, except for its attributes. The caller closes {@code source}, which the result does not use.
     *
     * @throws CorruptDataException if any other byte of the file is damaged
     */
    public static ShardIndex open(ByteSource source, String instanceId) throws IOException {
        try (ByteSource buffered = new ReadAheadSource(source)) {
            IndexFormat format = IndexFormat.readFormat(buffered);
            return format == IndexFormat.MONOLITHIC
                    ? MonolithicIndex.readFile(buffered, instanceId)
                    : readParts(buffered, instanceId, format);
        }
    }

    private static ShardIndex readParts(ByteSource source, String instanceId, IndexFormat format) throws IOException {
        format.createHeader(instanceId).checkFile(source);
        IndexDirectory directory = IndexDirectory.readFrom(source, instanceId, format);
        Map<IndexDirectory.Part, Codebook> codebooks = new HashMap<>();
        List<IndexSubtree> subtrees = new ArrayList<>();
        int firstRow = 0;
        for (IndexDirectory.Entry entry : directory.entries()) {
            Codebook codebook = codebooks.get(entry.codebook());
            if (codebook == null) {
                codebook =
                        Codebook.fromBytes(entry.codebook().openReader(source).readFrame());
                codebooks.put(entry.codebook(), codebook);
            }
            subtrees.add(new IndexSubtree(entry.tree().openReader(source), codebook, firstRow, entry));
            firstRow = subtrees.getLast().getRoot().getEndRow();
        }
        return new ShardIndex(subtrees, directory.summary());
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

    public IndexFormat getFormat() {
        return summary.getFormat();
    }

    /** Returns whether the codes of some subtree are along other axes than the input's. */
    public boolean hasRotatedCodes() {
        return subtrees.stream()
                .anyMatch(subtree -> !subtree.getCodebook().getBasis().isPermutation());
    }

    /** Returns the attributes that any subtree stores, in the order of their first occurrence. */
    public List<String> listColumnNames() {
        return subtrees.stream()
                .flatMap(subtree -> subtree.getColumns().stream())
                .map(IndexDirectory.Column::name)
                .distinct()
                .toList();
    }

    /** Reads an attribute from the {@code file} of this index. An unknown {@code name} is null in all rows. */
    public ShardColumn readColumn(String name, ByteSource file) throws IOException {
        Map<Integer, ColumnFrames> framesBySubtree = new HashMap<>();
        for (int index = 0; index < subtrees.size(); index++) {
            for (IndexDirectory.Column column : subtrees.get(index).getColumns()) {
                if (column.name().equals(name)) {
                    framesBySubtree.put(index, column.readFrames(file));
                }
            }
        }
        return new ShardColumn(framesBySubtree);
    }

    /** Like {@link #readColumn}, but keeps the result, which then counts in {@link #getMemoryBytes}. */
    public ShardColumn loadColumn(String name, ByteSource file) throws IOException {
        ShardColumn loaded = findLoadedColumn(name);
        return loaded == null ? insertColumn(name, readColumn(name, file)) : loaded;
    }

    /** Returns the result of an earlier {@link #loadColumn}, unless {@link #pageOutCodes} has freed it. */
    public @Nullable ShardColumn findLoadedColumn(String name) {
        return loadedColumns.get(name);
    }

    private synchronized ShardColumn insertColumn(String name, ShardColumn column) {
        ShardColumn loaded = loadedColumns.computeIfAbsent(name, _ -> column);
        memoryBytes = sumMemoryBytes();
        return loaded;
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
     * Frees the codes, which normally take 6/7 of the memory, and the loaded attributes, and returns the freed bytes. Searches then read and verify the pages that they need.
     *
     * @param file the file that this index was read from
     */
    public synchronized long pageOutCodes(CodeFile file) {
        long previousBytes = memoryBytes;
        if (isPagedOut && loadedColumns.isEmpty()) {
            return 0;
        }
        loadedColumns.clear();
        if (!isPagedOut) {
            isPagedOut = true;
            subtrees.forEach(subtree -> subtree.pageOutCodes(file));
        }
        memoryBytes = sumMemoryBytes();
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

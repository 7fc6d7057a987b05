package org.gngtree.formats;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** One file of an import, cut into chunks of {@code chunkRowCount} rows. Only its last chunk can be shorter. */
public record FileChunks(int firstIndex, long rowCount, int chunkRowCount) {
    /** The rows of a chunk, and their labels or an empty list. */
    public record Chunk(float[] values, List<String> labels) {}

    /** Numbers the chunks of files with {@code rowCounts} consecutively from 0. */
    public static List<FileChunks> planChunks(List<Long> rowCounts, int chunkRowCount) {
        List<FileChunks> plan = new ArrayList<>();
        for (long rowCount : rowCounts) {
            plan.add(new FileChunks(plan.isEmpty() ? 0 : plan.getLast().getEndIndex(), rowCount, chunkRowCount));
        }
        return plan;
    }

    /** Returns the index that follows the file's last chunk. */
    public int getEndIndex() {
        return Math.toIntExact(firstIndex + Math.ceilDiv(rowCount, chunkRowCount));
    }

    /** Returns the number of rows in chunk {@code index}. */
    public int getRowCount(int index) {
        return (int) Math.min(chunkRowCount, rowCount - getFirstRow(index));
    }

    /** Returns the file's chunk indexes in ascending order, except {@code storedIndexes}. */
    public List<Integer> listMissingIndexes(Set<Integer> storedIndexes) {
        return IntStream.range(firstIndex, getEndIndex())
                .filter(index -> !storedIndexes.contains(index))
                .boxed()
                .toList();
    }

    /** Reads chunk {@code index}, which must follow the chunks that {@code cursor} has read. */
    public Chunk readChunk(VectorFile.RowCursor cursor, int index, int maxLabelBytes) throws IOException {
        float[] values = new float[getRowCount(index) * cursor.getFile().dimension()];
        return new Chunk(values, readRows(cursor, index, maxLabelBytes, values));
    }

    /** Like {@link #readChunk}, but stores the rows at the start of {@code destination} and returns their labels. */
    public List<String> readRows(VectorFile.RowCursor cursor, int index, int maxLabelBytes, float[] destination)
            throws IOException {
        long firstRow = getFirstRow(index);
        List<String> labels = cursor.readRows(firstRow, getRowCount(index), destination, 0);
        cursor.checkUnchanged();
        for (int row = 0; row < labels.size(); row++) {
            int labelBytes = labels.get(row).getBytes(StandardCharsets.UTF_8).length;
            if (labelBytes > maxLabelBytes) {
                throw new InvalidVectorFileException(
                        cursor.getFile().input().getLocation(),
                        firstRow + row,
                        "has a label of " + labelBytes + " bytes; the limit is " + maxLabelBytes);
            }
        }
        return labels;
    }

    private long getFirstRow(int index) {
        return (long) (index - firstIndex) * chunkRowCount;
    }
}

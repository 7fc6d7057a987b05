package org.gngtree.formats;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ImportSession;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.formats.reader.InvalidVectorFileException;

/** One file of an import, cut into chunks of {@code chunkRowCount} rows. Only its last chunk can be shorter. */
public record FileChunks(int firstIndex, long rowCount, int chunkRowCount) {
    /** The rows of a chunk, their labels or an empty list, and their attributes in the order of the schema. */
    public record Chunk(float[] values, List<String> labels, List<AttributeColumn> attributes) {}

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
        return readChunk(
                cursor,
                index,
                maxLabelBytes,
                new float[getRowCount(index) * cursor.getFile().dimension()]);
    }

    /** Stores the rows at the start of {@code destination}. */
    public Chunk readChunk(VectorFile.RowCursor cursor, int index, int maxLabelBytes, float[] destination)
            throws IOException {
        VectorFile file = cursor.getFile();
        int count = getRowCount(index);
        List<ColumnBuilder> attributes = createBuilders(file.getSchema());
        // A column of long texts is refused after one batch, before a whole chunk of them exhausts the heap.
        int batchRowCount = file.getSchema().labelColumn() == null && attributes.isEmpty()
                ? count
                : RoundingCheck.getBatchRowCount(file.dimension());
        List<String> labels = new ArrayList<>();
        for (int row = 0; row < count; row += batchRowCount) {
            long firstRow = getFirstRow(index) + row;
            List<String> batchLabels = cursor.readRows(
                    firstRow, Math.min(batchRowCount, count - row), destination, row * file.dimension(), attributes);
            checkLabels(file, firstRow, batchLabels, maxLabelBytes);
            labels.addAll(batchLabels);
            if (attributes.stream().mapToLong(ColumnBuilder::countBytes).sum() > ImportSession.MAX_CHUNK_BYTES) {
                throw new InvalidVectorFileException(
                        file.input().getLocation(),
                        "has more than " + ImportSession.MAX_CHUNK_BYTES + " bytes of attributes in " + count
                                + " consecutive rows; omit the longest columns");
            }
        }
        cursor.checkUnchanged();
        return new Chunk(
                destination,
                labels,
                attributes.stream().map(ColumnBuilder::buildColumn).toList());
    }

    /** Returns a builder for each attribute column of {@code schema}. */
    public static List<ColumnBuilder> createBuilders(DatasetSchema schema) {
        return schema.attributeColumns().stream()
                .map(column ->
                        new ColumnBuilder(AttributeType.valueOf(column.type().name())))
                .toList();
    }

    /** Returns the columns of the result of {@link #createBuilders} by their normalized names, in a modifiable map. */
    public static Map<String, AttributeColumn> buildColumns(DatasetSchema schema, List<ColumnBuilder> builders) {
        Map<String, AttributeColumn> columns = new HashMap<>();
        for (int index = 0; index < builders.size(); index++) {
            columns.put(
                    DatasetSchema.normalizeName(
                            schema.attributeColumns().get(index).name()),
                    builders.get(index).buildColumn());
        }
        return columns;
    }

    static void checkLabels(VectorFile file, long firstRow, List<String> labels, int maxLabelBytes)
            throws InvalidVectorFileException {
        for (int row = 0; row < labels.size(); row++) {
            int labelBytes = labels.get(row).getBytes(StandardCharsets.UTF_8).length;
            if (labelBytes > maxLabelBytes) {
                throw new InvalidVectorFileException(
                        file.input().getLocation(),
                        firstRow + row,
                        "has a label of " + labelBytes + " bytes; the limit is " + maxLabelBytes);
            }
        }
    }

    private long getFirstRow(int index) {
        return (long) (index - firstIndex) * chunkRowCount;
    }
}

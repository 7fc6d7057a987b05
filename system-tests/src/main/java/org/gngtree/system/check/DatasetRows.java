package org.gngtree.system.check;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSource;

/** The rows of a dataset at one time. They are regenerated, so the checker's memory does not depend on their number. */
public record DatasetRows(int dimension, List<RowSegment> segments) implements RowSource {
    DatasetRows withSegment(RowSegment segment) {
        return new DatasetRows(
                dimension, Stream.concat(segments.stream(), Stream.of(segment)).toList());
    }

    DatasetRows withoutFile(long fileId) {
        return new DatasetRows(
                dimension,
                segments.stream().filter(segment -> segment.fileId() != fileId).toList());
    }

    /** Returns these rows, and those that only the later state {@code current} has. */
    DatasetRows addLaterRows(DatasetRows current) {
        return new DatasetRows(
                dimension,
                Stream.concat(segments.stream(), current.segments.stream())
                        .distinct()
                        .toList());
    }

    Optional<RowSegment> findSegment(long rowId) {
        return segments.stream().filter(segment -> segment.containsRow(rowId)).findFirst();
    }

    /** Returns the empty string for a row without a label, or an absent one. */
    String getLabel(long rowId) {
        return findSegment(rowId)
                .map(segment -> segment.rows().getLabel(rowId - segment.firstId()))
                .orElse("");
    }

    /** See {@link org.gngtree.system.history.RowBatch#findValue}. */
    Optional<Object> findValue(String column, long rowId) {
        return findSegment(rowId).map(segment -> segment.rows().findValue(column, rowId - segment.firstId()));
    }

    @Override
    public int getDimension() {
        return dimension;
    }

    @Override
    public long getRowCount() {
        return segments.stream().mapToLong(segment -> segment.rows().rowCount()).sum();
    }

    @Override
    public long getFirstId() {
        return segments.isEmpty() ? 0 : segments.getFirst().firstId();
    }

    @Override
    public long getLastId() {
        return segments.isEmpty() ? -1 : segments.getLast().getEndId() - 1;
    }

    @Override
    public void readBlocks(int maxBlockRowCount, BlockConsumer consumer) throws IOException {
        for (RowSegment segment : segments) {
            Iterator<RowBlock> blocks =
                    segment.streamBlocks(dimension, maxBlockRowCount).iterator();
            while (blocks.hasNext()) {
                consumer.acceptBlock(blocks.next());
            }
        }
    }
}

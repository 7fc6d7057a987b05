package org.gngtree.cluster.build.train;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gngtree.cluster.build.source.Partition;
import org.gngtree.cluster.build.source.SourceFiles;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.HashSample;

/** Reads the live rows of a slice of a local chunk, without payloads. Its methods can block, so they must not run in a unit of work. */
record SliceReader(SourceFiles files, Partition slice, int dimension) {
    /** Reading one row costs about as much as streaming this many bytes. */
    private static final int SINGLE_READ_BYTES = 32 << 10;

    /** Passes all rows to {@code visitor} as background work, in blocks that each overwrite the last. */
    void streamRows(int preferredRowCount, Consumer<RowBlock> visitor) {
        readChunk(Scheduler.WorkClass.BACKGROUND, reader -> {
            reader.forEachBlock(slice.firstRow(), slice.rowCount(), preferredRowCount, visitor);
            return true;
        });
    }

    /** Returns the ascending ids of the rows in {@code sample}. It reads no row. */
    long[] listSampledIds(HashSample sample) {
        Chunk chunk = slice.chunk();
        ChunkIds chunkIds = chunk.hasGaps() || !chunk.deletions().isEmpty()
                ? readChunk(Scheduler.WorkClass.DISK, ChunkReader::getIds)
                : ChunkIds.createConsecutive(chunk.rowCount());
        long firstId = chunk.findFirstLiveId();
        return files.node()
                .scheduler()
                .runWork(
                        Scheduler.WorkClass.BACKGROUND,
                        () -> IntStream.range(slice.firstRow(), slice.firstRow() + slice.rowCount())
                                .mapToLong(row -> firstId + chunkIds.getOffset(row))
                                .filter(id -> sample.computeRank(id) < sample.getRankLimit())
                                .toArray());
    }

    /** Returns the rows with the ascending {@code ids}, in that order. */
    RowBlock readRows(long[] ids) {
        RowBlock rows = new RowBlock(dimension, ids.length);
        if (ids.length == 0) {
            return rows;
        }
        long firstId = slice.chunk().findFirstLiveId();
        long spanBytes = (ids[ids.length - 1] - ids[0]) * dimension * Float.BYTES;
        boolean isSparse = spanBytes > (ids.length - 1L) * SINGLE_READ_BYTES;
        // Under query load, a background thread would wait for the processor after each short read.
        return readChunk(isSparse ? Scheduler.WorkClass.DISK : Scheduler.WorkClass.BACKGROUND, reader -> {
            ChunkIds chunkIds = reader.getIds();
            int[] rowIndexes = Arrays.stream(ids)
                    .mapToInt(id -> chunkIds.findRow((int) (id - firstId)))
                    .toArray();
            if (isSparse) {
                for (int row : rowIndexes) {
                    rows.addRows(reader.readRow(row));
                }
            } else {
                int rowCount = rowIndexes[ids.length - 1] - rowIndexes[0] + 1;
                reader.forEachBlock(rowIndexes[0], rowCount, block -> copyRows(block, ids, rows));
            }
            return rows;
        });
    }

    private static void copyRows(RowBlock block, long[] ids, RowBlock destination) {
        for (int row = 0; row < block.getRowCount(); row++) {
            if (block.getId(row) == ids[destination.getRowCount()]) {
                destination.addRow(block, row);
            }
        }
    }

    private <T> T readChunk(Scheduler.WorkClass workClass, ChunkReader.Action<T> action) {
        return files.readChunk(slice.chunk(), dimension, workClass, action);
    }
}

package org.gngtree.cluster.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.ChunkFile;

/** Reads the live rows of a local chunk in blocks that reuse one buffer. Row indexes count only those rows. It is valid only inside {@link #readChunk}. */
public final class ChunkReader {
    /** Fits the processor's second-level cache. */
    private static final int BLOCK_BYTES = 256 << 10;

    private static final int MAX_BLOCK_BYTES = 8 << 20;

    /** A chunk up to this size uses the page cache, because a direct read costs more than its rows. */
    private static final int MAX_CACHED_BYTES = 128 << 10;

    private final ChunkFile file;
    private final Chunk chunk;
    private final int dimension;

    /** The indexes of the deleted rows in the file, ascending. */
    private final int[] deletedRows;

    private ChunkReader(ChunkFile file, Chunk chunk, long[] deletedIds, int dimension) {
        deletedRows = Arrays.stream(deletedIds)
                .mapToInt(id -> file.getIds().findRow((int) (id - chunk.firstId())))
                .filter(row -> row >= 0)
                .toArray();
        int storedRowCount = file.getRowCount();
        if (storedRowCount - deletedRows.length != chunk.countLiveRows()) {
            throw new IllegalArgumentException("deletedIds has %d rows of %s, expected %d"
                    .formatted(deletedRows.length, chunk.blobName(), storedRowCount - chunk.countLiveRows()));
        }
        this.file = file;
        this.chunk = chunk;
        this.dimension = dimension;
    }

    /** Runs {@code action} on {@code chunk}, whose deletions have the ascending {@code deletedIds}, as background work. */
    public static <T> T readChunk(BlobStore store, Chunk chunk, long[] deletedIds, int dimension, Action<T> action) {
        return readChunk(store, chunk, deletedIds, dimension, Scheduler.WorkClass.BACKGROUND, action);
    }

    /** Runs {@code action} on {@code chunk} as work of {@code workClass}. */
    public static <T> T readChunk(
            BlobStore store,
            Chunk chunk,
            long[] deletedIds,
            int dimension,
            Scheduler.WorkClass workClass,
            Action<T> action) {
        String name = chunk.blobName();
        BlobStore.FileReader<T> reader =
                source -> action.readRows(new ChunkReader(ChunkFile.open(source, name), chunk, deletedIds, dimension));
        return (long) chunk.rowCount() * dimension * Float.BYTES <= MAX_CACHED_BYTES
                ? store.readBlob(name, workClass, reader)
                : store.streamBlob(name, workClass, reader);
    }

    /** Like {@link #readChunk}, but reads the partial file of a lost chunk instead. Throws unless that has every live row. */
    public static <T> T readSurvivingRows(
            BlobStore store,
            String fileName,
            Chunk chunk,
            long[] deletedIds,
            int dimension,
            Scheduler.WorkClass workClass,
            Action<T> action) {
        return store.streamBlob(fileName, workClass, source -> {
            ChunkFile file = ChunkFile.open(source, fileName);
            int blockRowCount = chooseBlockRowCount(0, dimension);
            long contentHash = 0;
            for (int start = 0; start < file.getRowCount(); start += blockRowCount) {
                contentHash += InputChecksum.sumContents(
                        chunk.firstId(),
                        file.readRows(start, Math.min(blockRowCount, file.getRowCount() - start), chunk.firstId()),
                        id -> Arrays.binarySearch(deletedIds, id) < 0);
            }
            if (contentHash != chunk.computeLiveContentHash()) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "live rows of " + chunk.blobName() + " are lost");
            }
            return action.readRows(new ChunkReader(file, chunk, deletedIds, dimension));
        });
    }

    /** Returns the size of the blocks for work that is efficient from {@code preferredRowCount} rows. */
    public static int chooseBlockRowCount(int preferredRowCount, int dimension) {
        int rowBytes = dimension * Float.BYTES;
        return Math.clamp(preferredRowCount, BLOCK_BYTES / rowBytes, MAX_BLOCK_BYTES / rowBytes);
    }

    /** Returns one row of the chunk. */
    public RowBlock readRow(int row) throws IOException {
        return file.readRows(findStoredRow(row), 1, chunk.firstId());
    }

    /** Passes {@code rowCount} rows from {@code firstRow} to {@code consumer}, in blocks that each overwrite the last. */
    public void forEachBlock(int firstRow, int rowCount, Consumer<RowBlock> consumer) throws IOException {
        forEachBlock(firstRow, rowCount, 0, consumer);
    }

    /** Like {@link #forEachBlock(int, int, Consumer)}, for work that is efficient from {@code preferredRowCount} rows. */
    public void forEachBlock(int firstRow, int rowCount, int preferredRowCount, Consumer<RowBlock> consumer)
            throws IOException {
        int blockRowCount = chooseBlockRowCount(preferredRowCount, dimension);
        int firstStoredRow = findStoredRow(firstRow);
        int storedRowCount = rowCount == 0 ? 0 : findStoredRow(firstRow + rowCount - 1) + 1 - firstStoredRow;
        RowBlock block = new RowBlock(dimension, Math.min(storedRowCount, blockRowCount));
        file.streamRows(firstStoredRow, storedRowCount, block.getValues(), (start, count) -> {
            block.clear();
            block.reserveRows(count);
            file.getIds().numberRows(chunk.firstId(), start, block);
            removeDeletedRows(start, block);
            if (block.getRowCount() > 0) {
                consumer.accept(block);
            }
        });
    }

    /** Returns the ids of the live rows, as offsets from {@link Chunk#findFirstLiveId}. */
    public ChunkIds getIds() {
        return deletedRows.length == 0
                ? file.getIds()
                : ChunkIds.fromIds(IntStream.range(0, chunk.countLiveRows())
                        .mapToLong(row -> file.getIds().getOffset(findStoredRow(row)))
                        .toArray());
    }

    /** Like {@link #forEachBlock}, and returns the checksums of the rows. */
    public InputChecksum sumRows(int firstRow, int rowCount, Consumer<RowBlock> consumer) throws IOException {
        List<InputChecksum> checksums = new ArrayList<>();
        forEachBlock(firstRow, rowCount, consumer.andThen(block -> checksums.add(InputChecksum.sumRows(chunk, block))));
        return checksums.stream().reduce(InputChecksum.EMPTY, InputChecksum::addChecksum);
    }

    /** Returns the index in the file of the live row {@code row}. */
    private int findStoredRow(int row) {
        int low = 0;
        for (int high = deletedRows.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (deletedRows[middle] - middle <= row) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return row + low;
    }

    /** {@code block} has the rows of the file from {@code firstStoredRow} on. */
    private void removeDeletedRows(int firstStoredRow, RowBlock block) {
        int position = Arrays.binarySearch(deletedRows, firstStoredRow);
        position = position >= 0 ? position : -position - 1;
        if (position == deletedRows.length || deletedRows[position] >= firstStoredRow + block.getRowCount()) {
            return;
        }
        int liveCount = 0;
        for (int row = 0; row < block.getRowCount(); row++) {
            if (position < deletedRows.length && deletedRows[position] == firstStoredRow + row) {
                position++;
            } else {
                block.copyRows(block, row, liveCount++, 1);
            }
        }
        block.clear();
        block.reserveRows(liveCount);
    }

    /** Work on one chunk. */
    @FunctionalInterface
    public interface Action<T> {
        T readRows(ChunkReader reader) throws IOException;
    }
}

package org.gngtree.cluster.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.ChunkFile;

/** Reads the rows of a local chunk in blocks that reuse one buffer. It is valid only inside {@link #readChunk}. */
public final class ChunkReader {
    /** Fits the processor's second-level cache. */
    private static final int BLOCK_BYTES = 256 << 10;

    private static final int MAX_BLOCK_BYTES = 8 << 20;

    /** A chunk up to this size uses the page cache, because a direct read costs more than its rows. */
    private static final int MAX_CACHED_BYTES = 128 << 10;

    private final ChunkFile file;
    private final Chunk chunk;
    private final int dimension;

    private ChunkReader(ChunkFile file, Chunk chunk, int dimension) {
        this.file = file;
        this.chunk = chunk;
        this.dimension = dimension;
    }

    /** Runs {@code action} on {@code chunk} as background work. */
    public static <T> T readChunk(BlobStore store, Chunk chunk, int dimension, Action<T> action) {
        return readChunk(store, chunk, dimension, Scheduler.WorkClass.BACKGROUND, action);
    }

    /** Runs {@code action} on {@code chunk} as work of {@code workClass}. */
    public static <T> T readChunk(
            BlobStore store, Chunk chunk, int dimension, Scheduler.WorkClass workClass, Action<T> action) {
        String name = chunk.blobName();
        BlobStore.FileReader<T> reader =
                source -> action.readRows(new ChunkReader(ChunkFile.open(source, name), chunk, dimension));
        return (long) chunk.rowCount() * dimension * Float.BYTES <= MAX_CACHED_BYTES
                ? store.readBlob(name, workClass, reader)
                : store.streamBlob(name, workClass, reader);
    }

    /** Returns one row of the chunk. */
    public RowBlock readRow(int row) throws IOException {
        return file.readRows(row, 1, chunk.firstId());
    }

    /** Passes {@code rowCount} rows from {@code firstRow} to {@code consumer}, in blocks that each overwrite the last. */
    public void forEachBlock(int firstRow, int rowCount, Consumer<RowBlock> consumer) throws IOException {
        forEachBlock(firstRow, rowCount, 0, consumer);
    }

    /** Like {@link #forEachBlock(int, int, Consumer)}, for work that is efficient from {@code preferredRowCount} rows. */
    public void forEachBlock(int firstRow, int rowCount, int preferredRowCount, Consumer<RowBlock> consumer)
            throws IOException {
        int rowBytes = dimension * Float.BYTES;
        int blockRowCount = Math.clamp(preferredRowCount, BLOCK_BYTES / rowBytes, MAX_BLOCK_BYTES / rowBytes);
        RowBlock block = new RowBlock(dimension, Math.min(rowCount, blockRowCount));
        file.streamRows(firstRow, rowCount, block.getValues(), (start, count) -> {
            block.clear();
            block.reserveRows(count);
            file.getIds().numberRows(chunk.firstId(), start, block);
            consumer.accept(block);
        });
    }

    public ChunkIds getIds() {
        return file.getIds();
    }

    /** Like {@link #forEachBlock}, and returns the checksums of the rows. */
    public InputChecksum sumRows(int firstRow, int rowCount, Consumer<RowBlock> consumer) throws IOException {
        List<InputChecksum> checksums = new ArrayList<>();
        forEachBlock(firstRow, rowCount, consumer.andThen(block -> checksums.add(InputChecksum.sumRows(chunk, block))));
        return checksums.stream().reduce(InputChecksum.EMPTY, InputChecksum::addChecksum);
    }

    /** Work on one chunk. */
    @FunctionalInterface
    public interface Action<T> {
        T readRows(ChunkReader reader) throws IOException;
    }
}

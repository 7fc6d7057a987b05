package org.gngtree.cluster.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.ChunkFile;

/** Reads the rows of a local chunk in blocks that reuse one buffer. It is valid only inside {@link #readChunk}. */
public final class ChunkReader {
    /** Fits the processor's second-level cache. */
    private static final int BLOCK_BYTES = 256 << 10;

    private static final int MAX_BLOCK_BYTES = 8 << 20;

    private final ChunkFile file;
    private final Chunk chunk;
    private final int dimension;
    private float[] buffer = new float[0];

    private ChunkReader(ChunkFile file, Chunk chunk, int dimension) {
        this.file = file;
        this.chunk = chunk;
        this.dimension = dimension;
    }

    /** Runs {@code action} on {@code chunk} as background work. */
    public static <T> T readChunk(BlobStore store, Chunk chunk, int dimension, Action<T> action) {
        return store.streamBlob(
                chunk.blobName(),
                Scheduler.WorkClass.BACKGROUND,
                source -> action.readRows(new ChunkReader(ChunkFile.open(source, chunk.blobName()), chunk, dimension)));
    }

    /** Returns the number of rows that are best read at once. */
    public int getBlockRowCount() {
        return BLOCK_BYTES / Float.BYTES / dimension;
    }

    /** Returns the number of rows to read at once for work that is efficient from {@code preferredRowCount} rows. */
    public int getBlockRowCount(int preferredRowCount) {
        return Math.clamp(preferredRowCount, getBlockRowCount(), MAX_BLOCK_BYTES / Float.BYTES / dimension);
    }

    /** Returns rows of the chunk in a block that the next call overwrites. */
    public RowBlock readBlock(int firstRow, int rowCount) throws IOException {
        if (buffer.length != rowCount * dimension) {
            buffer = new float[rowCount * dimension];
        }
        file.readRows(firstRow, rowCount, buffer);
        return RowBlock.wrap(dimension, chunk.firstId() + firstRow, buffer);
    }

    /** Passes {@code rowCount} rows from {@code firstRow} to {@code consumer}, block by block. */
    public void forEachBlock(int firstRow, int rowCount, Consumer<RowBlock> consumer) throws IOException {
        for (int offset = 0; offset < rowCount; offset += getBlockRowCount()) {
            consumer.accept(readBlock(firstRow + offset, Math.min(getBlockRowCount(), rowCount - offset)));
        }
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

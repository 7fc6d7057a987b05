package org.gngtree.core.shard;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ObjIntConsumer;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.FloatCodec;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.io.SectionWriter;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of input rows without ids. Rows are checksummed in blocks of about 1 KiB, so reading a sparse sample
 * costs little more than the sample. Thread-safe.
 */
public final class ChunkFile implements Closeable {
    private static final String FORMAT_NAME = "chunk";
    private static final int VERSION_INITIAL = 1;

    private final ByteSource source;
    private final int dimension;
    private final BlockLayout layout;
    private final AtomicReference<@Nullable RecordReader> spareReader = new AtomicReference<>();

    private ChunkFile(ByteSource source, int dimension, BlockLayout layout) {
        this.source = source;
        this.dimension = dimension;
        this.layout = layout;
    }

    /** Writes the header, a frame with int32 dimension and int32 row count, and one record of float32 values per row. */
    public static void write(OutputStream output, String instanceId, int dimension, float[] values) throws IOException {
        if (dimension < 1 || dimension > RowBlock.MAX_DIMENSION || values.length % dimension != 0) {
            throw new IllegalArgumentException("dimension must be 1 to %d and divide the value count %d, got %d"
                    .formatted(RowBlock.MAX_DIMENSION, values.length, dimension));
        }
        int rowCount = values.length / dimension;
        SectionWriter writer = new SectionWriter(output, createHeader(instanceId));
        writer.writeFrame(Buffers.allocate(2 * Integer.BYTES)
                .putInt(dimension)
                .putInt(rowCount)
                .array());
        writer.writeRecords(
                dimension * Float.BYTES,
                rowCount,
                (row, bytes, offset) -> FloatCodec.encodeFloats(values, row * dimension, bytes, offset, dimension));
    }

    /** Checks the header and the file size. Rows are verified as they are read. */
    public static ChunkFile open(ByteSource source, String instanceId) throws IOException {
        SectionReader reader = new SectionReader(source, createHeader(instanceId));
        ByteBuffer shape = Buffers.wrap(reader.readFrame());
        int dimension = shape.getInt();
        BlockLayout layout = reader.skipRecords(dimension * Float.BYTES, shape.getInt());
        reader.checkEndOfFile();
        return new ChunkFile(source, dimension, layout);
    }

    /** Opens a file of a known shape without any check, so that its intact blocks can be read. */
    public static ChunkFile openDamaged(ByteSource source, String instanceId, int dimension, int rowCount)
            throws IOException {
        SectionReader reader = SectionReader.openDamaged(source, createHeader(instanceId));
        reader.skipFrame(2 * Integer.BYTES);
        return new ChunkFile(source, dimension, reader.skipRecords(dimension * Float.BYTES, rowCount));
    }

    public int getDimension() {
        return dimension;
    }

    public int getRowCount() {
        return layout.recordCount();
    }

    /** Reads consecutive rows. The first row that is read, {@code firstRow}, gets the id {@code firstId}. */
    public RowBlock readRows(int firstRow, int rowCount, long firstId) throws IOException {
        float[] values = new float[rowCount * dimension];
        readRows(firstRow, rowCount, values);
        return RowBlock.wrap(dimension, firstId, values);
    }

    /** Reads consecutive rows to the start of {@code destination}. */
    public void readRows(int firstRow, int rowCount, float[] destination) throws IOException {
        Objects.checkFromIndexSize(firstRow, rowCount, getRowCount());
        // Taking the spare reader saves allocating and zeroing its buffer.
        RecordReader reader = Objects.requireNonNullElseGet(spareReader.getAndSet(null), RecordReader::new);
        int blockRowCount = layout.getBlockRecordCount();
        int endRow = firstRow + rowCount;
        for (int row = firstRow; row < endRow; ) {
            int loadEnd = row + Math.min(endRow - row, RecordReader.getMaxLoadCount(layout));
            reader.loadRecords(source, layout, row, loadEnd);
            while (row < loadEnd) {
                int count = Math.min(loadEnd - row, blockRowCount - row % blockRowCount);
                int offset = reader.locateRecord(row);
                FloatCodec.decodeFloats(
                        reader.getBytes(), offset, destination, (row - firstRow) * dimension, count * dimension);
                row += count;
            }
        }
        spareReader.set(reader);
    }

    /** Reads scattered rows; see {@link RecordReader#visitRows}. */
    public void visitRows(int[] rows, ObjIntConsumer<float[]> visitor) throws IOException {
        // The spare reader is not used, because its buffer would stay with each of many open files.
        new RecordReader().visitRows(source, layout, rows, visitor);
    }

    /** Closes the source. */
    @Override
    public void close() throws IOException {
        source.close();
    }

    private static FileHeader createHeader(String instanceId) {
        return new FileHeader(FORMAT_NAME, VERSION_INITIAL, instanceId);
    }
}

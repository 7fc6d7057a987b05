package org.gngtree.core.shard;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.function.ObjIntConsumer;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.FloatCodec;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.io.SectionWriter;

/**
 * An immutable file of input rows without ids. Rows are checksummed in blocks of about 1 KiB, so reading a sparse sample
 * costs little more than the sample. Thread-safe.
 */
public final class ChunkFile implements Closeable {
    private static final String FORMAT_NAME = "chunk";
    private static final int VERSION_INITIAL = 1;

    /** Covers the longest header and the first frame, whose five fields would otherwise take one direct read each. */
    private static final int PREFIX_SIZE = 1024;

    private final ByteSource source;
    private final int dimension;
    private final BlockLayout layout;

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
        writer.writeBlocks(
                dimension * Float.BYTES,
                rowCount,
                (row, count, bytes, offset) ->
                        FloatCodec.encodeFloats(values, row * dimension, bytes, offset, count * dimension));
    }

    /** Checks the header and the file size. Rows are verified as they are read. */
    public static ChunkFile open(ByteSource source, String instanceId) throws IOException {
        long size = source.getSize();
        byte[] prefix = new byte[(int) Math.min(size, PREFIX_SIZE)];
        source.readFully(0, ByteBuffer.wrap(prefix));
        ByteBuffer shape =
                Buffers.wrap(new SectionReader(new ArrayByteSource(prefix), createHeader(instanceId)).readFrame());
        ChunkFile file = openDamaged(source, instanceId, shape.getInt(), shape.getInt());
        if (file.layout.getEndPosition() != size) {
            throw new CorruptDataException(
                    "file has %d bytes, expected %d".formatted(size, file.layout.getEndPosition()));
        }
        return file;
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
        RecordReader.readRows(source, layout, firstRow, firstRow + rowCount, destination);
    }

    /** Reads consecutive rows in batches; see {@link RecordReader#streamRows}. */
    public void streamRows(int firstRow, int rowCount, float[] buffer, RecordReader.BatchVisitor visitor)
            throws IOException {
        RecordReader.streamRows(source, layout, firstRow, firstRow + rowCount, buffer, visitor);
    }

    /**
     * Reads scattered rows; see {@link RecordReader#visitRows}. It does not prefetch them, because that maps the file, and
     * unmapping thousands of chunks per query stalls all threads.
     */
    public void visitRows(int[] rows, ObjIntConsumer<float[]> visitor) throws IOException {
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

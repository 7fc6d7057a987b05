package org.gngtree.core.shard;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.function.ObjIntConsumer;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.ChunkIds;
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
 * An immutable file of input rows and their {@link ChunkIds}. Rows are checksummed in blocks of about 1 KiB, so reading a sparse sample
 * costs little more than the sample. Thread-safe.
 */
public final class ChunkFile implements Closeable {
    private static final String FORMAT_NAME = "chunk";
    private static final int VERSION_INITIAL = 1;

    /** Adds a frame of ids. A chunk without gaps has the initial version, so that restoring it yields the recorded bytes. */
    private static final int VERSION_ID_GAPS = 2;

    /** Covers the longest header and the first frame, whose five fields would otherwise take one direct read each. */
    private static final int PREFIX_SIZE = 1024;

    private final ByteSource source;
    private final int dimension;
    private final ChunkIds ids;
    private final BlockLayout layout;

    private ChunkFile(ByteSource source, int dimension, ChunkIds ids, SectionReader reader) throws IOException {
        this.source = source;
        this.dimension = dimension;
        this.ids = ids;
        layout = reader.skipRecords(dimension * Float.BYTES, ids.getRowCount());
    }

    /** Writes rows with consecutive ids. */
    public static void write(OutputStream output, String instanceId, int dimension, float[] values) throws IOException {
        if (dimension < 1 || dimension > RowBlock.MAX_DIMENSION || values.length % dimension != 0) {
            throw new IllegalArgumentException("dimension must be 1 to %d and divide the value count %d, got %d"
                    .formatted(RowBlock.MAX_DIMENSION, values.length, dimension));
        }
        write(output, instanceId, dimension, values, ChunkIds.createConsecutive(values.length / dimension));
    }

    /**
     * Writes the header, a frame with int32 dimension and int32 row count, a frame with {@code ids} if they have gaps, and
     * one record of float32 values per id.
     */
    public static void write(OutputStream output, String instanceId, int dimension, float[] values, ChunkIds ids)
            throws IOException {
        int rowCount = ids.getRowCount();
        SectionWriter writer = new SectionWriter(output, createHeader(instanceId, ids.hasGaps()));
        writer.writeFrame(Buffers.allocate(2 * Integer.BYTES)
                .putInt(dimension)
                .putInt(rowCount)
                .array());
        if (ids.hasGaps()) {
            writer.writeFrame(ids.toBytes());
        }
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
        ByteSource prefixSource = new ArrayByteSource(prefix);
        boolean hasGaps = FileHeader.readHeader(prefixSource).formatVersion() >= VERSION_ID_GAPS;
        ByteBuffer shape = Buffers.wrap(new SectionReader(prefixSource, createHeader(instanceId, hasGaps)).readFrame());
        int dimension = shape.getInt();
        ChunkFile file = hasGaps
                ? openDamagedWithGaps(source, instanceId, dimension)
                : openDamaged(source, instanceId, dimension, shape.getInt());
        if (file.layout.getEndPosition() != size) {
            throw new CorruptDataException(
                    "file has %d bytes, expected %d".formatted(size, file.layout.getEndPosition()));
        }
        return file;
    }

    /** Opens a file of a known shape and consecutive ids without any check, so that its intact blocks can be read. */
    public static ChunkFile openDamaged(ByteSource source, String instanceId, int dimension, int rowCount)
            throws IOException {
        return new ChunkFile(
                source, dimension, ChunkIds.createConsecutive(rowCount), skipShape(source, instanceId, false));
    }

    /** Like {@link #openDamaged}, for a file with id gaps. Only its frame of ids must be intact. */
    public static ChunkFile openDamagedWithGaps(ByteSource source, String instanceId, int dimension)
            throws IOException {
        SectionReader reader = skipShape(source, instanceId, true);
        return new ChunkFile(source, dimension, ChunkIds.fromBytes(reader.readFrame()), reader);
    }

    private static SectionReader skipShape(ByteSource source, String instanceId, boolean hasGaps) throws IOException {
        SectionReader reader = SectionReader.openDamaged(source, createHeader(instanceId, hasGaps));
        reader.skipFrame(2 * Integer.BYTES);
        return reader;
    }

    public ChunkIds getIds() {
        return ids;
    }

    public int getDimension() {
        return dimension;
    }

    public int getRowCount() {
        return layout.recordCount();
    }

    /** Reads consecutive rows with their ids, given that row 0 has the id {@code firstId}. */
    public RowBlock readRows(int firstRow, int rowCount, long firstId) throws IOException {
        RowBlock rows = new RowBlock(dimension, rowCount);
        rows.reserveRows(rowCount);
        readRows(firstRow, rowCount, rows.getValues());
        ids.numberRows(firstId, firstRow, rows);
        return rows;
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

    private static FileHeader createHeader(String instanceId, boolean hasGaps) {
        return new FileHeader(FORMAT_NAME, hasGaps ? VERSION_ID_GAPS : VERSION_INITIAL, instanceId);
    }
}

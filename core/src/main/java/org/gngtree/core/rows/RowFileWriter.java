package org.gngtree.core.rows;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.FloatCodec;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.shard.SubtreeSummary;
import org.gngtree.core.tree.Subtree;

/**
 * Writes a {@link RowFile}: the header, one section of float32 records per subtree, and an empty frame. Each subtree's hash
 * extends the salt of all later checksums, so the checksum of the last frame identifies the content of the whole file. The
 * caller flushes and closes the output.
 */
public final class RowFileWriter {
    private static final String FORMAT_NAME = "rows";
    private static final int VERSION_INITIAL = 1;

    private final SectionWriter writer;

    /** Writes the header. The caller then writes the shard's subtrees in order, and the trailer. */
    public RowFileWriter(OutputStream output, String instanceId) throws IOException {
        writer = new SectionWriter(output, createHeader(instanceId));
    }

    /** Writes the row file of a whole shard. */
    public static void write(OutputStream output, String instanceId, List<Subtree> subtrees) throws IOException {
        RowFileWriter file = new RowFileWriter(output, instanceId);
        for (Subtree subtree : subtrees) {
            file.writeSubtree(subtree);
        }
        file.writeTrailer();
    }

    public void writeSubtree(Subtree subtree) throws IOException {
        int[] rowOrder = subtree.rowOrder();
        startSubtree(subtree.root().hash());
        writeRows(subtree.rows(), subtree.root().rowCount(), record -> rowOrder[record]);
    }

    public void writeTrailer() throws IOException {
        writer.writeFrame(new byte[0]);
    }

    void startSubtree(byte[] subtreeHash) {
        writer.extendSalt(getContentKey(subtreeHash));
    }

    /** Continues the subtree's section. {@code rowCount} must fill whole blocks, unless these are its last rows. */
    void writeRows(RowBlock rows, int rowCount, IntUnaryOperator rowOrder) throws IOException {
        float[] values = rows.getValues();
        int dimension = rows.getDimension();
        writer.writeRecords(
                dimension * Float.BYTES,
                rowCount,
                (record, bytes, offset) -> FloatCodec.encodeFloats(
                        values, rowOrder.applyAsInt(record) * dimension, bytes, offset, dimension));
    }

    static FileHeader createHeader(String instanceId) {
        return new FileHeader(FORMAT_NAME, VERSION_INITIAL, instanceId);
    }

    static long getContentKey(byte[] subtreeHash) {
        return Buffers.wrap(subtreeHash).getLong();
    }

    static int getRecordSize(SubtreeSummary subtree) {
        return subtree.region().box().lower().length * Float.BYTES;
    }
}

package org.gngtree.core.shard;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.io.SectionWriter;

/**
 * The end of a file since {@link IndexFormat#RELOCATABLE}: a frame with the summary, a frame with the entries, and a footer with the int64
 * position of the first.
 *
 * <p>An entry locates its codebook and its tree, each by int64 key, position and size. Its int64 attribute checksum and int32 column
 * count follow, and for each column the int32 size and UTF-8 of its name, uint8 type (0 string, 1 integer, 2 date) and its part.
 *
 * @param entries one for each subtree
 */
public record IndexDirectory(ShardSummary summary, List<Entry> entries) {
    /** Reads the header and the directory, and checks nothing else of the file. */
    public static IndexDirectory readFrom(ByteSource source, String instanceId) throws IOException {
        return readFrom(source, instanceId, IndexFormat.readFormat(source));
    }

    /** Like the method above, for a file whose header may be damaged. */
    static IndexDirectory readFrom(ByteSource source, String instanceId, IndexFormat format) throws IOException {
        FileHeader header = format.createHeader(instanceId);
        long position = Buffers.wrap(
                        SectionReader.openAtPosition(source, header, 0).readFooter(Long.BYTES))
                .getLong();
        SectionReader reader = SectionReader.openAtPosition(source, header, position);
        ShardSummary summary = ShardSummary.fromBytes(reader.readFrame());
        ByteBuffer buffer = Buffers.wrap(reader.readFrame());
        List<Entry> entries = new ArrayList<>();
        while (buffer.hasRemaining()) {
            entries.add(Entry.readFrom(buffer));
        }
        return new IndexDirectory(summary, List.copyOf(entries));
    }

    void writeTo(SectionWriter writer) throws IOException {
        long position = writer.getPosition();
        writer.writeFrame(summary.toBytes());
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        entries.forEach(entry -> entry.writeTo(bytes));
        writer.writeFrame(bytes.toByteArray());
        writer.writeFooter(Buffers.allocate(Long.BYTES).putLong(position).array());
    }

    /** Consecutive frames whose checksums depend on {@code key} alone, so that they are valid at any position of any file. */
    public record Part(long key, long position, long size) {
        private static final int SIZE_BYTES = 3 * Long.BYTES;

        public SectionReader openReader(ByteSource source) {
            return SectionReader.openPart(source, key, position, size);
        }

        private static Part readFrom(ByteBuffer buffer) {
            return new Part(buffer.getLong(), buffer.getLong(), buffer.getLong());
        }

        private void writeTo(ByteBuffer buffer) {
            buffer.putLong(key).putLong(position).putLong(size);
        }
    }

    /**
     * The parts of one subtree.
     *
     * @param codebook one frame, which subtrees may share; its key is the codebook's hash
     * @param tree the nodes, two frames for each segment, the ids and the ball
     */
    public record Entry(Part codebook, Part tree, long attributeChecksum, List<Column> columns) {
        private static Entry readFrom(ByteBuffer buffer) {
            Part codebook = Part.readFrom(buffer);
            Part tree = Part.readFrom(buffer);
            long attributeChecksum = buffer.getLong();
            List<Column> columns = new ArrayList<>();
            for (int columnCount = buffer.getInt(); columns.size() < columnCount; ) {
                columns.add(Column.readFrom(buffer));
            }
            return new Entry(codebook, tree, attributeChecksum, List.copyOf(columns));
        }

        private void writeTo(ByteArrayOutputStream output) {
            output.writeBytes(Buffers.encode(2 * Part.SIZE_BYTES + Long.BYTES + Integer.BYTES, buffer -> {
                codebook.writeTo(buffer);
                tree.writeTo(buffer);
                buffer.putLong(attributeChecksum).putInt(columns.size());
            }));
            columns.forEach(column -> output.writeBytes(column.toBytes()));
        }
    }

    /** The location of one subtree's {@link ColumnFrames}. */
    public record Column(String name, AttributeType type, Part part) {
        /** The index of a type is its stored code. */
        private static final List<AttributeType> TYPES =
                List.of(AttributeType.STRING, AttributeType.INTEGER, AttributeType.DATE);

        public ColumnFrames readFrames(ByteSource source) throws IOException {
            SectionReader reader = part.openReader(source);
            byte[] header = reader.readFrame();
            List<byte[]> segments = new ArrayList<>();
            while (reader.getPayloadPosition() < part.position + part.size) {
                segments.add(reader.readFrame());
            }
            return new ColumnFrames(name, type, header, List.copyOf(segments));
        }

        private static Column readFrom(ByteBuffer buffer) {
            byte[] name = new byte[buffer.getInt()];
            buffer.get(name);
            return new Column(new String(name, StandardCharsets.UTF_8), TYPES.get(buffer.get()), Part.readFrom(buffer));
        }

        private byte[] toBytes() {
            byte[] text = name.getBytes(StandardCharsets.UTF_8);
            return Buffers.encode(
                    Integer.BYTES + text.length + 1 + Part.SIZE_BYTES,
                    buffer -> part.writeTo(buffer.putInt(text.length).put(text).put((byte) TYPES.indexOf(type))));
        }
    }
}

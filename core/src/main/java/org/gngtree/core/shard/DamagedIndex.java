package org.gngtree.core.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.SectionReader;

/** The ids and the summary of an index file that {@link ShardIndex} refuses. They are verified; its other frames are skipped. */
public final class DamagedIndex {
    private final NavigableMap<Integer, IdColumn> idsByFirstRow = new TreeMap<>();
    private final ShardSummary summary;

    /** @throws CorruptDataException if the damage affects the nodes, the ids, the summary or the size of a frame */
    public DamagedIndex(ByteSource source, String instanceId) throws IOException {
        SectionReader reader = SectionReader.openDamaged(source, IndexWriter.createHeader(instanceId));
        ByteBuffer shape = Buffers.wrap(reader.readFrame());
        int dimension = shape.getInt();
        int subtreeCount = shape.getInt();
        reader.extendSalt(shape.getLong());
        reader.skipFrame();
        for (int row = 0; idsByFirstRow.size() < subtreeCount; ) {
            IndexNode root = IndexNode.readFrom(Buffers.wrap(reader.readFrame()), dimension, row);
            idsByFirstRow.put(row, new IdColumn(root, reader.readFrame()));
            // Each segment has two frames, and the ball of the subtree has one.
            long skippedFrameCount =
                    2 * SegmentSpan.divideNode(root).streamSegments().count() + 1;
            for (long index = 0; index < skippedFrameCount; index++) {
                reader.skipFrame();
            }
            row = root.getEndRow();
        }
        summary = ShardSummary.fromBytes(reader.readFrame());
    }

    public ShardSummary getSummary() {
        return summary;
    }

    /** See {@link ShardIndex#getId}. */
    public long getId(int row) {
        return Objects.requireNonNull(idsByFirstRow.floorEntry(row)).getValue().getId(row);
    }
}

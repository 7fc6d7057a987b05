package org.gngtree.core.shard;

import java.io.IOException;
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

    /** @throws CorruptDataException if the damage affects the nodes, the ids, the summary, the directory or the size of a frame */
    public DamagedIndex(ByteSource source, String instanceId, IndexFormat format) throws IOException {
        summary = format == IndexFormat.MONOLITHIC
                ? readMonolithicFile(source, instanceId)
                : readRelocatableFile(source, instanceId, format);
    }

    private ShardSummary readMonolithicFile(ByteSource source, String instanceId) throws IOException {
        SectionReader reader = SectionReader.openDamaged(source, IndexFormat.MONOLITHIC.createHeader(instanceId));
        MonolithicIndex.FirstFrame first = MonolithicIndex.FirstFrame.readFrom(reader);
        reader.skipFrame();
        for (int row = 0; idsByFirstRow.size() < first.subtreeCount(); ) {
            IndexNode root = IndexNode.readFrom(Buffers.wrap(reader.readFrame()), first.dimension(), row);
            idsByFirstRow.put(row, new IdColumn(root, reader.readFrame()));
            skipSegments(reader, root);
            // The ball of the subtree.
            reader.skipFrame();
            row = root.getEndRow();
        }
        return ShardSummary.fromBytes(reader.readFrame());
    }

    private ShardSummary readRelocatableFile(ByteSource source, String instanceId, IndexFormat format)
            throws IOException {
        IndexDirectory directory = IndexDirectory.readFrom(source, instanceId, format);
        int dimension =
                ShardShape.fromSummaries(directory.summary().decodeSubtrees()).dimension();
        int row = 0;
        for (IndexDirectory.Entry entry : directory.entries()) {
            SectionReader reader = entry.tree().openReader(source);
            IndexNode root = IndexNode.readFrom(Buffers.wrap(reader.readFrame()), dimension, row);
            skipSegments(reader, root);
            idsByFirstRow.put(row, new IdColumn(root, reader.readFrame()));
            row = root.getEndRow();
        }
        return directory.summary();
    }

    private static void skipSegments(SectionReader reader, IndexNode root) throws IOException {
        long frameCount = 2 * SegmentSpan.divideNode(root).streamSegments().count();
        for (long index = 0; index < frameCount; index++) {
            reader.skipFrame();
        }
    }

    public ShardSummary getSummary() {
        return summary;
    }

    /** See {@link ShardIndex#getId}. */
    public long getId(int row) {
        return Objects.requireNonNull(idsByFirstRow.floorEntry(row)).getValue().getId(row);
    }
}

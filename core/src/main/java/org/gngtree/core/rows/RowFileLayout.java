package org.gngtree.core.rows;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.io.BlockLayout;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.shard.IdColumn;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.ShardShape;
import org.gngtree.core.tree.Subtree;

/** The first frame of {@link RowFileFormat#WITH_IDS}. It determines the position and the salt of every other section. */
record RowFileLayout(ShardShape shape, long minId, long maxId) {
    static RowFileLayout fromContent(ShardContent content) {
        return fromIds(
                content.computeShape(),
                content.subtrees().stream()
                        .map(Subtree::rows)
                        .distinct()
                        .flatMapToLong(rows -> Arrays.stream(rows.getIds(), 0, rows.getRowCount())));
    }

    static RowFileLayout fromIds(ShardShape shape, LongStream ids) {
        LongSummaryStatistics range = ids.summaryStatistics();
        return new RowFileLayout(shape, range.getMin(), range.getMax());
    }

    static RowFileLayout fromBytes(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrap(bytes);
        int dimension = buffer.getInt();
        long minId = buffer.getLong();
        long maxId = buffer.getLong();
        List<ShardShape.Section> sections = new ArrayList<>();
        while (buffer.hasRemaining()) {
            sections.add(new ShardShape.Section(buffer.getLong(), buffer.getInt()));
        }
        return new RowFileLayout(new ShardShape(dimension, sections), minId, maxId);
    }

    static int computeEncodedSize(ShardShape shape) {
        return Integer.BYTES + 2 * Long.BYTES + shape.sections().size() * (Long.BYTES + Integer.BYTES);
    }

    /** Layout: int32 dimension, int64 minimum and maximum id, then each subtree's int64 content key and int32 row count. */
    byte[] toBytes() {
        return Buffers.encode(computeEncodedSize(shape), buffer -> {
            buffer.putInt(shape.dimension()).putLong(minId).putLong(maxId);
            shape.sections()
                    .forEach(section -> buffer.putLong(section.contentKey()).putInt(section.rowCount()));
        });
    }

    /** Returns the size of a record of the id section, which holds a row's id minus {@code minId}. */
    int getIdSize() {
        return IdColumn.computeIdSize(minId, maxId);
    }

    BlockLayout skipIdSection(SectionReader reader) throws IOException {
        return reader.skipRecords(getIdSize(), Math.toIntExact(shape.getRowCount()));
    }
}

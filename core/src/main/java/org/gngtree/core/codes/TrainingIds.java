package org.gngtree.core.codes;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;

/** The ids of the rows that a part of a {@link Codebook} was trained on, and so may reveal. Immutable. */
final class TrainingIds {
    static final TrainingIds NONE = new TrainingIds(new byte[1]);

    /** LEB128 integers: the difference of each id from the next smaller one, or from -1, and then 0. */
    private final byte[] bytes;

    private TrainingIds(byte[] bytes) {
        this.bytes = bytes;
    }

    static TrainingIds fromRows(RowBlock rows) {
        ByteBuffer buffer = ByteBuffer.allocate((rows.getRowCount() + 1) * Buffers.MAX_VARINT_SIZE);
        long[] ids = Arrays.copyOf(rows.getIds(), rows.getRowCount());
        Arrays.sort(ids);
        long previousId = -1;
        for (long id : ids) {
            if (id != previousId) {
                Buffers.putVarint(buffer, id - previousId);
            }
            previousId = id;
        }
        return new TrainingIds(Arrays.copyOf(buffer.array(), buffer.position() + 1));
    }

    /** Throws {@link IllegalArgumentException} if {@code buffer} ends within the list. */
    static TrainingIds readFrom(ByteBuffer buffer) {
        // No byte of a positive LEB128 integer is 0.
        for (int end = buffer.position(); end < buffer.limit(); end++) {
            if (buffer.get(end) == 0) {
                byte[] bytes = new byte[end + 1 - buffer.position()];
                buffer.get(bytes);
                return new TrainingIds(bytes);
            }
        }
        throw new IllegalArgumentException("the training ids of a codebook are truncated");
    }

    int getSize() {
        return bytes.length;
    }

    ByteBuffer writeTo(ByteBuffer buffer) {
        return buffer.put(bytes);
    }

    boolean matchesAll(LongPredicate predicate) {
        ByteBuffer buffer = Buffers.wrap(bytes);
        for (long id = -1; buffer.remaining() > 1; ) {
            id += Buffers.getVarint(buffer);
            if (!predicate.test(id)) {
                return false;
            }
        }
        return true;
    }
}

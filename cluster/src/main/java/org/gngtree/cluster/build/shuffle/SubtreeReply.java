package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.List;
import org.gngtree.cluster.rpc.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The header of a reply to a {@link SubtreeRequest}, which {@link RowSegments} follow. A reply without a cursor and finished partitions
 * tells the caller that the worker is still sorting, and has not stalled.
 *
 * @param startedPartitions all partitions of the runs whose first rows are in this reply, even those that were not requested
 * @param finishedPartitions the requested partitions whose last rows are in this reply
 * @param cursor where the next reply continues, if this one ends within a run
 */
record SubtreeReply(
        List<Integer> startedPartitions,
        List<Integer> finishedPartitions,
        @Nullable Cursor cursor) {
    static final SubtreeReply SORTING = new SubtreeReply(List.of(), List.of(), null);

    private static final Codec<SubtreeReply> CODEC = Codec.createCbor(SubtreeReply.class);

    /** Returns a bulk message with this header, and {@code segmentBytes} remaining. */
    ByteBuffer allocateMessage(int segmentBytes) {
        byte[] header = CODEC.encoder().apply(this);
        return Codec.allocateBulk(Integer.BYTES + header.length + segmentBytes)
                .putInt(header.length)
                .put(header);
    }

    static SubtreeReply readFrom(ByteBuffer message) {
        byte[] header = new byte[message.getInt()];
        message.get(header);
        return CODEC.decoder().apply(header);
    }

    /** The position of a piece among those that a run has for the requested subtrees. */
    record Cursor(long runId, int pieceIndex) {}
}

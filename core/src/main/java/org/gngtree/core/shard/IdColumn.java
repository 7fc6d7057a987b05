package org.gngtree.core.shard;

import org.gngtree.core.data.Buffers;

/**
 * The ids of a subtree's rows in row order. Each is stored as its difference from the smallest, in the fewest bytes that
 * hold the largest difference. Eight zero bytes follow, so that every id is one 64-bit load.
 */
public final class IdColumn {
    private final byte[] bytes;
    private final long minId;
    private final int firstRow;
    private final int idSize;

    /** Wraps the result of {@link #getBytes} for the subtree {@code root}. */
    IdColumn(IndexNode root, byte[] bytes) {
        this.bytes = bytes;
        minId = root.minId();
        firstRow = root.firstRow();
        idSize = computeIdSize(root.minId(), root.maxId());
    }

    static IdColumn encodeIds(IndexNode root, long[] ids) {
        int idSize = computeIdSize(root.minId(), root.maxId());
        byte[] bytes = new byte[Math.toIntExact((long) ids.length * idSize + Long.BYTES)];
        for (int row = 0; row < ids.length; row++) {
            Buffers.LONGS.set(bytes, row * idSize, ids[row] - root.minId());
        }
        return new IdColumn(root, bytes);
    }

    /** Returns the number of bytes that hold any id's difference from {@code minId}. */
    public static int computeIdSize(long minId, long maxId) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros((maxId - minId) | 1), Byte.SIZE);
    }

    /** @param row a row index of the shard */
    long getId(int row) {
        return minId + decodeDifference(bytes, (row - firstRow) * idSize, idSize);
    }

    /** Returns the unsigned integer of {@code idSize} bytes at {@code offset}, where eight bytes must be readable. */
    public static long decodeDifference(byte[] bytes, int offset, int idSize) {
        return (long) Buffers.LONGS.get(bytes, offset) & (-1L >>> (Long.SIZE - idSize * Byte.SIZE));
    }

    byte[] getBytes() {
        return bytes;
    }
}

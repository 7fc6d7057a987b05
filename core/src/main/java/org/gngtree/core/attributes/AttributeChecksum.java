package org.gngtree.core.attributes;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.kernel.Hashes;

/**
 * The wrapping sum of a hash of each (id, column name, value) that is not null. It does not depend on the order of the rows, and
 * the sums of disjoint rows or columns add up. Index files store it, so it must not change. It is not cryptographic.
 */
public final class AttributeChecksum {
    private static final long MULTIPLIER = 0xD6E8FEB86659FD93L;

    private AttributeChecksum() {}

    /** Returns the sum of {@link #sumColumn} over {@code valuesByName}. */
    public static long sumColumns(Map<String, AttributeColumn> valuesByName, long[] ids) {
        return valuesByName.entrySet().stream()
                .mapToLong(column -> sumColumn(column.getKey(), column.getValue(), ids))
                .sum();
    }

    /** Returns the sum of {@code values}, whose row {@code i} has the id {@code ids[i]}. */
    public static long sumColumn(String name, AttributeColumn values, long[] ids) {
        byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
        long key = hashText(nameBytes, 0, nameBytes.length);
        boolean isString = values.type() == AttributeType.STRING;
        int[] offsets = values.offsets();
        long sum = 0;
        for (int row = 0, rowCount = values.countRows(); row < rowCount; row++) {
            if (!values.isNull(row)) {
                long value = isString ? hashText(values.text(), offsets[row], offsets[row + 1]) : values.numbers()[row];
                sum += Hashes.combine(key + value * MULTIPLIER, ids[row]);
            }
        }
        return sum;
    }

    /** Hashes the bytes from {@code text[start]} below {@code text[end]}. */
    public static long hashText(byte[] text, int start, int end) {
        long hash = (end - start) * MULTIPLIER;
        for (int position = start; position < end; position += Long.BYTES) {
            hash = (hash ^ readWord(text, position, Math.min(Long.BYTES, end - position))) * MULTIPLIER;
            hash ^= hash >>> Integer.SIZE;
        }
        return hash;
    }

    /** Returns 1 to 8 bytes as a little-endian integer. */
    private static long readWord(byte[] text, int position, int size) {
        if (position + Long.BYTES <= text.length) {
            return (long) Buffers.LONGS.get(text, position) & (-1L >>> (Long.SIZE - size * Byte.SIZE));
        }
        long word = 0;
        for (int index = 0; index < size; index++) {
            word |= Byte.toUnsignedLong(text[position + index]) << (index * Byte.SIZE);
        }
        return word;
    }
}

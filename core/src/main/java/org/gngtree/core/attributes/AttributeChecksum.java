package org.gngtree.core.attributes;

import java.nio.charset.StandardCharsets;
import java.util.BitSet;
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
        long sum = 0;
        if (values.type() == AttributeType.STRING) {
            byte[] text = values.text();
            int[] offsets = values.offsets();
            for (int row = 0; row < offsets.length - 1; row++) {
                sum += hashValue(key, hashText(text, offsets[row], offsets[row + 1]), ids[row]);
            }
        } else {
            long[] numbers = values.numbers();
            for (int row = 0; row < numbers.length; row++) {
                sum += hashValue(key, numbers[row], ids[row]);
            }
        }
        // A null is stored as 0 or as the empty string, whose hash is 0. Subtracting these terms keeps branches out of
        // the loops.
        return sum
                - BitSet.valueOf(values.nullBits()).stream()
                        .mapToLong(row -> hashValue(key, 0, ids[row]))
                        .sum();
    }

    private static long hashValue(long key, long value, long id) {
        return Hashes.combine(key + value * MULTIPLIER, id);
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

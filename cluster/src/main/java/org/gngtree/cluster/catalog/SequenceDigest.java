package org.gngtree.cluster.catalog;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.charset.StandardCharsets;
import java.security.DigestException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.formats.storage.ContentDigest;

/**
 * Identifies the rows of a file, however they are cut into chunks. The SHA-256 digests of the rows are the coefficients of
 * four polynomials modulo 2^61 - 1, so workers digest chunks in parallel and the catalog concatenates the results.
 * Datasets store these digests, so the definition must not change. See journal/identity-at-commit.md. Not thread-safe.
 */
public final class SequenceDigest {
    private static final int MODULUS_BITS = 61;
    private static final long MODULUS = (1L << MODULUS_BITS) - 1;

    /** The points at which the polynomials are evaluated. Each is a primitive root, so no two rows have the same factor. */
    private static final long[] POINTS = {
        0x0E340B9CFFB37A9BL, 0x1EEAD77994CF5738L, 0x0B4C342F5433EBE6L, 0x0B897FBDEDFA5030L
    };

    private static final int DIGITS_PER_SUM = 2 * Long.BYTES;
    private static final int BATCH_VALUE_COUNT = 4096;

    private final long[] sums = new long[POINTS.length];
    private final MessageDigest sha256 = ContentDigest.createDigest();
    private final ByteBuffer rowDigest = ByteBuffer.allocate(POINTS.length * Long.BYTES);

    /** Returns the digest of the row-major {@code values}, each row of which counts as little-endian float32. */
    public static String digestVectors(float[] values, int dimension) {
        SequenceDigest digest = new SequenceDigest();
        int rowBytes = dimension * Float.BYTES;
        byte[] bytes = new byte[Math.ceilDiv(BATCH_VALUE_COUNT, dimension) * rowBytes];
        FloatBuffer batch =
                ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
        for (int start = 0; start < values.length; start += batch.capacity()) {
            int valueCount = Math.min(batch.capacity(), values.length - start);
            batch.put(0, values, start, valueCount);
            for (int offset = 0; offset < valueCount * Float.BYTES; offset += rowBytes) {
                digest.addRow(bytes, offset, rowBytes);
            }
        }
        return digest.formatDigest();
    }

    /**
     * Returns the digest of labels and attributes. A row counts as its values that are not null, by column name. Each is
     * the column's type and name, then a string or an int64 number, where every text follows its int32 size.
     */
    public static String digestColumns(ColumnSet columnSet) {
        List<AttributeColumn> columns = List.copyOf(columnSet.columns().values());
        List<byte[]> keys = columnSet.columns().entrySet().stream()
                .map(entry -> (entry.getValue().type() + " " + entry.getKey()).getBytes(StandardCharsets.UTF_8))
                .toList();
        ByteBuffer bytes = ByteBuffer.allocate(keys.stream()
                .mapToInt(key -> key.length + 2 * Integer.BYTES + AttributeColumn.MAX_STRING_BYTES)
                .sum());
        SequenceDigest digest = new SequenceDigest();
        for (int row = 0; row < columns.getFirst().countRows(); row++) {
            bytes.clear();
            for (int index = 0; index < columns.size(); index++) {
                if (!columns.get(index).isNull(row)) {
                    columns.get(index)
                            .writeValue(
                                    row, bytes.putInt(keys.get(index).length).put(keys.get(index)));
                }
            }
            digest.addRow(bytes.array(), 0, bytes.position());
        }
        return digest.formatDigest();
    }

    /** Appends {@code rowCount} rows that have {@code digest}. */
    public void addRows(String digest, int rowCount) {
        for (int index = 0; index < sums.length; index++) {
            long sum = HexFormat.fromHexDigitsToLong(digest, index * DIGITS_PER_SUM, (index + 1) * DIGITS_PER_SUM);
            sums[index] = multiplyAndAdd(sums[index], computePower(POINTS[index], rowCount), sum);
        }
    }

    public String formatDigest() {
        return Arrays.stream(sums).mapToObj(HexFormat.of()::toHexDigits).collect(Collectors.joining());
    }

    private void addRow(byte[] bytes, int offset, int length) {
        sha256.update(bytes, offset, length);
        try {
            sha256.digest(rowDigest.array(), 0, rowDigest.capacity());
        } catch (DigestException exception) {
            throw new IllegalStateException("rowDigest has the size of a SHA-256 digest", exception);
        }
        for (int index = 0; index < sums.length; index++) {
            sums[index] = multiplyAndAdd(sums[index], POINTS[index], rowDigest.getLong(index * Long.BYTES) & MODULUS);
        }
    }

    private static long computePower(long base, int exponent) {
        long power = 1;
        for (int bit = Integer.highestOneBit(exponent); bit != 0; bit >>>= 1) {
            power = multiplyAndAdd(multiplyAndAdd(power, power, 0), (exponent & bit) == 0 ? 1 : base, 0);
        }
        return power;
    }

    /** Returns {@code (first * second + addend) % MODULUS} for arguments of at most 61 bits. */
    private static long multiplyAndAdd(long first, long second, long addend) {
        long low = first * second;
        long high = (Math.multiplyHigh(first, second) << (Long.SIZE - MODULUS_BITS)) | (low >>> MODULUS_BITS);
        long sum = high + (low & MODULUS) + addend;
        long folded = (sum >>> MODULUS_BITS) + (sum & MODULUS);
        return folded >= MODULUS ? folded - MODULUS : folded;
    }
}

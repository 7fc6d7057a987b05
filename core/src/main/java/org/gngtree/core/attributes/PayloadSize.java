package org.gngtree.core.attributes;

/**
 * The size of the labels and attributes of some rows.
 *
 * @param maxRowBytes what a row can take on average in a part of them
 */
public record PayloadSize(long totalBytes, long maxRowBytes) {
    public static final PayloadSize EMPTY = new PayloadSize(0, 0);

    /** Adds other values of the same rows. */
    public PayloadSize addValues(PayloadSize other) {
        return new PayloadSize(totalBytes + other.totalBytes, maxRowBytes + other.maxRowBytes);
    }

    /** Adds other rows. */
    public PayloadSize addRows(PayloadSize other) {
        return new PayloadSize(totalBytes + other.totalBytes, Math.max(maxRowBytes, other.maxRowBytes));
    }
}

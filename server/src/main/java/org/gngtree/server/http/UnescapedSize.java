package org.gngtree.server.http;

/** Measures a JSON text that arrives in pieces, counting each escape sequence as one byte. */
final class UnescapedSize {
    /** A backslash, a {@code u} and four digits. */
    static final int MAX_ESCAPE_BYTES = 6;

    private long byteCount;
    private boolean followsBackslash;
    private int remainingDigitCount;

    /** Adds the next piece, and returns the size so far. */
    long addBytes(byte[] bytes, int offset, int length) {
        for (int index = offset; index < offset + length; index++) {
            if (followsBackslash) {
                followsBackslash = false;
                remainingDigitCount = bytes[index] == 'u' ? MAX_ESCAPE_BYTES - 2 : 0;
            } else if (remainingDigitCount > 0) {
                remainingDigitCount--;
            } else {
                followsBackslash = bytes[index] == '\\';
                byteCount++;
            }
        }
        return byteCount;
    }
}

package org.gngtree.api;

import java.util.List;

/**
 * The rows of a vector file.
 *
 * @param messages what the reader has omitted, such as columns and empty lines
 */
@SuppressWarnings("ArrayRecordComponent")
public record DecodedVectors(float[][] vectors, List<String> messages) {
    public static final int MAX_FILE_BYTES = 32 << 20;

    /** As JSON, this many values fit the body of a candidates request. */
    public static final int MAX_VALUE_COUNT = 2_000_000;
}

package org.gngtree.formats.reader;

/**
 * The most memory that the Parquet pages or HDF5 chunks of one open file may take.
 *
 * @param description completes "but ..." with the owner of the limit, and says how to avoid it
 */
public record DecoderLimit(long maxBytes, String description) {
    /** The limit of a process that reads one file at a time. */
    public static final DecoderLimit HEAP = new DecoderLimit(
            Runtime.getRuntime().maxMemory(),
            "the heap has " + (Runtime.getRuntime().maxMemory() >> 20)
                    + " MiB; raise it with GNGTREE_JAVA_OPTIONS=-Xmx<size>");

    public static final DecoderLimit NONE = new DecoderLimit(Long.MAX_VALUE, "");

    public void checkBytes(String location, long byteCount) throws InvalidVectorFileException {
        if (byteCount > maxBytes) {
            throw new InvalidVectorFileException(
                    location,
                    "needs " + Math.ceilDiv(byteCount, 1 << 20) + " MiB of memory to be decoded, but " + description
                            + ", or rewrite the file with smaller Parquet row groups or HDF5 chunks");
        }
    }
}

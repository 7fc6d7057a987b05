package org.gngtree.formats.reader;

import java.io.IOException;
import java.util.function.LongPredicate;
import org.gngtree.formats.storage.SourceException;

/**
 * The most memory that the Parquet pages or HDF5 chunks of one open file may take.
 *
 * @param description completes "but ..." with the owner of the limit, and says how to avoid it
 * @param reserver is told each size before it is allocated, and returns false if that memory is in use now
 */
public record DecoderLimit(long maxBytes, String description, LongPredicate reserver) {
    /** The limit of a process that reads one file at a time. */
    public static final DecoderLimit HEAP = new DecoderLimit(
            Runtime.getRuntime().maxMemory(),
            "the heap has " + (Runtime.getRuntime().maxMemory() >> 20)
                    + " MiB; raise it with GNGTREE_JAVA_OPTIONS=-Xmx<size>");

    public static final DecoderLimit NONE = new DecoderLimit(Long.MAX_VALUE, "");

    public DecoderLimit(long maxBytes, String description) {
        this(maxBytes, description, _ -> true);
    }

    public DecoderLimit withReserver(LongPredicate newReserver) {
        return new DecoderLimit(maxBytes, description, newReserver);
    }

    public void checkBytes(String location, long byteCount) throws IOException {
        if (byteCount > maxBytes) {
            throw new InvalidVectorFileException(
                    location,
                    "needs " + Math.ceilDiv(byteCount, 1 << 20) + " MiB of memory to be decoded, but " + description
                            + ", or rewrite the file with smaller Parquet row groups or HDF5 chunks");
        }
        if (!reserver.test(byteCount)) {
            throw new SourceException(location + " needs " + byteCount
                    + " bytes of memory to be decoded, which other work holds; retry later");
        }
    }
}

package org.gngtree.cluster.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;

/** The contents of a file on the heap, in pages that are small for the collector. One thread appends, and any may read afterwards. */
public final class FileImage implements ByteSource {
    private static final int PAGE_BYTES = 256 << 10;

    private final List<byte[]> pages = new ArrayList<>();
    private final int pageBytes;
    private long size;

    public FileImage(long expectedBytes) {
        pageBytes = Math.clamp(expectedBytes, 1, PAGE_BYTES);
    }

    /** Appends the remaining bytes of {@code source}. */
    void appendBytes(ByteBuffer source) {
        while (source.hasRemaining()) {
            int offset = (int) (size % pageBytes);
            if (offset == 0) {
                pages.add(new byte[pageBytes]);
            }
            int count = Math.min(source.remaining(), pageBytes - offset);
            source.get(pages.getLast(), offset, count);
            size += count;
        }
    }

    @Override
    public long getSize() {
        return size;
    }

    @Override
    public void readFully(long position, ByteBuffer destination) throws CorruptDataException {
        if (destination.remaining() > size - position) {
            throw new CorruptDataException(
                    "cannot read %d bytes at position %d of %d".formatted(destination.remaining(), position, size));
        }
        for (long next = position; destination.hasRemaining(); ) {
            int offset = (int) (next % pageBytes);
            int count = Math.min(destination.remaining(), pageBytes - offset);
            destination.put(pages.get((int) (next / pageBytes)), offset, count);
            next += count;
        }
    }

    @Override
    public void close() {}
}

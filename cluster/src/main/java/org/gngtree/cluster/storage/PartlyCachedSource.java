package org.gngtree.cluster.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.ByteSource;
import org.jspecify.annotations.Nullable;

/**
 * Streams the ranges of a file that the page cache has lost without it. Loading them would take several times the processor time, and evict
 * the ranges that are read next. See journal/partly-cached-rows.md. Not thread-safe.
 */
final class PartlyCachedSource implements ByteSource {
    /** One request to the device. */
    private static final int RANGE_BYTES = 2 << 20;

    private final ByteSource cached;
    private final Scheduler.Work<ByteSource> uncachedOpener;
    private @Nullable ByteSource uncached;

    /** Takes ownership of {@code cached}. */
    PartlyCachedSource(ByteSource cached, Scheduler.Work<ByteSource> uncachedOpener) {
        this.cached = cached;
        this.uncachedOpener = uncachedOpener;
    }

    @Override
    public long getSize() throws IOException {
        return cached.getSize();
    }

    @Override
    public void readFully(long position, ByteBuffer destination) throws IOException {
        cached.readFully(position, destination);
    }

    @Override
    public void visitPieces(long position, long endPosition, int unitSize, PieceVisitor visitor) throws IOException {
        int rangeBytes = RANGE_BYTES / unitSize * unitSize;
        for (long start = position; start < endPosition; start += rangeBytes) {
            long end = Math.min(endPosition, start + rangeBytes);
            (cached.isRangeCached(start, end - start) ? cached : openUncached())
                    .visitPieces(start, end, unitSize, visitor);
        }
    }

    private ByteSource openUncached() throws IOException {
        if (uncached == null) {
            uncached = uncachedOpener.run();
        }
        return uncached;
    }

    @Override
    public void close() throws IOException {
        try (var _ = uncached) {
            cached.close();
        }
    }
}

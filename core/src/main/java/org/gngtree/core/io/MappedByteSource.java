package org.gngtree.core.io;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.gngtree.core.data.ByteSource;

/**
 * Copies the cached parts of a file from its memory mapping, which saves a third of the time of a box; see journal/box-cells.md. A thread that
 * waits for the disk in a page fault would delay every safepoint, so a region is read through the mapping only if all of it was
 * recently in the page cache. Thread-safe.
 */
final class MappedByteSource implements ByteSource {
    private static final long REGION_SIZE = 1 << 20;
    private static final long CHECK_INTERVAL_NANOS = 2_000_000_000;

    private final ByteSource file;
    private final MemorySegment mapping;
    private final LongSupplier clock;
    private final ResidencyCheck residencyCheck;

    /** Races on these two arrays are harmless: either way of reading returns the same bytes. */
    private final long[] nextCheckNanoTimes;

    private final boolean[] isRegionCached;

    MappedByteSource(ByteSource file, MemorySegment mapping, LongSupplier clock, ResidencyCheck residencyCheck) {
        this.residencyCheck = residencyCheck;
        this.clock = clock;
        this.file = file;
        this.mapping = mapping;
        isRegionCached = new boolean[Math.toIntExact(mapping.byteSize() / REGION_SIZE + 1)];
        nextCheckNanoTimes = new long[isRegionCached.length];
        Arrays.fill(nextCheckNanoTimes, clock.getAsLong());
    }

    @Override
    public long getSize() {
        return mapping.byteSize();
    }

    @Override
    public void readFully(long position, ByteBuffer destination) throws IOException {
        int size = destination.remaining();
        try {
            if (destination.hasArray() && size <= getSize() - position && isCached(position, position + size)) {
                MemorySegment.copy(
                        mapping,
                        ValueLayout.JAVA_BYTE,
                        position,
                        destination.array(),
                        destination.arrayOffset() + destination.position(),
                        size);
                destination.position(destination.limit());
                return;
            }
        } catch (IllegalStateException exception) {
            throw new IOException("cannot read position " + position + " of a closed file", exception);
        }
        file.readFully(position, destination);
    }

    @Override
    public void prefetchRange(long position, long size) {
        if (size <= getSize() - position && !isCached(position, position + size)) {
            file.prefetchRange(position, size);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private boolean isCached(long position, long endPosition) {
        long nanoTime = clock.getAsLong();
        for (int region = (int) (position / REGION_SIZE); region * REGION_SIZE < endPosition; region++) {
            if (nanoTime - nextCheckNanoTimes[region] >= 0) {
                long start = region * REGION_SIZE;
                isRegionCached[region] = isResident(mapping.asSlice(start, Math.min(REGION_SIZE, getSize() - start)));
                nextCheckNanoTimes[region] = nanoTime + CHECK_INTERVAL_NANOS;
            }
            if (!isRegionCached[region]) {
                return false;
            }
        }
        return true;
    }

    private boolean isResident(MemorySegment region) {
        try {
            return residencyCheck.isResident(region);
        } catch (IOException exception) {
            // A system call filter may refuse mincore. That is no read error, for which a caller would discard the
            // file.
            return false;
        }
    }

    /** Tells whether a region is in the page cache. {@link MemorySegment#isLoaded} throws the exception without declaring it. */
    @FunctionalInterface
    interface ResidencyCheck {
        boolean isResident(MemorySegment region) throws IOException;
    }
}

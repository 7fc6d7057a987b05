package org.gngtree.benchmarks.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.core.data.ByteSource;

/** Counts the 4 KiB pages that the reads of a {@link ByteSource} touch. */
record CountingSource(ByteSource source, AtomicLong pageCount) implements ByteSource {
    private static final int PAGE_SIZE = 4096;

    @Override
    public long getSize() throws IOException {
        return source.getSize();
    }

    @Override
    public void readFully(long position, ByteBuffer destination) throws IOException {
        pageCount.addAndGet(Math.ceilDiv(position + destination.remaining(), PAGE_SIZE) - position / PAGE_SIZE);
        source.readFully(position, destination);
    }

    @Override
    public ByteSource mapContents() {
        return new CountingSource(source.mapContents(), pageCount);
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}

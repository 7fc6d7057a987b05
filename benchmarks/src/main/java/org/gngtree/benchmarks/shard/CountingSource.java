package org.gngtree.benchmarks.shard;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.core.data.ByteSource;

/** Counts the reads of a {@link ByteSource}. */
record CountingSource(ByteSource source, AtomicLong readCount, AtomicLong byteCount) implements ByteSource {
    @Override
    public long getSize() throws IOException {
        return source.getSize();
    }

    @Override
    public void readFully(long position, ByteBuffer destination) throws IOException {
        readCount.incrementAndGet();
        byteCount.addAndGet(destination.remaining());
        source.readFully(position, destination);
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}

package org.gngtree.core.io;

import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A pooled buffer outside the heap, which a device can access with direct I/O. The pool holds as many as were ever in use at
 * once, so only threads of a bounded pool may acquire one.
 */
public final class AlignedBuffer implements AutoCloseable {
    /** A multiple of the block size of every supported file system. */
    public static final int ALIGNMENT_BYTES = 64 << 10;

    /** Holds 2 MiB of rows with their checksums at any file position. A request to the device costs as much as copying 1 MiB. */
    public static final int CAPACITY_BYTES = (2 << 20) + 2 * ALIGNMENT_BYTES;

    /** The capacity of further buffers once the large ones total an eighth of the heap size, which also limits direct memory. */
    private static final int SMALL_CAPACITY_BYTES = 2 * ALIGNMENT_BYTES;

    private static final AtomicLong UNALLOCATED_BYTES =
            new AtomicLong(Runtime.getRuntime().maxMemory() / 8);

    /** Large buffers are first, from the most recently used, which may still be in the processor's cache. */
    private static final Deque<AlignedBuffer> FREE_BUFFERS = new ConcurrentLinkedDeque<>();

    private final int capacity;
    private final ByteBuffer bytes;

    private AlignedBuffer() {
        capacity = UNALLOCATED_BYTES.addAndGet(-CAPACITY_BYTES) >= 0 ? CAPACITY_BYTES : SMALL_CAPACITY_BYTES;
        bytes = ByteBuffer.allocateDirect(capacity + ALIGNMENT_BYTES).alignedSlice(ALIGNMENT_BYTES);
    }

    /** Returns a buffer with arbitrary contents, which the caller must close exactly once. */
    public static AlignedBuffer acquire() {
        AlignedBuffer buffer = FREE_BUFFERS.pollFirst();
        return buffer == null ? new AlignedBuffer() : buffer;
    }

    /** Returns a new view of all bytes, which is valid until {@link #close}. */
    public ByteBuffer createView() {
        return bytes.slice(0, capacity);
    }

    @Override
    public void close() {
        if (capacity == CAPACITY_BYTES) {
            FREE_BUFFERS.addFirst(this);
        } else {
            FREE_BUFFERS.addLast(this);
        }
    }
}

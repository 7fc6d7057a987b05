package org.gngtree.core.io;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/**
 * Collects bytes in an {@link AlignedBuffer}. Unlike a BufferedOutputStream, it passes on only full buffers until it is flushed,
 * so direct I/O can write them without a copy. Not thread-safe.
 */
public final class BlockOutputStream extends OutputStream {
    private final Sink sink;
    private final Executor executor;
    private AlignedBuffer aligned = AlignedBuffer.acquire();
    private ByteBuffer buffer = aligned.createView();
    private CompletableFuture<?> pendingWrite = CompletableFuture.completedFuture(true);
    private boolean isClosed;

    /** Creates a stream that calls {@code sink} on the writing thread. */
    public BlockOutputStream(Sink sink) {
        this(sink, Runnable::run);
    }

    /** Creates a stream that fills the next buffer while {@code executor} passes one to {@code sink}. */
    public BlockOutputStream(Sink sink, Executor executor) {
        this.sink = sink;
        this.executor = executor;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        checkOpen();
        for (int copiedCount = 0; copiedCount < length; ) {
            int count = Math.min(length - copiedCount, buffer.remaining());
            buffer.put(bytes, offset + copiedCount, count);
            copiedCount += count;
            if (!buffer.hasRemaining()) {
                startWrite();
            }
        }
    }

    @Override
    public void flush() throws IOException {
        checkOpen();
        startWrite();
        awaitWrite();
    }

    /** Waits for a running write, and discards the bytes that have not been flushed. */
    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            aligned.close();
            pendingWrite.handle((_, _) -> true).join();
        }
    }

    private void checkOpen() throws IOException {
        if (isClosed) {
            throw new IOException("the stream is closed");
        }
    }

    private void startWrite() throws IOException {
        awaitWrite();
        AlignedBuffer filled = aligned;
        ByteBuffer bytes = buffer.flip();
        pendingWrite = CompletableFuture.runAsync(
                () -> {
                    try (filled) {
                        sink.appendBytes(bytes);
                    } catch (IOException error) {
                        throw new UncheckedIOException(error);
                    }
                },
                executor);
        // If no new buffer can be allocated, close must not release the previous one again.
        isClosed = true;
        aligned = AlignedBuffer.acquire();
        isClosed = false;
        buffer = aligned.createView();
    }

    private void awaitWrite() throws IOException {
        try {
            pendingWrite.join();
        } catch (CompletionException error) {
            switch (Objects.requireNonNullElse(error.getCause(), error)) {
                case UncheckedIOException cause -> throw Objects.requireNonNull(cause.getCause());
                case RuntimeException cause -> throw cause;
                case Error cause -> throw cause;
                default -> throw error;
            }
        }
    }

    /** Receives the buffers of a stream. */
    @FunctionalInterface
    public interface Sink {
        /** Consumes the remaining bytes of {@code source}, and keeps no reference to it. */
        void appendBytes(ByteBuffer source) throws IOException;
    }
}

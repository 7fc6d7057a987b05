package org.gngtree.core.io;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ByteSource} over a local file, read with pread.
 *
 * <p>Interrupting a reader closes a {@link FileChannel} for all threads. This class then reopens the file, so that only
 * the interrupted read fails.
 */
public final class FileByteSource implements ByteSource {
    private final Path path;
    private final @Nullable LongSupplier clock;
    private final ReentrantLock reopenLock = new ReentrantLock();
    private volatile FileChannel channel;
    private volatile @Nullable MemorySegment mapping;
    private boolean closed; // Guarded by reopenLock.
    private @Nullable Arena mappingArena; // Guarded by reopenLock.

    private FileByteSource(Path path, FileChannel channel, @Nullable LongSupplier clock) {
        this.clock = clock;
        this.path = path;
        this.channel = channel;
    }

    public static FileByteSource open(Path path) throws IOException {
        return new FileByteSource(path, FileChannel.open(path), null);
    }

    /** Opens a file that supports {@link #prefetchRange} and {@link #mapContents}, which needs a {@code clock} of monotonic nanoseconds. */
    public static FileByteSource openMappable(Path path, LongSupplier clock) throws IOException {
        return new FileByteSource(path, FileChannel.open(path), clock);
    }

    @Override
    public long getSize() throws IOException {
        return callChannel(FileChannel::size);
    }

    @Override
    public void readFully(long position, ByteBuffer destination) throws IOException {
        long positionOffset = position - destination.position();
        while (destination.hasRemaining()) {
            if (callChannel(current -> current.read(destination, positionOffset + destination.position())) < 0) {
                throw new CorruptDataException("%s is truncated: cannot read %d bytes at position %d"
                        .formatted(path, destination.remaining(), positionOffset + destination.position()));
            }
        }
    }

    /** A read into the heap passes through a temporary direct buffer, so a long range is visited in a direct one. */
    @Override
    public void visitPieces(long position, long endPosition, int unitSize, PieceVisitor visitor) throws IOException {
        if (endPosition - position <= CACHED_PIECE_SIZE) {
            ByteSource.super.visitPieces(position, endPosition, unitSize, visitor);
            return;
        }
        try (AlignedBuffer aligned = AlignedBuffer.acquire()) {
            ByteBuffer piece = aligned.createView();
            int pieceSize = Math.min(CACHED_PIECE_SIZE, piece.capacity()) / unitSize * unitSize;
            for (long next = position; next < endPosition; next += pieceSize) {
                readFully(next, piece.clear().limit((int) Math.min(pieceSize, endPosition - next)));
                visitor.visitPiece(next, piece.flip());
            }
        }
    }

    @Override
    public ByteSource mapContents(ByteSource fallback) {
        MemorySegment contents = tryMapFile();
        return contents == null
                ? fallback
                : new MappedByteSource(fallback, contents, Objects.requireNonNull(clock), MemorySegment::isLoaded);
    }

    @Override
    public void prefetchRange(long position, long size) {
        MemorySegment contents = tryMapFile();
        if (contents != null) {
            PagePrefetcher.prefetchRange(contents, position, size);
        }
    }

    /** The mapping is confined, because closing a shared one interrupts every thread. */
    @Override
    public boolean isRangeCached(long position, long size) {
        try (Arena arena = Arena.ofConfined()) {
            return channel.map(FileChannel.MapMode.READ_ONLY, position, size, arena)
                    .isLoaded();
        } catch (IOException | UnsupportedOperationException exception) {
            // The read that follows reports a real error.
            return true;
        }
    }

    @Override
    public void close() throws IOException {
        reopenLock.lock();
        try {
            if (!closed && mappingArena != null) {
                mappingArena.close();
            }
            closed = true;
            channel.close();
        } finally {
            reopenLock.unlock();
        }
    }

    @SuppressWarnings("MustBeClosedChecker") // The arena is closed with this source.
    private @Nullable MemorySegment tryMapFile() {
        if (clock == null || mapping != null) {
            return mapping;
        }
        reopenLock.lock();
        try {
            long size = getSize();
            if (mappingArena == null) {
                mappingArena = Arena.ofShared();
            }
            if (mapping == null) {
                mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, size, mappingArena);
            }
            return mapping;
        } catch (IOException | UnsupportedOperationException exception) {
            // A mapping only saves time.
            return null;
        } finally {
            reopenLock.unlock();
        }
    }

    private long callChannel(ChannelOperation operation) throws IOException {
        while (true) {
            try {
                return operation.applyTo(channel);
            } catch (ClosedByInterruptException exception) {
                throw exception;
            } catch (ClosedChannelException exception) {
                reopenChannel(exception);
            }
        }
    }

    private void reopenChannel(ClosedChannelException cause) throws IOException {
        reopenLock.lock();
        try {
            if (closed) {
                throw cause;
            }
            if (!channel.isOpen()) {
                channel = FileChannel.open(path);
            }
        } finally {
            reopenLock.unlock();
        }
    }

    @FunctionalInterface
    private interface ChannelOperation {
        long applyTo(FileChannel channel) throws IOException;
    }
}

package org.gngtree.core.data;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open immutable file with thread-safe positional reads. */
public interface ByteSource extends Closeable {
    /** A piece of this size stays in the L2 cache while it is verified and decoded. */
    int CACHED_PIECE_SIZE = 256 * 1024;

    long getSize() throws IOException;

    /**
     * Fills the remainder of {@code destination} with the bytes at {@code position}.
     *
     * @throws CorruptDataException if the file ends before the buffer is full
     */
    void readFully(long position, ByteBuffer destination) throws IOException;

    /**
     * Passes the bytes from {@code position} to {@code endPosition} to {@code visitor} in consecutive pieces. The size of each
     * piece but the last is a multiple of {@code unitSize}, which is at most 64 KiB.
     *
     * @throws CorruptDataException if the file ends before {@code endPosition}
     */
    default void visitPieces(long position, long endPosition, int unitSize, PieceVisitor visitor) throws IOException {
        int pieceSize = Math.max(1, CACHED_PIECE_SIZE / unitSize) * unitSize;
        ByteBuffer piece = ByteBuffer.allocate((int) Math.min(pieceSize, endPosition - position));
        for (long next = position; next < endPosition; next += pieceSize) {
            readFully(next, piece.clear().limit((int) Math.min(pieceSize, endPosition - next)));
            visitor.visitPiece(next, piece.flip());
        }
    }

    /**
     * Returns a view for many small reads of cached bytes, which is closed with this source. If the file is truncated or the disk
     * fails, a read may deliver wrong bytes, and an {@link InternalError} soon after, so the caller must verify checksums and catch it.
     */
    default ByteSource mapContents() {
        return mapContents(this);
    }

    /** Like {@link #mapContents()}, but uncached bytes are read from {@code fallback}, which is this source or wraps it. */
    default ByteSource mapContents(ByteSource fallback) {
        return fallback;
    }

    /** Hints that {@code size} bytes at {@code position} will be read soon, without waiting for the disk. */
    default void prefetchRange(long position, long size) {}

    /** Returns false if some of the {@code size} bytes at {@code position} are known not to be in the page cache. */
    default boolean isRangeCached(long position, long size) {
        return true;
    }

    /** Receives the pieces of a range of a file. */
    @FunctionalInterface
    interface PieceVisitor {
        /** Index 0 of {@code piece} holds the byte at {@code position}. The buffer is valid only during the call. */
        void visitPiece(long position, ByteBuffer piece) throws IOException;
    }
}

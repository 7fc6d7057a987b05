package org.gngtree.cluster.rpc;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.gngtree.cluster.runtime.Tasks;

/** Pulls a sequence of bytes in pieces, a few at a time, which bounds the memory of both ends. */
public final class PiecePipeline {
    private static final int PIPELINE_DEPTH = 2;

    private PiecePipeline() {}

    /** Returns the most bytes that {@link #streamPieces} holds at once. */
    public static long estimateBytes(long size, int pieceBytes) {
        return Math.min(size, (long) PIPELINE_DEPTH * pieceBytes);
    }

    /** Passes the {@code size} bytes of {@code reader} to {@code sink}, in order and on the calling thread. */
    public static void streamPieces(
            Tasks tasks, long size, int pieceBytes, PieceReader reader, Consumer<ByteBuffer> sink) {
        Queue<CompletableFuture<ByteBuffer>> pending = new ArrayDeque<>();
        for (long position = 0; position < size || !pending.isEmpty(); ) {
            if (position < size && pending.size() < PIPELINE_DEPTH) {
                long start = position;
                int length = (int) Math.min(pieceBytes, size - position);
                pending.add(tasks.forkTask(() -> reader.readPiece(start, length)));
                position += length;
            } else {
                sink.accept(Tasks.joinUnwrapped(pending.remove()));
            }
        }
    }

    /** Provides a range of the bytes. */
    @FunctionalInterface
    public interface PieceReader {
        ByteBuffer readPiece(long position, int length);
    }
}

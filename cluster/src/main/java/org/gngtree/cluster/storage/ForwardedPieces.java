package org.gngtree.cluster.storage;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;

/**
 * The pieces of manifests that this node has recently received from its parent, so that it and its children request each one once.
 * They take at most a quarter of {@link MemoryPool#TRANSFERS}. Thread-safe.
 */
final class ForwardedPieces<K> {
    private static final Duration RETENTION = Duration.ofSeconds(5);
    private static final int POOL_DIVISOR = 4;

    private final Scheduler scheduler;
    private final long limitBytes;
    private final MemoryBudget.Reservation reservation;
    private final Memoizer<K, ByteBuffer> reads = new Memoizer<>();

    /** The oldest one comes first. */
    private final SequencedMap<K, Piece> pieces = new LinkedHashMap<>();

    private volatile long retainedBytes;

    ForwardedPieces(Scheduler scheduler, MemoryBudget memory) {
        this.scheduler = scheduler;
        limitBytes = memory.getLimitBytes(MemoryPool.TRANSFERS) / POOL_DIVISOR;
        reservation = memory.openReservation(MemoryPool.TRANSFERS);
    }

    /** Returns the retained piece of {@code key}, or the result of {@code reader}, which concurrent callers share. */
    ByteBuffer getPiece(K key, Supplier<ByteBuffer> reader) {
        return reads.computeShared(key, () -> findPiece(key).orElseGet(() -> addPiece(key, reader.get())));
    }

    /** Removes the pieces that have expired, and those whose keys match {@code isObsolete}. */
    void removePieces(Predicate<K> isObsolete) {
        long nanoTime = scheduler.getNanoTime();
        synchronized (this) {
            pieces.entrySet()
                    .removeIf(entry -> nanoTime - entry.getValue().nanoTime > RETENTION.toNanos()
                            || isObsolete.test(entry.getKey()));
            retainedBytes = pieces.values().stream()
                    .mapToLong(piece -> piece.contents.capacity())
                    .sum();
        }
        reservation.followSize(() -> retainedBytes);
    }

    private synchronized Optional<ByteBuffer> findPiece(K key) {
        return Optional.ofNullable(pieces.get(key)).map(Piece::contents);
    }

    private ByteBuffer addPiece(K key, ByteBuffer contents) {
        synchronized (this) {
            pieces.put(key, new Piece(contents, scheduler.getNanoTime()));
            long byteCount = retainedBytes + contents.capacity();
            while (byteCount > limitBytes) {
                byteCount -= pieces.pollFirstEntry().getValue().contents.capacity();
            }
            retainedBytes = byteCount;
        }
        reservation.followSize(() -> retainedBytes);
        return contents;
    }

    private record Piece(ByteBuffer contents, long nanoTime) {}
}

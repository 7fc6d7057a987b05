package org.gngtree.cluster.membership;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.CatalogUpdate;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.PiecePipeline;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;

/**
 * Moves catalog snapshots of any size between nodes. An update carries the first piece, and its receiver pulls the others.
 * Thread-safe.
 */
public final class SnapshotTransfer {
    public static final int PIECE_BYTES = 1 << 20;

    private static final RpcMethod<PieceRequest, ByteBuffer> READ_PIECE =
            RpcMethod.defineBulk("catalog.piece", RpcMethod.Purpose.REPLICATION, PieceRequest.class);

    /** A snapshot that no node has requested for this long is released. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    private final Scheduler scheduler;
    private final Tasks tasks;
    private final Rpc rpc;

    /** Guarded by this transfer. */
    private final Map<Long, Offer> offersById = new TreeMap<>();

    SnapshotTransfer(Scheduler scheduler, Rpc rpc) {
        this.scheduler = scheduler;
        this.tasks = new Tasks(scheduler);
        this.rpc = rpc;
        rpc.registerHandler(READ_PIECE, request -> rpc.produceBulkReply(() -> readPiece(request)));
    }

    /** Encodes or decodes a snapshot. That takes seconds, so it must neither occupy a carrier thread nor queue behind a build. */
    <T> T runCodec(Supplier<T> codec) {
        return scheduler.runWork(Scheduler.WorkClass.CATALOG, codec::get);
    }

    /** Returns {@code update} with at most one piece of its snapshot, and keeps the others for {@link #completeUpdate}. */
    CatalogUpdate offerUpdate(CatalogUpdate update) {
        byte[] snapshot = update.snapshot();
        return snapshot == null || snapshot.length <= PIECE_BYTES
                ? update
                : new CatalogUpdate(
                        Arrays.copyOf(snapshot, PIECE_BYTES),
                        new CatalogUpdate.SnapshotSource(rpc.getLocalAddress(), addOffer(snapshot), snapshot.length),
                        update.baseRevision(),
                        update.entries());
    }

    /** Returns the update for which another node's {@link #offerUpdate} has returned {@code offered}. */
    public CatalogUpdate completeUpdate(CatalogUpdate offered) {
        CatalogUpdate.SnapshotSource source = offered.snapshotSource();
        if (source == null) {
            return offered;
        }
        ByteBuffer snapshot = ByteBuffer.allocate(source.size()).put(Objects.requireNonNull(offered.snapshot()));
        PiecePipeline.streamPieces(
                tasks,
                snapshot.remaining(),
                PIECE_BYTES,
                (position, length) -> rpc.callAddress(
                        source.address(),
                        READ_PIECE,
                        new PieceRequest(source.offerId(), PIECE_BYTES + (int) position, length)),
                snapshot::put);
        return new CatalogUpdate(snapshot.array(), offered.baseRevision(), offered.entries());
    }

    /** The id is random, so that a request which outlives this process reads no other snapshot. */
    @SuppressWarnings("ReferenceEquality") // Concurrent receivers get the same array.
    private synchronized long addOffer(byte[] snapshot) {
        Offer offer = new Offer(snapshot, scheduler.getNanoTime());
        for (Map.Entry<Long, Offer> entry : offersById.entrySet()) {
            if (entry.getValue().snapshot() == snapshot) {
                entry.setValue(offer);
                return entry.getKey();
            }
        }
        long offerId = scheduler.getRandomLong();
        offersById.put(offerId, offer);
        scheduler.startThread(() -> {
            do {
                tasks.sleep(IDLE_TIMEOUT.dividedBy(4));
            } while (!removeIdleOffer(offerId));
        });
        return offerId;
    }

    private synchronized boolean removeIdleOffer(long offerId) {
        return offersById.computeIfPresent(
                        offerId, (_, offer) -> tasks.hasElapsed(offer.accessNanoTime(), IDLE_TIMEOUT) ? null : offer)
                == null;
    }

    private synchronized ByteBuffer readPiece(PieceRequest request) {
        Offer offer = offersById.computeIfPresent(
                request.offerId(), (_, previous) -> new Offer(previous.snapshot(), scheduler.getNanoTime()));
        if (offer == null) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "catalog snapshot " + request.offerId() + " has expired");
        }
        return Codec.allocateBulk(request.length()).put(0, offer.snapshot(), request.position(), request.length());
    }

    private record Offer(byte[] snapshot, long accessNanoTime) {}

    private record PieceRequest(long offerId, int position, int length) {}
}

package org.gngtree.cluster.raft;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Confirms leadership by committing an entry, which concurrent callers share. Ratis' linearizable read is not used:
 * it skips the heartbeat round while the commit index is unchanged, so a deposed leader would answer it.
 */
final class ReadBarrier {
    private final Supplier<CompletableFuture<?>> appendBarrier;
    /** The callers that arrived after the entry in flight was submitted, and so need the next one. */
    private @Nullable CompletableFuture<Void> nextBatch;

    private boolean inFlight;

    ReadBarrier(Supplier<CompletableFuture<?>> appendBarrier) {
        this.appendBarrier = appendBarrier;
    }

    CompletableFuture<Void> awaitBarrier() {
        CompletableFuture<Void> batch;
        boolean idle;
        synchronized (this) {
            if (nextBatch == null) {
                nextBatch = new CompletableFuture<>();
            }
            batch = nextBatch;
            idle = !inFlight;
            inFlight = true;
        }
        if (idle) {
            submitNextBatch();
        }
        return batch.copy();
    }

    private void submitNextBatch() {
        CompletableFuture<Void> batch;
        synchronized (this) {
            batch = nextBatch;
            nextBatch = null;
            inFlight = batch != null;
        }
        if (batch == null) {
            return;
        }
        appendBarrier.get().whenComplete((reply, error) -> {
            submitNextBatch();
            if (error == null) {
                batch.complete(null);
            } else {
                batch.completeExceptionally(error);
            }
        });
    }
}

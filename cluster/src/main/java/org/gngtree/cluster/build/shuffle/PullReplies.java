package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes the replies of one pull to its sink as they arrive, so that a call holds one reply and not all rows of its source. Each
 * partition reaches the sink once, although a call and its substitutes may race for it. Thread-safe.
 */
final class PullReplies implements AutoCloseable {
    private final Consumer<ByteBuffer> sink;
    private final Semaphore sinkPermit = new Semaphore(1, /* fair= */ true);

    /** A failed sink may hold a part of a reply, so no other replica can complete the pull. */
    private volatile @Nullable RuntimeException sinkError;

    /** This and the following fields are guarded by this object. */
    private final BitSet receivedPartitions = new BitSet();

    private final Queue<ByteBuffer> pendingReplies = new ArrayDeque<>();
    private boolean isClosed;

    /** {@code sink} is called by one thread at a time, and may block. */
    PullReplies(Consumer<ByteBuffer> sink) {
        this.sink = sink;
    }

    /**
     * Calls {@code source} until all {@code partitions} have been received from it or from another one. The last reply is left to
     * {@link #flushReplies}, so that a busy sink does not make the source look slow.
     *
     * @param source returns a reply in the layout of {@link RowExchange} for the given partitions
     */
    void pullPartitions(List<Integer> partitions, Function<List<Integer>, ByteBuffer> source) {
        for (List<Integer> missing = listMissingPartitions(partitions); !missing.isEmpty(); ) {
            ByteBuffer reply = source.apply(missing);
            addReply(missing.subList(0, reply.getInt()), reply);
            if (!listMissingPartitions(missing).isEmpty()) {
                flushReplies();
            }
            missing = listMissingPartitions(missing);
        }
    }

    /** Returns once the sink has consumed every reply that was received before this call. Throws if the sink has ever failed. */
    void flushReplies() {
        sinkPermit.acquireUninterruptibly();
        try {
            for (ByteBuffer reply; sinkError == null && (reply = pollReply()) != null; ) {
                sink.accept(reply);
            }
        } catch (RuntimeException error) {
            sinkError = error;
        } finally {
            sinkPermit.release();
        }
        if (sinkError != null) {
            throw sinkError;
        }
    }

    /** Makes the calls that are still running discard their replies and end. */
    @Override
    public synchronized void close() {
        isClosed = true;
        pendingReplies.clear();
    }

    private synchronized List<Integer> listMissingPartitions(List<Integer> partitions) {
        return partitions.stream()
                .filter(index -> !isClosed && !receivedPartitions.get(index))
                .toList();
    }

    /** A reply has no boundaries between its partitions, so it is discarded if one of them has been received. */
    private synchronized void addReply(List<Integer> partitions, ByteBuffer reply) {
        if (!isClosed && !partitions.isEmpty() && partitions.stream().noneMatch(receivedPartitions::get)) {
            partitions.forEach(receivedPartitions::set);
            pendingReplies.add(reply);
        }
    }

    private synchronized @Nullable ByteBuffer pollReply() {
        return pendingReplies.poll();
    }
}

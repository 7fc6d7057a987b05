package org.gngtree.cluster.build.workspace;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Pushes a shared value to the workers of a large cluster. Each piece travels along its own tree, so the leader and every worker send
 * about one copy, where an inner node of a {@link ReduceTree} sends one per child. No sender waits for its receivers, so a slow worker
 * delays only the pieces that it forwards. It only saves time: a worker fetches the pieces that it has missed from the sender of its
 * request. See journal/serial-training.md. Thread-safe.
 */
final class ValueBroadcast {
    /** A worker that needs an incomplete value waits until no piece has arrived for this long. */
    private static final Duration MAX_PIECE_INTERVAL = Duration.ofMillis(500);

    static final RpcMethod<Piece, Boolean> PUSH_PIECE = RpcMethod.define(
            "build.value-push", RpcMethod.Purpose.TRAINING, RpcMethod.LONG_TIMEOUT, Piece.class, Boolean.class);

    private static final int FAN_OUT = 4;
    private static final int PIECES_PER_TRANSFER = 16;

    private final NodeContext node;
    private final Map<String, Arrival> arrivals = new HashMap<>();
    private final AtomicLong receivedPieceCount = new AtomicLong();

    /** The value of {@link #receivedPieceCount} during the last wait that timed out. No further wait starts until it changes. */
    private volatile long timedOutPieceCount = -1;

    ValueBroadcast(NodeContext node) {
        this.node = node;
    }

    /** Starts to send {@code valuesByName} to the available workers, unless the cluster is so small that fetching them is as fast. */
    void pushValues(BuildJob job, Map<String, byte[]> valuesByName) {
        if (!isEnabled()) {
            return;
        }
        List<String> targets = new ArrayList<>(node.peers().listAvailableWorkers());
        int pieceSize = Math.ceilDiv(node.settings().transferBytes(), PIECES_PER_TRANSFER);
        Random random = new Random(node.scheduler().getRandomLong());
        valuesByName.forEach((name, value) -> {
            for (int offset = 0; offset < value.length; offset += pieceSize) {
                Collections.shuffle(targets, random);
                byte[] bytes = Arrays.copyOfRange(value, offset, Math.min(value.length, offset + pieceSize));
                startPush(new Piece(job, name, offset, value.length, bytes, List.of()), List.copyOf(targets));
            }
        });
    }

    /** Returns the received pieces of a value by their offset, once all have arrived or no more seem to come. Later ones are only forwarded. */
    NavigableMap<Integer, Piece> takePieces(String name) {
        Arrival arrival = getArrival(name);
        while (isEnabled() && !arrival.completion.isDone() && receivedPieceCount.get() > timedOutPieceCount) {
            long pieceCount = receivedPieceCount.get();
            if (!node.tasks().awaitDone(arrival.completion, MAX_PIECE_INTERVAL)) {
                timedOutPieceCount = pieceCount;
            }
        }
        return arrival.takePieces();
    }

    /** Stores {@code piece}, and starts to send it to its further targets. */
    boolean receivePiece(Piece piece) {
        ReduceTree.splitEvenly(piece.targets, Math.min(FAN_OUT, piece.targets.size()))
                .forEach(targets -> startPush(piece, targets));
        receivedPieceCount.incrementAndGet();
        getArrival(piece.name).addPiece(piece);
        return true;
    }

    private boolean isEnabled() {
        return node.settings()
                .isLargeCluster(node.peers().listAvailableWorkers().size());
    }

    /** Sends {@code piece} to the first of {@code targets} that accepts it, which forwards it to the following ones. */
    private void startPush(Piece piece, List<String> targets) {
        node.scheduler().startThread(() -> {
            for (int index = 0; index < Math.min(targets.size(), FAN_OUT); index++) {
                String target = targets.get(index);
                Piece forwarded = piece.withTargets(targets.subList(index + 1, targets.size()));
                if (Tasks.tryAction(
                        "Pushing " + piece.name, () -> node.peers().callNode(target, PUSH_PIECE, forwarded))) {
                    return;
                }
            }
        });
    }

    private synchronized Arrival getArrival(String name) {
        return arrivals.computeIfAbsent(name, _ -> new Arrival());
    }

    /** The pieces of one value that this node has received. */
    private static final class Arrival {
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

        /** Null once they have been taken. */
        private @Nullable NavigableMap<Integer, Piece> piecesByOffset = new TreeMap<>();

        private int byteCount;

        synchronized void addPiece(Piece piece) {
            if (piecesByOffset != null && piecesByOffset.put(piece.offset, piece.withTargets(List.of())) == null) {
                byteCount += piece.bytes.length;
                if (byteCount >= piece.valueSize) {
                    completion.complete(true);
                }
            }
        }

        synchronized NavigableMap<Integer, Piece> takePieces() {
            NavigableMap<Integer, Piece> pieces = Objects.requireNonNullElseGet(piecesByOffset, TreeMap::new);
            piecesByOffset = null;
            return pieces;
        }
    }

    /** The receiver passes the piece on to {@code targets}. */
    record Piece(BuildJob job, String name, int offset, int valueSize, byte[] bytes, List<String> targets)
            implements BuildJob.Request {
        Piece withTargets(List<String> newTargets) {
            return new Piece(job, name, offset, valueSize, bytes, newTargets);
        }
    }
}

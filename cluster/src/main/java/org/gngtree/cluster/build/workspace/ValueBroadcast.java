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
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.jspecify.annotations.Nullable;

/**
 * Pushes a large shared value to many workers before they need it. Each piece travels along its own tree, so the leader and every worker
 * send about one copy, where an inner node of a {@link ReduceTree} sends one per child. It only saves time: a worker
 * fetches the pieces that it has missed from the sender of its request. Thread-safe.
 */
final class ValueBroadcast {
    /** A paused worker delays the build by at most this. */
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** A worker that needs an incomplete value waits until no piece of it has arrived for this long. */
    private static final Duration MAX_PIECE_INTERVAL = Duration.ofMillis(500);

    static final RpcMethod<Piece, Boolean> PUSH_PIECE = RpcMethod.define(
            "build.value-push", RpcMethod.Purpose.TRAINING, RpcMethod.LONG_TIMEOUT, Piece.class, Boolean.class);

    private static final int FAN_OUT = 4;
    private static final int PIECES_PER_TRANSFER = 16;

    private final NodeContext node;
    private final Map<String, Arrival> arrivals = new HashMap<>();

    ValueBroadcast(NodeContext node) {
        this.node = node;
    }

    /** Sends {@code valuesByName} to the available workers, unless a value or the cluster is so small that fetching it is as fast. */
    void pushValues(BuildJob job, Map<String, byte[]> valuesByName) {
        List<String> workers = node.peers().listAvailableWorkers();
        int pieceSize = Math.ceilDiv(node.settings().transferBytes(), PIECES_PER_TRANSFER);
        if (!node.settings().isLargeCluster(workers.size())) {
            return;
        }
        List<CompletableFuture<Boolean>> calls = new ArrayList<>();
        valuesByName.forEach((name, value) -> {
            for (int offset = 0; offset < value.length && value.length >= pieceSize / 4; offset += pieceSize) {
                List<String> targets = new ArrayList<>(workers);
                Collections.shuffle(targets, new Random(calls.size()));
                byte[] bytes = Arrays.copyOfRange(value, offset, Math.min(value.length, offset + pieceSize));
                calls.add(startPush(new Piece(job, name, offset, value.length, bytes, List.of()), targets));
            }
        });
        awaitCalls(calls);
    }

    /** Returns the received pieces of a value by their offset, once all have arrived or no more seem to come. Later ones are only forwarded. */
    NavigableMap<Integer, Piece> takePieces(String name) {
        Arrival arrival = getArrival(name);
        for (int byteCount = 0; arrival.byteCount > byteCount; ) {
            byteCount = arrival.byteCount;
            node.tasks().awaitDone(arrival.completion, MAX_PIECE_INTERVAL);
        }
        return arrival.takePieces();
    }

    /** Stores {@code piece}, and returns once its further targets have it. */
    boolean receivePiece(Piece piece) {
        List<CompletableFuture<Boolean>> calls =
                ReduceTree.splitEvenly(piece.targets, Math.min(FAN_OUT, piece.targets.size())).stream()
                        .map(targets -> startPush(piece, targets))
                        .toList();
        getArrival(piece.name).addPiece(piece);
        return awaitCalls(calls);
    }

    private CompletableFuture<Boolean> startPush(Piece piece, List<String> targets) {
        Piece forwarded = piece.withTargets(targets.subList(1, targets.size()));
        return node.tasks().forkTask(() -> node.peers().callNode(targets.getFirst(), PUSH_PIECE, forwarded));
    }

    private boolean awaitCalls(List<CompletableFuture<Boolean>> calls) {
        return node.tasks().awaitDone(CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)), TIMEOUT);
    }

    private synchronized Arrival getArrival(String name) {
        return arrivals.computeIfAbsent(name, _ -> new Arrival());
    }

    /** The pieces of one value that this node has received. */
    private static final class Arrival {
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

        /** Null once they have been taken. */
        private @Nullable NavigableMap<Integer, Piece> piecesByOffset = new TreeMap<>();

        private volatile int byteCount;

        synchronized void addPiece(Piece piece) {
            if (piecesByOffset != null && piecesByOffset.put(piece.offset, piece.withTargets(List.of())) == null) {
                int newByteCount = byteCount + piece.bytes.length;
                byteCount = newByteCount;
                if (newByteCount >= piece.valueSize) {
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

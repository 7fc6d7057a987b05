package org.gngtree.cluster.build.workspace;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;

/**
 * Pushes a large shared value to many workers before they need it. Each piece travels along its own tree, so the leader and every worker
 * send about one copy, where an inner node of a {@link ReduceTree} sends one per child. It only saves time: a worker that misses a
 * piece fetches the value from the sender of its request. Thread-safe.
 */
final class ValueBroadcast {
    /** A paused worker delays the build by at most this. */
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    static final RpcMethod<Piece, Boolean> PUSH_PIECE = RpcMethod.define(
            "build.value-push", RpcMethod.Purpose.TRAINING, RpcMethod.LONG_TIMEOUT, Piece.class, Boolean.class);

    private static final int FAN_OUT = 4;
    private static final int PIECES_PER_TRANSFER = 16;

    private final NodeContext node;
    private final BiConsumer<String, byte[]> sink;

    /** The pieces of each incomplete value, by their index. */
    private final Map<String, SortedMap<Integer, byte[]>> receivedPieces = new HashMap<>();

    /** {@code sink} gets the name and the bytes of each value that this node has received. */
    ValueBroadcast(NodeContext node, BiConsumer<String, byte[]> sink) {
        this.node = node;
        this.sink = sink;
    }

    /** Sends {@code value} to the available workers, unless it or the cluster is so small that fetching it is as fast. */
    void pushValue(BuildJob job, String name, byte[] value) {
        List<String> workers = node.peers().listAvailableWorkers();
        int pieceSize = Math.ceilDiv(node.settings().transferBytes(), PIECES_PER_TRANSFER);
        int reduceFanOut = node.settings().reduceFanOut();
        if (value.length < pieceSize / 4 || workers.size() <= reduceFanOut * reduceFanOut) {
            return;
        }
        int pieceCount = Math.ceilDiv(value.length, pieceSize);
        List<CompletableFuture<Boolean>> calls = new ArrayList<>();
        for (int index = 0; index < pieceCount; index++) {
            List<String> targets = new ArrayList<>(workers);
            Collections.shuffle(targets, new Random(index));
            byte[] bytes =
                    Arrays.copyOfRange(value, index * pieceSize, Math.min(value.length, (index + 1) * pieceSize));
            calls.add(startPush(new Piece(job, name, index, pieceCount, bytes, List.of()), targets));
        }
        awaitCalls(calls);
    }

    /** Stores {@code piece}, and returns once its further targets have it. */
    boolean receivePiece(Piece piece) {
        List<CompletableFuture<Boolean>> calls =
                ReduceTree.splitEvenly(piece.targets, Math.min(FAN_OUT, piece.targets.size())).stream()
                        .map(targets -> startPush(piece, targets))
                        .toList();
        storePiece(piece);
        return awaitCalls(calls);
    }

    private CompletableFuture<Boolean> startPush(Piece piece, List<String> targets) {
        Piece forwarded = piece.withTargets(targets.subList(1, targets.size()));
        return node.tasks().forkTask(() -> node.peers().callNode(targets.getFirst(), PUSH_PIECE, forwarded));
    }

    private boolean awaitCalls(List<CompletableFuture<Boolean>> calls) {
        return node.tasks().awaitDone(CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)), TIMEOUT);
    }

    private void storePiece(Piece piece) {
        ByteArrayOutputStream value = new ByteArrayOutputStream();
        synchronized (this) {
            SortedMap<Integer, byte[]> pieces = receivedPieces.computeIfAbsent(piece.name, _ -> new TreeMap<>());
            pieces.put(piece.index, piece.bytes);
            if (pieces.size() < piece.pieceCount) {
                return;
            }
            pieces.values().forEach(value::writeBytes);
            receivedPieces.remove(piece.name);
        }
        sink.accept(piece.name, value.toByteArray());
    }

    /** The receiver passes the piece on to {@code targets}. */
    record Piece(BuildJob job, String name, int index, int pieceCount, byte[] bytes, List<String> targets)
            implements BuildJob.Request {
        Piece withTargets(List<String> newTargets) {
            return new Piece(job, name, index, pieceCount, bytes, newTargets);
        }
    }
}

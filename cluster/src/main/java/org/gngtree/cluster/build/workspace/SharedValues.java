package org.gngtree.cluster.build.workspace;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.core.tree.Level;

/**
 * The parts of one build's upper tree that workers need. A name always denotes the same value. A node that lacks one
 * fetches it from the sender of its request, which turns a reduce tree into a broadcast tree.
 */
public final class SharedValues {
    static final RpcMethod<PieceRequest, ByteBuffer> READ_PIECE =
            RpcMethod.defineBulk("build.value", RpcMethod.Purpose.TRAINING, PieceRequest.class);

    private static final String LEVEL_PREFIX = "level-";
    private static final String MOVES_PREFIX = "moves-";
    private static final Codec<PartitionOwners.Moves> MOVES_CODEC = Codec.createCbor(PartitionOwners.Moves.class);

    final ValueBroadcast broadcast;

    private final NodeContext node;
    private final Memoizer<String, byte[]> encodedValues = new Memoizer<>();
    private final Memoizer<String, Object> decodedValues = new Memoizer<>();

    SharedValues(NodeContext node) {
        this.node = node;
        this.broadcast = new ValueBroadcast(node);
    }

    /** Publishes {@code value}, and sends it to the workers in advance if that is faster. */
    public void broadcastValue(BuildJob job, String name, byte[] value) {
        broadcast.pushValues(job, Map.of(name, encodedValues.getValue(name, () -> value)));
    }

    /** Publishes all {@code levels}, and broadcasts those from {@code firstIndex} on. */
    public void broadcastLevels(BuildJob job, List<Level> levels, int firstIndex) {
        publishLevels(levels);
        Map<String, byte[]> valuesByName = new LinkedHashMap<>();
        for (int index = firstIndex; index < levels.size(); index++) {
            valuesByName.put(LEVEL_PREFIX + index, publishLevel(index, levels.get(index)));
        }
        broadcast.pushValues(job, valuesByName);
    }

    private byte[] publishLevel(int index, Level level) {
        return encodedValues.getValue(LEVEL_PREFIX + index, level::toBytes);
    }

    public void publishLevels(List<Level> levels) {
        for (int index = 0; index < levels.size(); index++) {
            publishLevel(index, levels.get(index));
        }
    }

    /** Returns the id of {@code moves}. It is random, because they depend on timing and on the leader. */
    BuildJob.MovesId publishMoves(PartitionOwners.Moves moves) {
        String name = MOVES_PREFIX + Long.toHexString(node.scheduler().getRandomLong());
        encodedValues.getValue(name, () -> MOVES_CODEC.encoder().apply(moves));
        return new BuildJob.MovesId(node.getName(), name);
    }

    PartitionOwners.Moves getMoves(BuildJob job) {
        BuildJob.MovesId movesId = job.movesId();
        return movesId == null
                ? new PartitionOwners.Moves(Map.of())
                : getValue(
                        job.forwardFrom(movesId.leader()),
                        movesId.valueName(),
                        PartitionOwners.Moves.class,
                        MOVES_CODEC.decoder());
    }

    public List<Level> getLevels(BuildJob job, int levelCount) {
        return IntStream.range(0, levelCount)
                .mapToObj(index -> getValue(job, LEVEL_PREFIX + index, Level.class, Level::fromBytes))
                .toList();
    }

    /** Replies with the size of a value and one piece of it. */
    ByteBuffer readPiece(PieceRequest request) {
        byte[] value = encodedValues
                .findValue(request.name())
                .orElseThrow(() ->
                        new ApiException(ErrorCode.UNAVAILABLE, node.getName() + " no longer has " + request.name()));
        int length = Math.min(
                node.settings().transferBytes(), Math.min(value.length, request.endOffset()) - request.offset());
        return Codec.allocateBulk(Integer.BYTES + length).putInt(value.length).put(value, request.offset(), length);
    }

    /** Returns the value that {@code decoder} has created from the bytes of {@code name} in the first call. */
    public <T> T getValue(BuildJob job, String name, Class<T> type, Function<byte[], T> decoder) {
        return type.cast(decodedValues.getValue(
                name, () -> decoder.apply(encodedValues.getValue(name, () -> fetchValue(job, name)))));
    }

    /** One stalled worker makes most others miss some piece of a large value, so the sender supplies only the gaps. */
    private byte[] fetchValue(BuildJob job, String name) {
        NavigableMap<Integer, ValueBroadcast.Piece> pushed =
                job.repair() || name.startsWith(MOVES_PREFIX) ? new TreeMap<>() : broadcast.takePieces(name);
        ByteArrayOutputStream value = new ByteArrayOutputStream();
        for (int size = Integer.MAX_VALUE; value.size() < size; ) {
            ValueBroadcast.Piece pushedPiece = pushed.get(value.size());
            if (pushedPiece != null) {
                size = pushedPiece.valueSize();
                value.writeBytes(pushedPiece.bytes());
            } else {
                int endOffset = Objects.requireNonNullElse(pushed.higherKey(value.size()), size);
                ByteBuffer piece = node.peers()
                        .callNode(job.sender(), READ_PIECE, new PieceRequest(job, name, value.size(), endOffset));
                size = piece.getInt();
                value.write(piece.array(), piece.arrayOffset() + piece.position(), piece.remaining());
            }
        }
        return value.toByteArray();
    }

    /** Asks for the first bytes of a value from {@code offset} below {@code endOffset}, which may exceed its size. */
    record PieceRequest(BuildJob job, String name, int offset, int endOffset) implements BuildJob.Request {}
}

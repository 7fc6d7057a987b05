package org.gngtree.cluster.ingest;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.PiecePipeline;
import org.gngtree.cluster.rpc.RpcMethod;

/**
 * Moves uploaded bytes from the node that received them to the worker that stores them. The worker pulls them after it has
 * reserved memory, so uploads that wait for one worker occupy only the heaps of their own nodes. Thread-safe.
 */
final class UploadBuffers {
    private static final RpcMethod<ReadRequest, ByteBuffer> READ =
            RpcMethod.defineBulk("upload.read", RpcMethod.Purpose.REPLICATION, ReadRequest.class);

    private final NodeContext node;
    private final Map<Long, byte[]> offeredBuffers = new ConcurrentHashMap<>();

    UploadBuffers(NodeContext node) {
        this.node = node;
        node.rpc()
                .registerInMemoryHandler(
                        READ,
                        request -> node.rpc()
                                .produceBulkReply(() ->
                                        Codec.allocateBulk(request.length()).put(slicePiece(request))));
    }

    /** Lets any node pull {@code bytes} while {@code action} runs. */
    void offerBytes(byte[] bytes, Consumer<Handle> action) {
        // A random id cannot name another buffer after a restart of this node.
        long id = node.scheduler().getRandomLong();
        offeredBuffers.put(id, bytes);
        try {
            action.accept(new Handle(node.self().address(), id, bytes.length));
        } finally {
            offeredBuffers.remove(id);
        }
    }

    /** Passes the bytes to {@code sink} in little-endian pieces, which split no 4-byte value. */
    void pullBytes(Handle handle, Consumer<ByteBuffer> sink) {
        boolean isLocal = handle.address().equals(node.self().address());
        PiecePipeline.streamPieces(
                node.tasks(),
                handle.size(),
                Math.ceilDiv(node.settings().transferBytes(), Integer.BYTES) * Integer.BYTES,
                (position, length) -> {
                    ReadRequest request = new ReadRequest(handle.id(), (int) position, length);
                    return isLocal ? slicePiece(request) : node.rpc().callAddress(handle.address(), READ, request);
                },
                sink);
    }

    private ByteBuffer slicePiece(ReadRequest request) {
        byte[] bytes = offeredBuffers.get(request.id());
        if (bytes == null) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "the upload has ended on " + node.getName());
        }
        return ByteBuffer.wrap(bytes, request.position(), request.length()).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Names {@code size} offered bytes on the node at {@code address}. */
    record Handle(String address, long id, int size) {}

    private record ReadRequest(long id, int position, int length) {}
}

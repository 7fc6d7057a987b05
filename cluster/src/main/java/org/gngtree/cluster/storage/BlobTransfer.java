package org.gngtree.cluster.storage;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.PiecePipeline;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.rpc.TrafficMeter;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.io.Checksums;
import org.jspecify.annotations.Nullable;

/** Copies blobs between nodes. The receiver pulls pieces, which bounds its memory, and verifies the whole file. */
public final class BlobTransfer {
    private static final RpcMethod<ReadRequest, ByteBuffer> READ =
            RpcMethod.defineBulk("blob.read", RpcMethod.Purpose.REPLICATION, ReadRequest.class);
    private static final RpcMethod<FetchRequest, Boolean> FETCH = RpcMethod.define(
            "blob.fetch", RpcMethod.Purpose.REPLICATION, RpcMethod.LONG_TIMEOUT, FetchRequest.class, Boolean.class);

    private static final Duration HEDGE_DELAY = Duration.ofSeconds(2);
    private static final HedgePolicy LOAD_POLICY = new HedgePolicy(HEDGE_DELAY, 1, HEDGE_DELAY);
    private static final String NO_REPLICA_REASON = "it has no other replica";

    private final NodeContext node;
    private final BlobStore store;
    private final Memoizer<FetchRequest, Boolean> fetches = new Memoizer<>();
    private final Map<String, byte[]> offeredContents = new ConcurrentHashMap<>();

    public BlobTransfer(NodeContext node, BlobStore store) {
        this.node = node;
        this.store = store;
        node.rpc().registerHandler(READ, request -> node.rpc().produceBulkReply(() -> readLocalPiece(request)));
        node.rpc().registerHandler(FETCH, request -> fetchBlob(request.blob()));
    }

    /** Makes {@code target} hold {@code blob} durably, copying it from one of the blob's replicas if necessary. */
    public boolean requestFetch(String target, Blob blob) {
        return node.peers().callNode(target, FETCH, new FetchRequest(blob));
    }

    /** Serves {@code bytes} from memory as blob {@code name} while {@code action} runs. The blob lists this node as its source. */
    <T> T offerBytes(String name, byte[] bytes, Function<Blob, T> action) {
        try (Offer offer = openOffer(name, bytes)) {
            return action.apply(offer.getBlob());
        }
    }

    /** Like {@link #offerBytes}, until the result is closed. */
    public Offer openOffer(String name, byte[] bytes) {
        return new Offer(name, bytes);
    }

    boolean isOffered(Blob blob) {
        return offeredContents.containsKey(blob.name());
    }

    /** Has {@code worker} checksum its copy of {@code blob}, and mark it if it is damaged. Returns whether it is confirmed intact. */
    public boolean requestCheck(String worker, Blob blob) {
        return Tasks.tryAction("Checking " + blob.name(), () -> requestFetch(worker, blob.withReplicas(List.of())));
    }

    /** Makes this node hold {@code blob} durably. An existing file counts only after it has been reread. */
    public boolean fetchBlob(Blob blob) {
        return fetchBlob(blob, _ -> {});
    }

    /** Like {@link #fetchBlob(Blob)}, and passes each source that does not reply to {@code onUnreachable}. */
    boolean fetchBlob(Blob blob, Consumer<String> onUnreachable) {
        return fetches.computeShared(
                new FetchRequest(blob),
                () -> store.checkBlob(blob, Scheduler.WorkClass.DISK)
                        || (isOffered(blob) && copyToStore(blob, node.getName()))
                        || trySources(blob, source -> {
                            try {
                                return copyToStore(blob, source);
                            } catch (ApiException error) {
                                if (Rpc.isUnreachable(error)) {
                                    onUnreachable.accept(source);
                                }
                                throw error;
                            }
                        }));
    }

    /** Returns the verified contents of a small blob, from the local file or else from one of its replicas. */
    public byte[] loadBytes(Blob blob) {
        return loadFromSources(
                blob,
                Stream.concat(
                                Stream.of(node.getName()).filter(_ -> store.hasBlob(blob)),
                                listRemoteSources(blob).stream())
                        .toList());
    }

    /** Like {@link #loadBytes}, without reading the local file. */
    byte[] loadRemoteBytes(Blob blob) {
        return loadFromSources(blob, listRemoteSources(blob));
    }

    private List<String> listRemoteSources(Blob blob) {
        return node.peers().orderByHealth(blob.replicas()).stream()
                .filter(source -> !source.equals(node.getName()))
                .toList();
    }

    /** Also asks the next of {@code sources} if one delivers no piece for the delay of {@link #LOAD_POLICY}. The first complete copy ends the other reads. */
    private byte[] loadFromSources(Blob blob, List<String> sources) {
        if (sources.isEmpty()) {
            throw createFetchError(blob, NO_REPLICA_REASON);
        }
        Map<String, Long> deliveryNanoTimes = new ConcurrentHashMap<>();
        CompletableFuture<ByteBuffer> abandonment = new CompletableFuture<>();
        try {
            return new Scatter<Blob, byte[]>(
                            node.scheduler(),
                            LOAD_POLICY,
                            _ -> sources,
                            (source, _) -> readVerifiedBytes(blob, source, abandonment, deliveryNanoTimes))
                    .trackDeliveriesWith(deliveryNanoTimes::get)
                    .collectReplies(List.of(blob))
                    .getFirst();
        } catch (ApiException error) {
            throw createFetchError(blob, error.getMessage());
        } finally {
            abandonment.completeExceptionally(createFetchError(blob, "the read was abandoned"));
        }
    }

    private ApiException createFetchError(Blob blob, @Nullable String reason) {
        return new ApiException(ErrorCode.UNAVAILABLE, node.getName() + " cannot fetch " + blob.name() + ": " + reason);
    }

    <T> T trySources(Blob blob, Function<String, T> transfer) {
        String reason = NO_REPLICA_REASON;
        for (String source : listRemoteSources(blob)) {
            try {
                return transfer.apply(source);
            } catch (RuntimeException error) {
                reason = Tasks.toApiException(error).getMessage();
            }
        }
        throw createFetchError(blob, reason);
    }

    private boolean copyToStore(Blob blob, String source) {
        int pieceBytes = node.settings().transferBytes();
        try (TemporaryFile file = store.createTemporaryFile(blob.size())) {
            try (var _ = node.memory()
                    .reserveBytes(MemoryPool.TRANSFERS, PiecePipeline.estimateBytes(blob.size(), pieceBytes))) {
                PiecePipeline.streamPieces(
                        node.tasks(),
                        blob.size(),
                        pieceBytes,
                        (position, length) -> readPiece(source, blob, position, length),
                        file::appendBytes);
            }
            if (!file.matchesBlob(blob)) {
                throw reportCorruptSource(blob, source);
            }
            store.getTentativeEdits().markFile(node.getCatalog(), blob.name());
            file.commitAs(blob.name());
            return true;
        }
    }

    private byte[] readVerifiedBytes(
            Blob blob, String source, CompletableFuture<ByteBuffer> abandonment, Map<String, Long> deliveryNanoTimes) {
        Optional<byte[]> contents;
        try {
            contents = assembleBytes(blob, node.settings().transferBytes(), (position, length) -> {
                CompletableFuture<ByteBuffer> piece =
                        node.tasks().forkTask(() -> readPiece(source, blob, position, length));
                Tasks.joinUnwrapped(CompletableFuture.anyOf(abandonment, piece));
                deliveryNanoTimes.put(source, node.scheduler().getNanoTime());
                return piece.join();
            });
        } catch (ApiException error) {
            if (source.equals(node.getName()) && !abandonment.isDone()) {
                // Unlike a direct check, a call fails if the disk hangs.
                requestCheck(source, blob);
            }
            throw error;
        }
        return contents.orElseThrow(() -> reportCorruptSource(blob, source));
    }

    /** Returns unverified bytes of the file on {@code source}. */
    ByteBuffer readPiece(String source, Blob blob, long position, int length) {
        return node.peers().callNode(source, READ, new ReadRequest(blob.name(), position, length));
    }

    /** Returns the contents of a small blob whose pieces {@code reader} provides, or empty if their checksum is wrong. */
    Optional<byte[]> assembleBytes(Blob blob, int pieceBytes, PiecePipeline.PieceReader reader) {
        ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(blob.size()));
        PiecePipeline.streamPieces(node.tasks(), blob.size(), pieceBytes, reader, contents::put);
        CRC32C checksum = new CRC32C();
        checksum.update(contents.flip());
        return (int) checksum.getValue() == blob.checksum() ? Optional.of(contents.array()) : Optional.empty();
    }

    /** Makes {@code source} check its file, by a fetch without replicas, and returns the error to throw. */
    private ApiException reportCorruptSource(Blob blob, String source) {
        requestCheck(source, blob);
        return new ApiException(ErrorCode.UNAVAILABLE, "the copy of " + blob.name() + " on " + source + " is corrupt");
    }

    private ByteBuffer readLocalPiece(ReadRequest request) {
        byte[] offered = offeredContents.get(request.name());
        if (offered != null) {
            return Codec.allocateBulk(request.length())
                    .put(offered, Math.toIntExact(request.position()), request.length());
        }
        return store.streamBlob(request.name(), Scheduler.WorkClass.DISK, source -> {
            ByteBuffer piece = Codec.allocateBulk(request.length());
            source.readFully(request.position(), piece);
            return piece;
        });
    }

    /** Bytes that this node serves from memory. */
    public final class Offer implements AutoCloseable {
        private final Blob blob;
        private final byte[] bytes;

        private Offer(String name, byte[] bytes) {
            this.bytes = bytes;
            blob = new Blob(name, bytes.length, Checksums.computeCrc(bytes, 0, bytes.length), List.of(node.getName()));
            offeredContents.put(name, bytes);
        }

        public Blob getBlob() {
            return blob;
        }

        @Override
        public void close() {
            offeredContents.remove(blob.name(), bytes);
        }
    }

    private record ReadRequest(String name, long position, int length) implements TrafficMeter.Metered {
        @Override
        public long getOwnerId() {
            return BlobNames.getOwnerId(name);
        }
    }

    private record FetchRequest(Blob blob) {}
}

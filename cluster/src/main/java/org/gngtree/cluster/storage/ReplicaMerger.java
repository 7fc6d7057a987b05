package org.gngtree.cluster.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;

/**
 * Restores a file of which every replica is damaged, by a majority vote on each byte. That succeeds if the replicas are
 * damaged at different positions. Label files need it, because nothing else duplicates them.
 */
final class ReplicaMerger {
    /** The reply is shorter than requested if the file is truncated. */
    private static final RpcMethod<ReadRequest, ByteBuffer> READ =
            RpcMethod.defineBulk("blob.read-damaged", RpcMethod.Purpose.REPLICATION, ReadRequest.class);

    private final NodeContext node;
    private final BlobStore store;

    ReplicaMerger(NodeContext node, BlobStore store) {
        this.node = node;
        this.store = store;
        node.rpc().registerHandler(READ, request -> node.rpc().produceBulkReply(() -> readLocalPiece(request)));
    }

    /** Stores {@code blob} on this worker, or throws if the result of the vote fails its checksum. */
    void mergeReplicas(Blob blob) {
        List<String> holders = findHolders(blob);
        int pieceBytes = node.settings().transferBytes();
        try (TemporaryFile file = store.createTemporaryFile(blob.size());
                var _ = node.memory()
                        .reserveBytes(MemoryPool.TRANSFERS, (holders.size() + 1) * Math.min(pieceBytes, blob.size()))) {
            for (long position = 0; position < blob.size(); position += pieceBytes) {
                var request =
                        new ReadRequest(blob.name(), position, (int) Math.min(pieceBytes, blob.size() - position));
                List<ByteBuffer> copies = new ArrayList<>();
                for (String holder : holders) {
                    Tasks.tryAction(
                            "Reading " + blob.name(),
                            () -> copies.add(node.peers().callNode(holder, READ, request)));
                }
                file.appendBytes(node.scheduler()
                        .runWork(Scheduler.WorkClass.BACKGROUND, () -> mergeCopies(copies, request.length())));
            }
            if (!file.matchesBlob(blob)) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE, "the merged replicas of " + blob.name() + " fail its checksum");
            }
            file.commitAs(blob.name());
        }
    }

    /**
     * Returns the workers with a copy of {@code blob}. A drain removes a worker from the replicas of a lost file, and its damaged
     * copy is in no heartbeat, so the other workers are searched if the replicas have too few copies for a vote. Only the
     * draining ones are searched if no copy is found otherwise, which bounds the calls for a file that is unreachable or gone.
     */
    private List<String> findHolders(Blob blob) {
        List<String> holders = new ArrayList<>();
        blob.replicas().stream().filter(worker -> hasCopy(worker, blob)).forEach(holders::add);
        Catalog catalog = node.getCatalog();
        addUnlistedHolders(
                holders,
                blob,
                catalog.members().entrySet().stream()
                        .filter(entry -> entry.getValue().draining())
                        .map(Map.Entry::getKey)
                        .toList());
        if (!holders.isEmpty()) {
            addUnlistedHolders(holders, blob, catalog.listAcceptingWorkers());
        }
        return holders;
    }

    private void addUnlistedHolders(List<String> holders, Blob blob, List<String> candidates) {
        for (String worker : candidates) {
            if (holders.size() < Catalog.MAX_REPLICA_COUNT
                    && !blob.replicas().contains(worker)
                    && !node.peers().isSuspected(worker)
                    && hasCopy(worker, blob)) {
                holders.add(worker);
            }
        }
    }

    private boolean hasCopy(String worker, Blob blob) {
        return Tasks.tryAction(
                "Locating " + blob.name(),
                () -> node.peers().callNode(worker, READ, new ReadRequest(blob.name(), 0, 0)));
    }

    /** Applies the Boyer-Moore majority vote to each position, among the copies that reach it. */
    private static ByteBuffer mergeCopies(List<ByteBuffer> copies, int length) {
        byte[] merged = new byte[length];
        for (int index = 0; index < length; index++) {
            int voteCount = 0;
            for (ByteBuffer copy : copies) {
                if (index < copy.limit()) {
                    merged[index] = voteCount == 0 ? copy.get(index) : merged[index];
                    voteCount += copy.get(index) == merged[index] ? 1 : -1;
                }
            }
        }
        return ByteBuffer.wrap(merged);
    }

    private ByteBuffer readLocalPiece(ReadRequest request) {
        return store.streamBlob(request.name(), Scheduler.WorkClass.DISK, source -> {
            ByteBuffer piece =
                    Codec.allocateBulk(Math.clamp(source.getSize() - request.position(), 0, request.length()));
            if (piece.hasRemaining()) {
                source.readFully(request.position(), piece);
            }
            return piece;
        });
    }

    private record ReadRequest(String name, long position, int length) {}
}

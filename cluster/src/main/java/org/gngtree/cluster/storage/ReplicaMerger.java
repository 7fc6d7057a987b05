package org.gngtree.cluster.storage;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Backoff;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;

/**
 * Restores a file of which every replica is damaged, by a majority vote on each byte. That succeeds if the replicas are
 * damaged at different positions. Label files and edit files need it, because nothing else duplicates them.
 */
final class ReplicaMerger {
    /** The reply has the requested bytes, and then the {@link BitSet} of those that are unreadable or beyond the end of the file. */
    private static final RpcMethod<ReadRequest, ByteBuffer> READ =
            RpcMethod.defineBulk("blob.read-damaged", RpcMethod.Purpose.REPLICATION, ReadRequest.class);

    private static final Duration MAX_SEARCH_DELAY = Duration.ofSeconds(30);

    private final NodeContext node;
    private final BlobStore store;
    private final BlobTransfer transfer;

    /** The delay until all workers are searched again, by the name of a missing file. */
    private final Map<String, Backoff> searchBackoffs = new ConcurrentHashMap<>();

    ReplicaMerger(NodeContext node, BlobStore store, BlobTransfer transfer) {
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        node.rpc().registerHandler(READ, request -> node.rpc().produceBulkReply(() -> readLocalPiece(request)));
    }

    /** Stores {@code blob} on this worker, or throws if no copy is intact and the result of the vote fails its checksum. */
    void mergeReplicas(Blob blob) {
        List<String> holders = findHolders(blob);
        if (holders.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no reachable worker has a copy of " + blob.name());
        }
        // A copy that has failed a read may be intact, and only a replica rereads its own.
        Blob unlisted = blob.withReplicas(holders.stream()
                .filter(worker -> !blob.replicas().contains(worker))
                .toList());
        if (unlisted.replicas().isEmpty()
                || !Tasks.tryAction("Fetching " + blob.name(), () -> transfer.fetchBlob(unlisted))) {
            storeMergedFile(blob, holders);
        }
    }

    /** Discards the state of the files other than {@code blobNames}. */
    void retainBlobs(Set<String> blobNames) {
        searchBackoffs.keySet().retainAll(blobNames);
    }

    private void storeMergedFile(Blob blob, List<String> holders) {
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
     * copy is in no heartbeat, so the other workers are searched if the replicas have too few copies for a vote. A backoff
     * bounds the calls for a file that is unreachable or gone.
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
        Backoff backoff =
                searchBackoffs.computeIfAbsent(blob.name(), _ -> new Backoff(node.scheduler(), MAX_SEARCH_DELAY));
        if (!holders.isEmpty() || backoff.hasExpired()) {
            addUnlistedHolders(holders, blob, catalog.listAcceptingWorkers());
            backoff.startDelay();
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

    /** Applies the Boyer-Moore majority vote to each position, among the copies that have it. */
    private static ByteBuffer mergeCopies(List<ByteBuffer> copies, int length) {
        List<BitSet> absentBytes = copies.stream()
                .map(copy -> BitSet.valueOf(copy.slice(length, copy.limit() - length)))
                .toList();
        byte[] merged = new byte[length];
        for (int index = 0; index < length; index++) {
            int voteCount = 0;
            for (int copyIndex = 0; copyIndex < copies.size(); copyIndex++) {
                if (!absentBytes.get(copyIndex).get(index)) {
                    byte value = copies.get(copyIndex).get(index);
                    merged[index] = voteCount == 0 ? value : merged[index];
                    voteCount += value == merged[index] ? 1 : -1;
                }
            }
        }
        return ByteBuffer.wrap(merged);
    }

    private ByteBuffer readLocalPiece(ReadRequest request) {
        return store.streamBlob(request.name(), Scheduler.WorkClass.DISK, source -> {
            int storedLength = Math.clamp(source.getSize() - request.position(), 0, request.length());
            ByteBuffer piece = ByteBuffer.allocate(storedLength);
            ZeroFillingSource damaged = new ZeroFillingSource(source);
            if (piece.hasRemaining()) {
                damaged.readFully(request.position(), piece);
            }
            BitSet absentBytes = damaged.findUnreadableBytes(request.position(), storedLength);
            absentBytes.set(storedLength, request.length());
            byte[] bitmap = absentBytes.toByteArray();
            return Codec.allocateBulk(request.length() + bitmap.length)
                    .put(0, piece.array())
                    .put(request.length(), bitmap);
        });
    }

    private record ReadRequest(String name, long position, int length) {}
}

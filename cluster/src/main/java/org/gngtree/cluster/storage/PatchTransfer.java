package org.gngtree.cluster.storage;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.patch.PatchDecoder;
import org.gngtree.core.patch.PatchEncoder;
import org.gngtree.core.patch.TablePool;
import org.gngtree.core.shard.IndexLayout;

/**
 * Replicates a new index file as its difference from a <i>base</i>, an index file of the previous version that the builder and its replicas
 * hold. A replica that cannot assemble the file with the right checksum copies it whole. See journal/index-patches.md.
 */
public final class PatchTransfer {
    private static final RpcMethod<AssembleRequest, Boolean> ASSEMBLE = RpcMethod.define(
            "blob.assemble",
            RpcMethod.Purpose.REPLICATION,
            RpcMethod.LONG_TIMEOUT,
            AssembleRequest.class,
            Boolean.class);

    /** A builder waits for four short steps on two workers, each of which would queue in the background pool behind work that takes seconds. */
    private static final Scheduler.WorkClass WORK_CLASS = Scheduler.WorkClass.SOURCE;

    private final NodeContext node;
    private final BlobStore store;
    private final BlobTransfer transfer;
    private final BlobReplicator replicator;
    private final TablePool tablePool = new TablePool();

    /** More concurrent patches would only hold memory that the indexes of queries need. */
    private final Semaphore permits;

    public PatchTransfer(NodeContext node, BlobStore store, BlobTransfer transfer, BlobReplicator replicator) {
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        this.replicator = replicator;
        permits = new Semaphore(node.scheduler().getCoreCount() + 1, /* fair= */ true);
        node.rpc().registerHandler(ASSEMBLE, this::handleRequest);
    }

    /** Replicates the local {@code index} of {@code rowCount} rows, to its copyset {@code copysetNumber}. */
    public Blob replicateIndex(Blob index, long rowCount, Blob base, int copysetNumber) {
        long memoryBytes = PatchEncoder.estimateMemoryBytes(index.size(), rowCount, base.size());
        return tryEncodePatch(index, base, memoryBytes)
                .map(bytes -> transfer.offerBytes(
                        index.name() + "-patch",
                        bytes,
                        patch -> replicator.replicateLocalBlob(
                                index,
                                copysetNumber,
                                (target, sources) -> node.peers()
                                        .callNode(
                                                target,
                                                ASSEMBLE,
                                                new AssembleRequest(sources, base, patch, memoryBytes)))))
                .orElseGet(() -> replicator.replicateLocalBlob(index, copysetNumber));
    }

    private Optional<byte[]> tryEncodePatch(Blob index, Blob base, long memoryBytes) {
        AtomicReference<Optional<byte[]>> patch = new AtomicReference<>(Optional.empty());
        if (store.hasBlob(base) && base.replicas().size() > 1) {
            Tasks.tryAction("Encoding a patch for " + index.name(), () -> {
                runInSlot(memoryBytes, () -> {
                    IndexLayout layout = readBase(base, source -> IndexLayout.readFrom(source, base.name()));
                    patch.set(store.streamBlob(
                            index.name(),
                            WORK_CLASS,
                            source -> PatchEncoder.encodePatch(source, index.name(), layout)));
                });
            });
        }
        return Objects.requireNonNull(patch.get());
    }

    private boolean handleRequest(AssembleRequest request) {
        boolean isAssembled = !store.hasBlob(request.index)
                && store.hasBlob(request.base)
                && Tasks.tryAction("Assembling " + request.index.name(), () -> assembleIndex(request));
        return isAssembled || transfer.fetchBlob(request.index);
    }

    private void assembleIndex(AssembleRequest request) {
        Blob base = request.base;
        try (TemporaryFile file = store.createTemporaryFile(request.index.size())) {
            try (var _ = node.memory().reserveBytes(MemoryPool.TRANSFERS, request.patch.size())) {
                byte[] patch = transfer.loadRemoteBytes(request.patch);
                runInSlot(request.memoryBytes, () -> {
                    PatchDecoder decoder = readBase(base, source -> new PatchDecoder(source, base.name(), tablePool));
                    file.writeContents(WORK_CLASS, output -> {
                        decoder.applyPatch(patch, output);
                        return true;
                    });
                });
            }
            if (!file.matchesBlob(request.index)) {
                // The check marks a damaged base, which still serves queries, so that it is fetched again.
                node.scheduler().startThread(() -> store.checkBlob(base, Scheduler.WorkClass.SCRUB));
                throw new ApiException(ErrorCode.UNAVAILABLE, "the result from " + base.name() + " is corrupt");
            }
            file.commitAs(request.index.name());
        }
    }

    private void runInSlot(long memoryBytes, Runnable work) {
        Tasks.runWithPermit(permits, () -> {
            try (var _ = node.memory().reserveBytes(MemoryPool.SORTS, memoryBytes)) {
                work.run();
                return true;
            }
        });
    }

    /** A base that hangs must not keep its reservations, or stop a replication that does not need it. */
    private <T> T readBase(Blob base, BlobStore.FileReader<T> reader) {
        return store.runAbandonableRead(_ -> store.streamBlob(base.name(), WORK_CLASS, reader));
    }

    private record AssembleRequest(Blob index, Blob base, Blob patch, long memoryBytes) {}
}

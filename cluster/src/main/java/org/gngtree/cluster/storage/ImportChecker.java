package org.gngtree.cluster.storage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.data.CorruptDataException;

/**
 * Has the workers read the files of an open import before its commit. Heartbeats cannot replace that: they lag, and they
 * report a damaged file as present until it is read. See journal/K36-commit-with-lost-chunks.md.
 */
public final class ImportChecker {
    private static final RpcMethod<Blob[], boolean[]> CHECK = RpcMethod.define(
            "import.check", RpcMethod.Purpose.CONTROL, Duration.ofMinutes(1), Blob[].class, boolean[].class);

    /** After this time a worker compares only the sizes of its remaining files, so that a commit ends within a client's timeout. */
    private static final Duration MAX_CHECKSUM_DURATION = Duration.ofSeconds(10);

    private final NodeContext node;
    private final BlobStore store;

    public ImportChecker(NodeContext node, BlobStore store) {
        this.node = node;
        this.store = store;
        node.rpc().registerHandler(CHECK, this::checkLocalFiles);
    }

    /**
     * Removes the chunks that have a file without an intact replica from the import, and returns the number of such files.
     *
     * @throws ApiException if the only replicas of a file that may be intact are unreachable
     */
    public int dropLostChunks(long importId) {
        Catalog catalog = node.catalogClient().readLatest();
        List<Blob> lostBlobs = findLostBlobs(catalog.requireImport(importId).listParts().stream()
                .map(part -> catalog.requireBlob(part.blobName()))
                .toList());
        if (!lostBlobs.isEmpty()) {
            node.catalogClient().submitCommand(new ImportCommands.DropChunks(importId, lostBlobs));
        }
        return lostBlobs.size();
    }

    /** Returns whether all holders of one of {@code blobs} confirm that they have no intact replica. */
    public static boolean hasLostBlob(NodeContext node, List<Blob> blobs) {
        Map<Blob, String> silentHolders = new HashMap<>();
        return listUnconfirmedBlobs(node, blobs, silentHolders).stream()
                .anyMatch(blob -> !silentHolders.containsKey(blob));
    }

    private List<Blob> findLostBlobs(List<Blob> blobs) {
        Map<Blob, String> silentHolders = new HashMap<>();
        List<Blob> lostBlobs = listUnconfirmedBlobs(node, blobs, silentHolders);
        for (Blob blob : lostBlobs) {
            if (silentHolders.containsKey(blob)) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "no reachable worker has an intact replica of file " + blob.name() + "; start "
                                + silentHolders.get(blob) + ", or remove it if its disk is lost");
            }
        }
        return lostBlobs;
    }

    /**
     * Asks all holders at once, and waits only until each file is confirmed, so that no slow worker delays a commit. Adds a holder that
     * fails to reply to {@code silentHolders}.
     */
    private static List<Blob> listUnconfirmedBlobs(
            NodeContext node, List<Blob> blobs, Map<Blob, String> silentHolders) {
        SortedMap<String, List<Blob>> blobsByWorker = new TreeMap<>();
        for (Blob blob : blobs) {
            blob.replicas()
                    .forEach(worker -> blobsByWorker
                            .computeIfAbsent(worker, _ -> new ArrayList<>())
                            .add(blob));
        }
        SortedMap<String, CompletableFuture<boolean[]>> pendingReplies = new TreeMap<>();
        blobsByWorker.forEach((worker, heldBlobs) -> pendingReplies.put(
                worker,
                node.tasks().forkTask(() -> node.peers().callNode(worker, CHECK, heldBlobs.toArray(Blob[]::new)))));
        Set<Blob> intactBlobs = new HashSet<>();
        while (intactBlobs.size() < blobs.size() && !pendingReplies.isEmpty()) {
            CompletableFuture.anyOf(pendingReplies.values().toArray(CompletableFuture<?>[]::new))
                    .exceptionally(_ -> true)
                    .join();
            blobsByWorker.forEach((worker, heldBlobs) -> {
                CompletableFuture<boolean[]> reply = pendingReplies.get(worker);
                if (reply != null && reply.isDone()) {
                    pendingReplies.remove(worker);
                    for (int index = 0; index < heldBlobs.size(); index++) {
                        if (reply.isCompletedExceptionally()) {
                            silentHolders.put(heldBlobs.get(index), worker);
                        } else if (reply.join()[index]) {
                            intactBlobs.add(heldBlobs.get(index));
                        }
                    }
                }
            });
        }
        return blobs.stream().filter(blob -> !intactBlobs.contains(blob)).toList();
    }

    private boolean[] checkLocalFiles(Blob[] blobs) {
        long startNanoTime = node.scheduler().getNanoTime();
        boolean[] areIntact = new boolean[blobs.length];
        for (int index = 0; index < blobs.length; index++) {
            Blob blob = blobs[index];
            areIntact[index] = (node.tasks().hasElapsed(startNanoTime, MAX_CHECKSUM_DURATION) && hasExpectedSize(blob))
                    || store.checkBlob(blob, Scheduler.WorkClass.DISK);
        }
        return areIntact;
    }

    private boolean hasExpectedSize(Blob blob) {
        return Tasks.tryAction(
                        "Opening " + blob.name(),
                        () -> store.streamBlob(blob.name(), Scheduler.WorkClass.DISK, source -> {
                            if (source.getSize() != blob.size()) {
                                throw new CorruptDataException("the size differs from the catalog");
                            }
                            return true;
                        }))
                && store.hasBlob(blob);
    }
}

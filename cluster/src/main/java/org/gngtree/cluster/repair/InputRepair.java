package org.gngtree.cluster.repair;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.PartialChunks;
import org.gngtree.cluster.catalog.RowOrigin;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.InputCheck;
import org.gngtree.cluster.storage.ReplicaHealth;
import org.gngtree.cluster.storage.RowFileCover;

/**
 * Restores lost chunks and answers each {@link InputCheck}, on the leader. Concurrent checks share one pass, so the retirement
 * of a version reads each replica of its input at most once, whatever the number of workers.
 *
 * <p>A file is released if each input file that it duplicates has a {@link RowFileCover}, passes the {@link ReplicaChecker}, or is a lost
 * chunk whose fully replicated partial file includes the rows of this file.
 */
public final class InputRepair {
    private static final int CHUNK_CONCURRENCY = 4;

    /** With one heartbeat interval, the time within which all workers act on the same catalog revision. */
    private static final Duration BATCH_DELAY = Duration.ofSeconds(2);

    private final NodeContext node;
    private final Leadership leadership;
    private final BlobReplicator replicator;
    private final ReplicaChecker checker;
    private final BlockingQueue<PendingCheck> pendingChecks = new LinkedBlockingQueue<>();
    private final Map<String, ChunkRepair> repairs = new ConcurrentHashMap<>();

    public InputRepair(NodeContext node, Leadership leadership, BlobReplicator replicator, BlobTransfer transfer) {
        this.node = node;
        this.leadership = leadership;
        this.replicator = replicator;
        this.checker = new ReplicaChecker(node, transfer);
    }

    /** Waits for the next pass to answer {@code request}, or throws once the leadership has ended. */
    public InputCheck.Reply checkInput(InputCheck request) {
        PendingCheck check = new PendingCheck(request, node.scheduler().getNanoTime(), new CompletableFuture<>());
        pendingChecks.add(check);
        while (!node.tasks().awaitDone(check.reply, BATCH_DELAY)) {
            if (!leadership.isCurrent()) {
                throw new ApiException(ErrorCode.UNAVAILABLE, node.getName() + " is no longer the leader");
            }
        }
        return Tasks.joinUnwrapped(check.reply);
    }

    /** Describes the rows of a lost chunk that the last attempt did not find. */
    public Optional<String> findMissingRows(String chunkName) {
        return Optional.ofNullable(repairs.get(chunkName)).flatMap(ChunkRepair::findMissingRows);
    }

    /** Describes the rows of a lost chunk that an attempt after {@code sinceNanoTime} has shown to be unrecoverable. */
    public Optional<String> findPermanentLoss(String chunkName, long sinceNanoTime) {
        return Optional.ofNullable(repairs.get(chunkName)).flatMap(repair -> repair.findPermanentLoss(sinceNanoTime));
    }

    /** Makes the attempts that are due, and answers the pending checks. Used by one thread. */
    public void runPass() {
        List<PendingCheck> checks = new ArrayList<>();
        PendingCheck oldest = pendingChecks.peek();
        if (oldest != null
                && node.tasks()
                        .hasElapsed(
                                oldest.nanoTime,
                                node.catalogClient().getHeartbeatInterval().plus(BATCH_DELAY))) {
            pendingChecks.drainTo(checks);
        }
        try {
            Pass pass = new Pass(checks.stream().map(PendingCheck::request).toList());
            pass.restoreChunks();
            pass.checkReplicas();
            checks.forEach(check -> check.reply.complete(pass.createReply(check.request)));
            pass.removeObsoletePartialChunks();
        } catch (RuntimeException error) {
            checks.forEach(check -> check.reply.completeExceptionally(error));
            throw error;
        }
    }

    private record PendingCheck(InputCheck request, long nanoTime, CompletableFuture<InputCheck.Reply> reply) {}

    private record Copy(String worker, String fileName) {}

    /** Starts with all requested files as releasable. Each step removes those that may hold a last copy. */
    private final class Pass {
        private final ReplicaHealth health = new ReplicaHealth(leadership);
        private final Catalog catalog = health.getCatalog();
        private final SortedMap<String, LostChunk> lostChunks = LostChunk.listChunks(health);
        private final Map<RowOrigin, Group> groups = new LinkedHashMap<>();

        private final RowFileCover cover;

        Pass(List<InputCheck> requests) {
            cover = new RowFileCover(node, health, requests);
            for (InputCheck request : requests) {
                request.fileNames().forEach(name -> getGroup(name).releasable.add(new Copy(request.node(), name)));
            }
        }

        void restoreChunks() {
            repairs.keySet().retainAll(lostChunks.keySet());
            List<String> workers = ChunkRepair.listWorkers(catalog);
            Set<String> liveWorkers = new TreeSet<>(workers);
            liveWorkers.removeIf(leadership::hasHeartbeatTimedOut);
            node.tasks().mapParallel(List.copyOf(lostChunks.values()), CHUNK_CONCURRENCY, lost -> {
                restoreChunk(lost, workers, liveWorkers);
                return true;
            });
        }

        private void restoreChunk(LostChunk lost, List<String> workers, Set<String> liveWorkers) {
            String name = lost.chunk().blobName();
            ChunkRepair repair = repairs.computeIfAbsent(name, _ -> new ChunkRepair(node, leadership));
            List<Group> dependents = groups.values().stream()
                    .filter(group -> group.inputNames.contains(name))
                    .toList();
            if (repair.updateWorkers(workers, liveWorkers) || !dependents.isEmpty()) {
                Set<Copy> storedCopies = repair.restoreChunk(lost, health, liveWorkers).stream()
                        .flatMap(search ->
                                search.fileNames().stream().map(fileName -> new Copy(search.worker(), fileName)))
                        .collect(Collectors.toSet());
                // A complete chunk has only one replica yet, so its sources wait for their next check.
                boolean isReplicated = repair.findMissingRows().isPresent() && hasReplicatedPartialChunk(name);
                dependents.forEach(group -> group.releasable.retainAll(isReplicated ? storedCopies : Set.of()));
            }
        }

        /** Also true for a chunk without a partial file, of which no row has survived. */
        private boolean hasReplicatedPartialChunk(String name) {
            ReplicaHealth current = new ReplicaHealth(leadership);
            return PartialChunks.findBlob(current.getCatalog(), name).stream()
                    .allMatch(partial -> replicator
                            .getPlacement(current.getCatalog())
                            .isSufficient(current.listConfirmedReplicas(partial)));
        }

        /** Reads nothing for a group that an unreachable file rules out, since its workers ask repeatedly during an outage. */
        void checkReplicas() {
            Set<String> names = new TreeSet<>();
            groups.forEach((origin, group) -> {
                group.inputNames.removeAll(lostChunks.keySet());
                if (!group.releasable.isEmpty()
                        && group.inputNames.stream().map(catalog::requireBlob).allMatch(health::isReadable)) {
                    // The three replicas of a shard file must not give way to one row file.
                    if (group.releasable.stream().allMatch(copy -> BlobKind.ROWS.matchesName(copy.fileName))) {
                        group.inputNames.removeAll(cover.listCoveredChunks(origin));
                    }
                    names.addAll(group.inputNames);
                }
            });
            Set<String> intactNames = checker.findIntactBlobs(health, names);
            groups.values().stream()
                    .filter(group -> !intactNames.containsAll(group.inputNames))
                    .forEach(group -> group.releasable.clear());
        }

        InputCheck.Reply createReply(InputCheck request) {
            Set<String> releasedNames = new TreeSet<>();
            Map<String, String> missingRows = new TreeMap<>();
            for (String name : request.fileNames()) {
                if (getGroup(name).releasable.contains(new Copy(request.node(), name))) {
                    releasedNames.add(name);
                }
                findMissingRows(name).ifPresent(description -> missingRows.put(name, description));
            }
            return new InputCheck.Reply(leadership.getCatalog().revision(), releasedNames, missingRows);
        }

        void removeObsoletePartialChunks() {
            catalog.blobs().keySet().stream()
                    .filter(BlobKind.PARTIAL::matchesName)
                    .map(BlobNames::getCompleteName)
                    .filter(name -> !health.listConfirmedReplicas(catalog.requireBlob(name))
                            .isEmpty())
                    .forEach(name -> leadership.commitCommand(new PartialChunks.SetPartialChunk(name, null)));
        }

        private Group getGroup(String fileName) {
            return groups.computeIfAbsent(
                    RowOrigin.fromFileName(catalog, fileName),
                    origin -> new Group(new HashSet<>(origin.listInputNames(catalog)), ConcurrentHashMap.newKeySet()));
        }
    }

    /** The requested files of one {@link RowOrigin}. */
    private record Group(Set<String> inputNames, Set<Copy> releasable) {}
}

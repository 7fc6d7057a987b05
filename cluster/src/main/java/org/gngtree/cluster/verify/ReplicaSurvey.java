package org.gngtree.cluster.verify;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Mailbox;
import org.gngtree.cluster.verify.FileChecker.State;

/** Has every live worker check its files of one version, and collects the findings. For one use. */
final class ReplicaSurvey {
    /** The leader also counts a worker as down shortly after its start. */
    private static final Duration MIN_WAIT = Duration.ofSeconds(30);

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** The replicas of each blob that were found neither damaged nor absent. */
    final Map<String, List<String>> usableReplicas = new TreeMap<>();

    final Set<String> damagedReplicas = new TreeSet<>();
    final Set<String> pendingReplicas = new TreeSet<>();
    final Set<String> damagedCacheFiles = new TreeSet<>();
    final Set<String> uncheckedWorkers = new TreeSet<>();

    private final NodeContext node;
    private final CompletableFuture<?> cancellation;
    private final BiFunction<String, List<Blob>, CompletableFuture<Map<String, State>>> callStarter;

    /** {@code callStarter} runs {@link FileChecker#checkFiles} on a worker. */
    ReplicaSurvey(
            NodeContext node,
            CompletableFuture<?> cancellation,
            BiFunction<String, List<Blob>, CompletableFuture<Map<String, State>>> callStarter) {
        this.node = node;
        this.cancellation = cancellation;
        this.callStarter = callStarter;
    }

    void checkReplicas(List<Blob> blobs) {
        Map<String, Map<String, State>> replies = callWorkers(blobs);
        replies.forEach((worker, states) -> states.keySet().stream()
                .filter(name -> BlobKind.fromName(name).getReplication() == BlobKind.Replication.LOCAL_CACHE)
                .forEach(name -> damagedCacheFiles.add(describeReplica(name, worker))));
        Catalog latest = replies.values().stream().allMatch(Map::isEmpty)
                ? node.getCatalog()
                : node.catalogClient().readLatest();
        List<Blob> movedBlobs = new ArrayList<>();
        for (Blob blob : blobs) {
            Map<String, State> failures = new TreeMap<>();
            for (String worker : blob.replicas()) {
                State state = replies.getOrDefault(worker, Map.of()).get(blob.name());
                if (state != null) {
                    failures.put(worker, state);
                }
            }
            Blob current = latest.blobs().getOrDefault(blob.name(), blob);
            if (current.replicas().containsAll(failures.keySet())) {
                recordFindings(blob, failures, replies.keySet());
            } else {
                // A worker deletes a replica that the catalog has dropped.
                movedBlobs.add(current);
            }
        }
        if (!movedBlobs.isEmpty()) {
            checkReplicas(movedBlobs);
        }
    }

    void removeFindings(Blob blob) {
        usableReplicas.remove(blob.name());
        removeReplicaFindings(blob);
    }

    void removeReplicaFindings(Blob blob) {
        for (String worker : blob.replicas()) {
            damagedReplicas.remove(describeReplica(blob.name(), worker));
            pendingReplicas.remove(describeReplica(blob.name(), worker));
        }
    }

    private static String describeReplica(String name, String worker) {
        return name + " on " + worker;
    }

    private void recordFindings(Blob blob, Map<String, State> failures, Set<String> checkedWorkers) {
        List<String> usable = blob.replicas().stream()
                .filter(worker -> !failures.containsKey(worker))
                .toList();
        // The later steps read shards and chunks again, and fail by themselves if no replica is reachable.
        if (BlobKind.LABELS.matchesName(blob.name())
                && !usable.isEmpty()
                && usable.stream().noneMatch(checkedWorkers::contains)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "file " + blob.name() + " cannot be verified, because " + usable + " did not reply");
        }
        usableReplicas.put(blob.name(), usable);
        failures.forEach((worker, state) ->
                (state == State.DAMAGED ? damagedReplicas : pendingReplicas).add(describeReplica(blob.name(), worker)));
    }

    /** The workers hold unequal amounts of data, so the duration of one call says nothing about another. */
    private Map<String, Map<String, State>> callWorkers(List<Blob> blobs) {
        Map<String, List<Blob>> blobsByWorker = new TreeMap<>();
        for (Blob blob : blobs) {
            blob.replicas()
                    .forEach(worker -> blobsByWorker
                            .computeIfAbsent(worker, _ -> new ArrayList<>())
                            .add(blob));
        }
        Map<String, Map<String, State>> replies = new TreeMap<>();
        Set<String> busyWorkers = new TreeSet<>(blobsByWorker.keySet());
        long startNanoTime = node.scheduler().getNanoTime();
        Mailbox mailbox = new Mailbox(node.scheduler());
        mailbox.watchCall(cancellation, _ -> {}, error -> {
            throw error;
        });
        blobsByWorker.forEach((worker, workerBlobs) -> mailbox.watchCall(
                callStarter.apply(worker, workerBlobs),
                states -> {
                    replies.put(worker, states);
                    busyWorkers.remove(worker);
                },
                _ -> busyWorkers.remove(worker)));
        mailbox.runUntil(busyWorkers::isEmpty, POLL_INTERVAL, () -> {
            if (node.tasks().hasElapsed(startNanoTime, MIN_WAIT)
                    && busyWorkers.stream().allMatch(node.catalogClient()::hasHeartbeatTimedOut)) {
                busyWorkers.clear();
            }
        });
        blobsByWorker.keySet().stream()
                .filter(worker -> !replies.containsKey(worker))
                .forEach(uncheckedWorkers::add);
        return replies;
    }
}

package org.gngtree.cluster.storage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.core.kernel.Hashes;

/**
 * Chooses the workers that receive the new replicas of one repair pass: in a zone that the file lacks, and there the worker
 * with the fewest assigned bytes. An empty worker therefore takes over the files of the worker that it replaces.
 */
final class RepairTargets {
    /** Paces the copies that only improve the spread, so that the first worker of a zone to return does not get them all. */
    private static final int MAX_SPREAD_COPIES_PER_WORKER = 4;

    /** Bounds the replica list of a file whose sources no worker can reach, and so its surplus copies after a partition. */
    private static final int MAX_FAILED_REPLICA_COUNT = 6;
    /** Leaves the other attempts for a later loss of a replica. */
    private static final int MAX_FAILED_SPREAD_COUNT = 3;

    private final ReplicaHealth health;
    private final Placement placement;

    /** Only live workers are listed, so that a pass does not visit every worker of a failed zone for every file. */
    private final Map<String, List<String>> workersByZone = new TreeMap<>();

    /** Filled at its first use, because most passes choose no target. */
    private final Map<String, Long> assignedBytes = new HashMap<>();

    private final Map<String, Integer> addedReplicaCounts = new HashMap<>();
    /** Set together with {@link #assignedBytes}. */
    private long maxWorkerBytes;

    RepairTargets(ReplicaHealth health, Placement placement) {
        this.health = health;
        this.placement = placement;
        health.getCatalog().members().forEach((name, member) -> {
            if (member.acceptsData() && health.isAlive(name)) {
                workersByZone
                        .computeIfAbsent(member.descriptor().zone(), _ -> new ArrayList<>())
                        .add(name);
            }
        });
    }

    /** Returns further workers for {@code blob}, which add the zones and replicas that {@code viableReplicas} lack. */
    List<String> assignTargets(Blob blob, List<String> viableReplicas) {
        List<String> holders = new ArrayList<>(viableReplicas);
        List<String> failedReplicas = health.listFailedReplicas(blob);
        while (true) {
            Optional<String> target = findNextTarget(blob, holders, failedReplicas);
            if (target.isEmpty()) {
                return holders.subList(viableReplicas.size(), holders.size());
            }
            holders.add(target.get());
            recordReplica(target.get(), blob);
        }
    }

    /**
     * Returns the replicas of {@code blob}, with the newest failed one replaced if the failed ones prevent a further target. Each file has its own
     * cyclic order of the workers, so it tries every candidate before it repeats one, and the files do not all choose the same.
     */
    List<String> replaceFailedTarget(Blob blob, List<String> viableReplicas) {
        List<String> failedReplicas = health.listFailedReplicas(blob);
        if (!hasReachedFailureLimit(viableReplicas, failedReplicas)) {
            return blob.replicas();
        }
        Set<String> excludedZones =
                viableReplicas.size() < placement.getReplicaCount() ? Set.of() : placement.collectZones(viableReplicas);
        Comparator<String> order = Comparator.comparingLong(
                        (String worker) -> Hashes.combine(blob.name().hashCode(), worker.hashCode()))
                .thenComparing(Comparator.naturalOrder());
        List<String> candidates =
                streamCandidates(blob, excludedZones).sorted(order).toList();
        if (candidates.isEmpty()) {
            return blob.replicas();
        }
        String target = candidates.stream()
                .filter(worker -> order.compare(worker, failedReplicas.getLast()) > 0)
                .findFirst()
                .orElse(candidates.getFirst());
        recordReplica(target, blob);
        List<String> replicas = new ArrayList<>(blob.replicas());
        replicas.remove(failedReplicas.getLast());
        replicas.add(target);
        return replicas;
    }

    private boolean hasReachedFailureLimit(List<String> holders, List<String> failedReplicas) {
        return failedReplicas.size()
                >= (holders.size() < placement.getReplicaCount() ? MAX_FAILED_REPLICA_COUNT : MAX_FAILED_SPREAD_COUNT);
    }

    /** Returns a further worker for {@code chunk} that has the space for it and for a sorted copy of its rows. */
    Optional<String> assignSortingTarget(Blob chunk) {
        Optional<String> target = findTarget(chunk, chunk.replicas(), Set.of(), worker -> {
            int addedCount = addedReplicaCounts.getOrDefault(worker, 0);
            return addedCount < MAX_SPREAD_COPIES_PER_WORKER
                    && health.hasUsableBytes(worker, 2 * chunk.size() * (addedCount + 1));
        });
        target.ifPresent(worker -> recordReplica(worker, chunk));
        return target;
    }

    private void recordReplica(String worker, Blob blob) {
        addedReplicaCounts.merge(worker, 1, Integer::sum);
        assignedBytes.put(worker, getAssignedBytes(worker) + blob.size());
    }

    /** A whole zone may be cut off, so the zones of failed replicas are tried last until the file has enough replicas. */
    private Optional<String> findNextTarget(Blob blob, List<String> holders, List<String> failedReplicas) {
        if (hasReachedFailureLimit(holders, failedReplicas)) {
            return Optional.empty();
        }
        if (holders.size() >= placement.getReplicaCount()) {
            return findTargetInNewZone(blob, holders, Set.of());
        }
        Set<String> failedZones = placement.collectZones(failedReplicas);
        return findTargetInNewZone(blob, holders, failedZones)
                .or(() -> findTarget(blob, holders, failedZones, _ -> true))
                .or(() -> failedZones.isEmpty() ? Optional.empty() : findTarget(blob, holders, Set.of(), _ -> true));
    }

    /** A second zone is needed at any cost. A third must not overload the few workers that a failing zone has left. */
    private Optional<String> findTargetInNewZone(Blob blob, List<String> holders, Set<String> failedZones) {
        if (placement.isSpread(holders)) {
            return Optional.empty();
        }
        Set<String> holderZones = placement.collectZones(holders);
        Set<String> excludedZones = new HashSet<>(holderZones);
        excludedZones.addAll(failedZones);
        if (holderZones.size() < 2) {
            return findTarget(blob, holders, excludedZones, _ -> true);
        }
        boolean isUrgent = holders.size() < placement.getReplicaCount();
        List<String> unlistedHolders = health.listUnlistedHolders(blob);
        return findTarget(
                blob,
                holders,
                excludedZones,
                worker -> getAssignedBytes(worker) < maxWorkerBytes
                        && (isUrgent
                                || unlistedHolders.contains(worker)
                                || addedReplicaCounts.getOrDefault(worker, 0) < MAX_SPREAD_COPIES_PER_WORKER));
    }

    /** Prefers a worker that still has a copy of {@code blob}, which saves the transfer. */
    private Optional<String> findTarget(
            Blob blob, List<String> holders, Set<String> excludedZones, Predicate<String> isEligible) {
        List<String> unlistedHolders = health.listUnlistedHolders(blob);
        return streamCandidates(blob, excludedZones)
                .filter(isEligible)
                .filter(worker -> !holders.contains(worker))
                .min(Comparator.comparing((String worker) -> !unlistedHolders.contains(worker))
                        .thenComparingLong(this::getAssignedBytes));
    }

    private Stream<String> streamCandidates(Blob blob, Set<String> excludedZones) {
        return workersByZone.entrySet().stream()
                .filter(entry -> !excludedZones.contains(entry.getKey()))
                .flatMap(entry -> entry.getValue().stream())
                .filter(worker -> !blob.replicas().contains(worker) && health.hasSpaceFor(worker, blob));
    }

    private long getAssignedBytes(String worker) {
        if (assignedBytes.isEmpty()) {
            long blobBytes = 0;
            for (Blob blob : health.getCatalog().blobs().values()) {
                blobBytes += blob.size();
                blob.replicas().forEach(replica -> assignedBytes.merge(replica, blob.size(), Long::sum));
            }
            int workerCount =
                    workersByZone.values().stream().mapToInt(List::size).sum();
            maxWorkerBytes =
                    blobBytes * placement.getReplicaCount() * Placement.MAX_LOAD_FACTOR / Math.max(1, workerCount);
        }
        return assignedBytes.computeIfAbsent(worker, _ -> 0L);
    }
}

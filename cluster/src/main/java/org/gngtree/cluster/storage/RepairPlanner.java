package org.gngtree.cluster.storage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.BuildState;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.catalog.RowOrigin;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.runtime.Scheduler;

/**
 * Keeps every blob at its replica count and spread over zones, on the leader. It only edits replica lists; the workers
 * fetch and delete.
 *
 * <p>A worker is added when the viable replicas are too few or lack a zone. A worker is dropped only once all viable replicas
 * have confirmed that they hold the file, so a repair never lowers the number of copies. If no replica is readable,
 * the copies on workers that were dropped or removed earlier become replicas again. Repair does not wait for builds.
 *
 * <p>Only the replicas of a chunk sort it, into a scratch file. A chunk that a waiting build needs therefore moves if none has the space.
 */
public final class RepairPlanner {
    private static final int MAX_CHANGE_COUNT = 2000;

    /** The time between the replacements of a failed target, of which each costs a catalog update and may cause a surplus copy. */
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(30);

    private final Scheduler scheduler;
    private final Leadership leadership;
    private final BlobReplicator replicator;
    private final Predicate<String> isRestorable;
    private long retryNanoTime;

    /** {@code isRestorable} accepts the name of a lost chunk unless the last attempt to restore it has missed rows. */
    public RepairPlanner(
            Scheduler scheduler, Leadership leadership, BlobReplicator replicator, Predicate<String> isRestorable) {
        this.scheduler = scheduler;
        this.retryNanoTime = scheduler.getNanoTime();
        this.leadership = leadership;
        this.replicator = replicator;
        this.isRestorable = isRestorable;
    }

    /** Commits the replica changes that are due. */
    public void planRepairs() {
        if (!leadership.getCatalog().listAcceptingWorkers().isEmpty()) {
            leadership.initializeReplicaCount();
        }
        ReplicaHealth health = new ReplicaHealth(leadership);
        Catalog catalog = health.getCatalog();
        Placement placement = replicator.getPlacement(catalog);
        RepairTargets targets = new RepairTargets(health, placement);
        List<MemberCommands.ChangeReplicas.Change> changes = new ArrayList<>();
        Map<RowOrigin, Boolean> isRestoringByOrigin = new HashMap<>();
        Set<String> awaitedChunks = listAwaitedChunks(health);
        Map<List<String>, Boolean> isHealthyByReplicas = new HashMap<>();
        boolean isRetryDue = scheduler.getNanoTime() - retryNanoTime >= RETRY_INTERVAL.toNanos();
        if (isRetryDue) {
            retryNanoTime = scheduler.getNanoTime();
        }
        for (Blob blob : catalog.blobs().values()) {
            if (isHealthyByReplicas.computeIfAbsent(blob.replicas(), workers -> isHealthy(health, placement, workers))
                    && !health.isReportedMissing(blob)
                    && !awaitedChunks.contains(blob.name())) {
                continue;
            }
            List<String> replicas = planReplicas(health, placement, targets, blob, isRetryDue);
            if (replicas.equals(blob.replicas()) && awaitedChunks.contains(blob.name())) {
                replicas = planSortingReplica(health, targets, blob);
            }
            if (!replicas.equals(blob.replicas())
                    && !dropsRequiredRowFile(health, blob, replicas, isRestoringByOrigin)) {
                changes.add(new MemberCommands.ChangeReplicas.Change(blob.name(), blob.replicas(), replicas));
                if (changes.size() == MAX_CHANGE_COUNT) {
                    break;
                }
            }
        }
        if (!changes.isEmpty()) {
            leadership.commitCommand(new MemberCommands.ChangeReplicas(changes));
        }
    }

    /** Returns whether a file on {@code workers} needs no change unless one reports it missing. Most files share their list with many others. */
    private static boolean isHealthy(ReplicaHealth health, Placement placement, List<String> workers) {
        return workers.size() == placement.getReplicaCount()
                && placement.isSpread(workers)
                && workers.stream().allMatch(worker -> health.acceptsData(worker) && !health.isRepairDue(worker))
                && workers.stream().anyMatch(health::isAlive);
    }

    /** Returns the input of the running builds that wait, and of the versions with a shard to rebuild. */
    private static Set<String> listAwaitedChunks(ReplicaHealth health) {
        Catalog catalog = health.getCatalog();
        Stream<Long> waitingIds = catalog.listEligibleBuilds().stream()
                .filter(build ->
                        build.state() == BuildState.RUNNING && build.progress().waitingReason() != null)
                .map(Build::id);
        return Stream.concat(
                        waitingIds, health.listLostShards().stream().map(shard -> BlobNames.getOwnerId(shard.name())))
                .distinct()
                .flatMap(buildId -> new RowOrigin.BuildInput(buildId).listInputNames(catalog).stream())
                .collect(Collectors.toSet());
    }

    /** The added worker comes first, so that a full one is dropped as the surplus. */
    private static List<String> planSortingReplica(ReplicaHealth health, RepairTargets targets, Blob chunk) {
        if (!health.isReadable(chunk)
                || chunk.replicas().stream()
                        .anyMatch(worker -> health.hasSpaceFor(worker, chunk) || health.awaitsHeartbeat(worker))) {
            return chunk.replicas();
        }
        return Stream.concat(targets.assignSortingTarget(chunk).stream(), chunk.replicas().stream())
                .toList();
    }

    /**
     * Until a lost chunk is restored, only the builder of a shard, which is its first replica, can answer from its rows. A draining
     * builder also stays until the input is checked, since the loss may be unknown, and for the repair delay while it is down.
     */
    private boolean dropsRequiredRowFile(
            ReplicaHealth health, Blob blob, List<String> replicas, Map<RowOrigin, Boolean> isRestoringByOrigin) {
        if (!BlobKind.INDEX.matchesName(blob.name()) || blob.replicas().isEmpty()) {
            return false;
        }
        String builder = blob.replicas().getFirst();
        Catalog catalog = health.getCatalog();
        if (replicas.contains(builder)) {
            return false;
        }
        if (!health.isAlive(builder)) {
            return !health.acceptsData(builder) && !health.isRepairDue(builder);
        }
        return health.awaitsInputCheck(builder, blob)
                || isRestoringByOrigin.computeIfAbsent(
                        RowOrigin.fromFileName(catalog, BlobNames.getSiblingName(blob.name(), BlobKind.ROWS)),
                        origin -> origin.listInputNames(catalog).stream()
                                .anyMatch(name -> health.isLost(catalog.requireBlob(name)) && isRestorable.test(name)));
    }

    private List<String> planReplicas(
            ReplicaHealth health, Placement placement, RepairTargets targets, Blob blob, boolean isRetryDue) {
        List<String> adopted = health.isReadable(blob) ? List.of() : health.listUnlistedHolders(blob);
        if (!adopted.isEmpty()) {
            return Stream.concat(blob.replicas().stream(), adopted.stream()).toList();
        }
        List<String> confirmed = health.listConfirmedReplicas(blob);
        if (confirmed.isEmpty()
                && BlobKind.fromName(blob.name()).getReplication() == BlobKind.Replication.IRREPLACEABLE) {
            return health.isLost(blob) ? planLostReplicas(health, targets, blob) : blob.replicas();
        }
        List<String> viable = new ArrayList<>(blob.replicas());
        viable.removeIf(worker -> !health.isViable(worker, blob));
        List<String> added = targets.assignTargets(blob, viable);
        if (!added.isEmpty()) {
            return Stream.concat(blob.replicas().stream(), added.stream()).toList();
        }
        if (confirmed.isEmpty() && !viable.isEmpty()) {
            // A rebuild may be impossible for good, and a draining worker without the file adds nothing to it.
            return blob.replicas().stream()
                    .filter(worker -> health.acceptsData(worker) || !health.reportsMissing(worker, blob))
                    .toList();
        }
        if (!placement.isSufficient(viable)) {
            return isRetryDue ? targets.replaceFailedTarget(blob, viable) : blob.replicas();
        }
        if (!confirmed.containsAll(viable)) {
            return blob.replicas();
        }
        List<String> kept = dropSurplusReplicas(placement, viable);
        List<String> failed = health.listFailedReplicas(blob);
        // While a zone is missing, the next pass would add a dropped worker again, with a new timeout.
        return failed.isEmpty() || placement.isSpread(kept)
                ? kept
                : blob.replicas().stream()
                        .filter(worker -> kept.contains(worker) || failed.contains(worker))
                        .toList();
    }

    /**
     * A draining worker keeps its damaged copy until the rows in it are stored elsewhere; see {@link GarbageCollector}. Only a
     * replica runs the {@link ReplicaMerger}, so a label file needs one that is able to store the result.
     */
    private static List<String> planLostReplicas(ReplicaHealth health, RepairTargets targets, Blob blob) {
        List<String> replicas = new ArrayList<>(blob.replicas());
        replicas.removeIf(worker -> !health.acceptsData(worker));
        if (BlobKind.LABELS.matchesName(blob.name())
                && replicas.stream().noneMatch(worker -> health.isViable(worker, blob))) {
            replicas.addAll(targets.assignTargets(blob, List.of()));
        }
        return replicas;
    }

    /** Keeps the first replica of each zone before a second of any. The first of all, which has the row file, always stays. */
    private static List<String> dropSurplusReplicas(Placement placement, List<String> confirmed) {
        List<String> kept = confirmed;
        for (int index = kept.size() - 1; index >= 0 && kept.size() > placement.getReplicaCount(); index--) {
            List<String> others = new ArrayList<>(kept);
            others.remove(index);
            if (placement.collectZones(others).size()
                    >= Math.min(placement.collectZones(kept).size(), placement.getReplicaCount())) {
                kept = others;
            }
        }
        return kept;
    }
}

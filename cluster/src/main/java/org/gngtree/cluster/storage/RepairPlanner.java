package org.gngtree.cluster.storage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.membership.Leadership;

/**
 * Keeps every blob at its replica count, on the leader. It only edits replica lists; the workers fetch and delete.
 *
 * <p>A worker is added when the viable replicas are too few. A worker is dropped only once enough others have
 * confirmed that they hold the file, so a repair never lowers the number of copies. If no replica is readable,
 * the copies on workers that were dropped or removed earlier become replicas again. Repair does not wait for builds.
 *
 * <p>A worker deletes a row file with its index file. While an input chunk has no confirmed replica, the row files may be the last
 * copies of its rows, so the index files of that version lose no replica.
 */
public final class RepairPlanner {
    private static final int MAX_CHANGE_COUNT = 2000;

    private final Leadership leadership;
    private final BlobReplicator replicator;
    private int sequenceNumber;

    public RepairPlanner(Leadership leadership, BlobReplicator replicator) {
        this.leadership = leadership;
        this.replicator = replicator;
    }

    /** Commits the replica changes that are due. */
    public void planRepairs() {
        ReplicaHealth health = new ReplicaHealth(leadership);
        Catalog catalog = health.getCatalog();
        Placement placement = replicator.getPlacement(catalog);
        List<MemberCommands.ChangeReplicas.Change> changes = new ArrayList<>();
        Map<Long, Boolean> inputConfirmations = new HashMap<>();
        for (Blob blob : catalog.blobs().values()) {
            List<String> replicas = planReplicas(health, placement, blob);
            boolean mayDropLastRows = !replicas.containsAll(blob.replicas())
                    && BlobKind.INDEX.matchesName(blob.name())
                    && !inputConfirmations.computeIfAbsent(
                            BlobNames.getOwnerId(blob.name()), buildId -> isInputConfirmed(health, buildId));
            if (!mayDropLastRows && !replicas.equals(blob.replicas())) {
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

    private static boolean isInputConfirmed(ReplicaHealth health, long buildId) {
        Catalog catalog = health.getCatalog();
        return catalog.getInput(buildId).stream()
                .noneMatch(chunk -> health.listConfirmedReplicas(catalog.requireBlob(chunk.blobName()))
                        .isEmpty());
    }

    private List<String> planReplicas(ReplicaHealth health, Placement placement, Blob blob) {
        List<String> confirmed = health.listConfirmedReplicas(blob);
        int confirmedCount = confirmed.size();
        confirmed.removeIf(worker -> !health.acceptsData(worker));
        if (placement.isSufficient(confirmed)) {
            return dropSurplusReplicas(placement, confirmed);
        }
        List<String> adopted = health.isReadable(blob) ? List.of() : health.listUnlistedHolders(blob);
        if (!adopted.isEmpty()) {
            return Stream.concat(blob.replicas().stream(), adopted.stream()).toList();
        }
        if (confirmedCount == 0
                && BlobKind.fromName(blob.name()).getReplication() == BlobKind.Replication.IRREPLACEABLE) {
            return blob.replicas();
        }
        return addMissingReplicas(health, placement, blob);
    }

    private static List<String> dropSurplusReplicas(Placement placement, List<String> confirmed) {
        List<String> kept = confirmed;
        for (int index = kept.size() - 1; index >= 0 && kept.size() > placement.getReplicaCount(); index--) {
            List<String> others = new ArrayList<>(kept);
            others.remove(index);
            if (placement.isSufficient(others)) {
                kept = others;
            }
        }
        return kept;
    }

    private List<String> addMissingReplicas(ReplicaHealth health, Placement placement, Blob blob) {
        List<String> viable = new ArrayList<>(blob.replicas());
        viable.removeIf(worker -> !health.isViable(worker, blob));
        List<String> replicas = new ArrayList<>(blob.replicas());
        while (!placement.isSufficient(viable)) {
            Optional<String> target = placement.chooseTarget(
                    viable, sequenceNumber++, worker -> !replicas.contains(worker) && health.hasSpaceFor(worker, blob));
            if (target.isEmpty()) {
                break;
            }
            viable.add(target.get());
            replicas.add(target.get());
        }
        return replicas;
    }
}

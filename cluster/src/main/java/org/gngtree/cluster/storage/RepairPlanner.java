package org.gngtree.cluster.storage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.gngtree.api.ClusterStatus;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.membership.Heartbeat;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;

/**
 * Keeps every blob at its replica count, on the leader. It only edits replica lists; the workers fetch and delete.
 *
 * <p>A worker is added when the viable replicas are too few. A worker is dropped only once enough others have
 * confirmed that they hold the file, so a repair never lowers the number of copies.
 */
public final class RepairPlanner {
    private static final int MAX_CHANGE_COUNT = 2000;

    private final NodeContext node;
    private final Leadership leadership;
    private final BlobReplicator replicator;
    private int sequenceNumber;

    public RepairPlanner(NodeContext node, Leadership leadership, BlobReplicator replicator) {
        this.node = node;
        this.leadership = leadership;
        this.replicator = replicator;
    }

    /** Commits the replica changes that are due. */
    public void planRepairs() {
        Catalog catalog = leadership.getCatalog();
        Placement placement = replicator.getPlacement(catalog);
        boolean yieldsToBuild = catalog.hasProgressingBuild();
        List<MemberCommands.ChangeReplicas.Change> changes = new ArrayList<>();
        for (Blob blob : catalog.blobs().values()) {
            List<String> replicas = planReplicas(catalog, placement, blob, yieldsToBuild);
            if (!replicas.equals(blob.replicas()) && changes.size() < MAX_CHANGE_COUNT) {
                changes.add(new MemberCommands.ChangeReplicas.Change(blob.name(), blob.replicas(), replicas));
            }
        }
        if (!changes.isEmpty()) {
            leadership.commitCommand(new MemberCommands.ChangeReplicas(changes));
        }
    }

    /** Returns whether every replica of {@code blob} is confirmed gone: damaged, absent or on a removed worker. */
    public boolean isLost(Blob blob) {
        return blob.replicas().stream().allMatch(worker -> reportsMissing(worker, blob));
    }

    /** Returns a live worker on which to rebuild {@code blob}, if no replica is expected to become readable. */
    public Optional<String> findRebuildTarget(Blob blob) {
        boolean isUnrecoverable = blob.replicas().stream()
                .allMatch(worker -> reportsMissing(worker, blob) || isSilentBeyondRepairDelay(worker));
        return blob.replicas().stream()
                .filter(worker -> isUnrecoverable && hasSpaceFor(worker, blob))
                .findFirst();
    }

    /** Returns the leader's view of nodes and replicas. */
    public ClusterStatus describeCluster() {
        Catalog catalog = leadership.getCatalog();
        Placement placement = replicator.getPlacement(catalog);
        Map<String, Integer> blobCounts = new HashMap<>();
        int underReplicatedCount = 0;
        int unavailableCount = 0;
        for (Blob blob : catalog.blobs().values()) {
            blob.replicas().forEach(worker -> blobCounts.merge(worker, 1, Integer::sum));
            underReplicatedCount += placement.isSufficient(listConfirmedReplicas(blob)) ? 0 : 1;
            boolean isReadable = blob.replicas().stream()
                    .anyMatch(worker -> leadership.isAlive(worker) && !reportsMissing(worker, blob));
            unavailableCount += isReadable ? 0 : 1;
        }
        List<ClusterStatus.Node> nodes = new ArrayList<>();
        catalog.members()
                .forEach((name, member) -> nodes.add(new ClusterStatus.Node(
                        name,
                        member.descriptor().role(),
                        member.descriptor().zone(),
                        member.descriptor().endpoint(),
                        leadership.findHeartbeat(name).isPresent(),
                        member.draining(),
                        blobCounts.getOrDefault(name, 0),
                        leadership
                                .findHeartbeat(name)
                                .map(Heartbeat::usableDiskBytes)
                                .orElse(0L))));
        return new ClusterStatus(
                node.getName(), placement.getReplicaCount(), nodes, underReplicatedCount, unavailableCount);
    }

    private List<String> planReplicas(Catalog catalog, Placement placement, Blob blob, boolean yieldsToBuild) {
        List<String> confirmed = listConfirmedReplicas(blob);
        List<String> kept = new ArrayList<>(confirmed);
        kept.removeIf(worker -> !catalog.requireMember(worker).acceptsData());
        if (placement.isSufficient(kept)) {
            for (String worker : List.copyOf(kept).reversed()) {
                if (placement.isSufficient(
                        kept.stream().filter(other -> !other.equals(worker)).toList())) {
                    kept.remove(worker);
                }
            }
            return kept;
        }
        boolean isRebuildable = BlobNames.isShard(blob.name()) || BlobNames.isManifest(blob.name());
        if ((yieldsToBuild && confirmed.size() > 1) || (!isRebuildable && confirmed.isEmpty())) {
            return blob.replicas();
        }
        List<String> viable = new ArrayList<>(blob.replicas());
        viable.removeIf(worker -> !catalog.requireMember(worker).acceptsData()
                || isSilentBeyondRepairDelay(worker)
                || (reportsMissing(worker, blob) && !hasSpaceFor(worker, blob)));
        List<String> replicas = new ArrayList<>(blob.replicas());
        while (!placement.isSufficient(viable)) {
            Optional<String> target = placement.chooseTarget(
                    viable, sequenceNumber++, worker -> !replicas.contains(worker) && hasSpaceFor(worker, blob));
            if (target.isEmpty()) {
                break;
            }
            viable.add(target.get());
            replicas.add(target.get());
        }
        return replicas;
    }

    private List<String> listConfirmedReplicas(Blob blob) {
        return blob.replicas().stream()
                .filter(worker -> leadership
                        .findHeartbeat(worker)
                        .filter(heartbeat -> heartbeat.reconciledRevision() >= blob.placementRevision()
                                && !heartbeat.missingBlobs().contains(blob.name()))
                        .isPresent())
                .toList();
    }

    private boolean reportsMissing(String worker, Blob blob) {
        return leadership
                .findHeartbeat(worker)
                .filter(heartbeat -> heartbeat.missingBlobs().contains(blob.name()))
                .isPresent();
    }

    private boolean hasSpaceFor(String worker, Blob blob) {
        return leadership
                .findHeartbeat(worker)
                .filter(heartbeat -> heartbeat.usableDiskBytes() >= blob.size())
                .isPresent();
    }

    private boolean isSilentBeyondRepairDelay(String worker) {
        return !leadership.isAlive(worker)
                && leadership.isSilentFor(worker, node.settings().repairDelay());
    }
}

package org.gngtree.cluster.storage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.Heartbeat;
import org.gngtree.cluster.membership.Leadership;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows about the replicas at one instant: the catalog and the last report of each member. Creating it
 * takes time linear in the member count. The queries run for every blob of a pass, and therefore avoid streams.
 */
public final class ReplicaHealth {
    private static final MemberState UNKNOWN = new MemberState(null, -1, false, true, true);

    /** With a single source, the fault may be the source's, and the other copies of its rows must be kept. */
    private static final int MIN_SOURCE_COUNT = 2;

    private final Catalog catalog;
    private final Map<String, MemberState> states = new HashMap<>();
    private final Map<String, List<String>> unlistedHolders = new HashMap<>();

    private final Set<String> missingNames = new HashSet<>();

    public ReplicaHealth(Leadership leadership) {
        catalog = leadership.getCatalog();
        catalog.members().forEach((name, member) -> {
            Heartbeat heartbeat = leadership.findHeartbeat(name).orElse(null);
            states.put(
                    name,
                    new MemberState(
                            heartbeat,
                            heartbeat == null ? -1 : heartbeat.findReconciledRevision(catalog),
                            member.acceptsData(),
                            leadership.hasHeartbeatTimedOut(name),
                            leadership.isRepairDue(name)));
            if (heartbeat != null) {
                missingNames.addAll(heartbeat.missingBlobs());
                heartbeat
                        .unlistedBlobs()
                        .forEach(blobName -> unlistedHolders
                                .computeIfAbsent(blobName, _ -> new ArrayList<>())
                                .add(name));
            }
        });
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /** Returns the replicas whose workers have reported the file as present since it was placed. */
    public List<String> listConfirmedReplicas(Blob blob) {
        return listReplicas(blob, ReplicaState.CONFIRMED);
    }

    /** Returns the replicas on live workers that have {@code blob} or are able to fetch it, without those that are draining. */
    public List<String> listExpectedHolders(Blob blob) {
        boolean hasEnoughSources = listConfirmedReplicas(blob).size() >= MIN_SOURCE_COUNT;
        return blob.replicas().stream()
                .filter(worker ->
                        isAlive(worker) && (hasEnoughSources ? isViable(worker, blob) : canStore(worker, blob)))
                .toList();
    }

    /** Returns {@code workers} without those that have been silent for the repair delay. */
    public List<String> selectWithinRepairDelay(List<String> workers) {
        return workers.stream().filter(worker -> !isRepairDue(worker)).toList();
    }

    /** Returns whether a replica of {@code blob} is on a live worker that does not report it missing. */
    public boolean isReadable(Blob blob) {
        for (String worker : blob.replicas()) {
            if (!getState(worker).hasHeartbeatTimedOut() && !reportsMissing(worker, blob)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether every replica of {@code blob} is confirmed gone: damaged, absent or on a removed worker. */
    public boolean isLost(Blob blob) {
        return blob.replicas().isEmpty()
                || (isReportedMissing(blob)
                        && blob.replicas().stream().allMatch(worker -> reportsMissing(worker, blob)));
    }

    /** Returns the files of shards for which {@link #findRebuildTarget} finds a worker. */
    public List<Blob> listLostShards() {
        return listRebuildableBlobs(BlobKind.Replication.RECOMPUTABLE);
    }

    /** Returns the files with {@code replication} for which {@link #findRebuildTarget} finds a worker. */
    public List<Blob> listRebuildableBlobs(BlobKind.Replication replication) {
        return streamMissingBlobs()
                .filter(blob -> BlobKind.fromName(blob.name()).getReplication() == replication
                        && findRebuildTarget(blob).isPresent())
                .toList();
    }

    /** Returns the files that some worker reports as missing, in name order. */
    private Stream<Blob> streamMissingBlobs() {
        return missingNames.stream()
                .sorted()
                .flatMap(name -> Stream.ofNullable(catalog.blobs().get(name)));
    }

    /** Returns whether some worker reports {@code blob} as missing. */
    boolean isReportedMissing(Blob blob) {
        return missingNames.contains(blob.name());
    }

    /** Returns a live worker on which to rebuild {@code blob}, if no replica is expected to become readable. */
    public Optional<String> findRebuildTarget(Blob blob) {
        for (String worker : blob.replicas()) {
            if (!reportsMissing(worker, blob) && !isRepairDue(worker)) {
                return Optional.empty();
            }
        }
        return blob.replicas().stream()
                .filter(worker -> hasSpaceFor(worker, blob))
                .findFirst();
    }

    /** Returns the live workers that hold a copy of {@code blob} without being among its replicas. */
    List<String> listUnlistedHolders(Blob blob) {
        return unlistedHolders.getOrDefault(blob.name(), List.of()).stream()
                .filter(worker -> !blob.replicas().contains(worker))
                .toList();
    }

    /** Returns whether the listed replica of {@code blob} on {@code worker} exists or can be expected to. */
    boolean isViable(String worker, Blob blob) {
        return canStore(worker, blob) && getReplicaState(worker, blob) != ReplicaState.FAILED;
    }

    /** Returns the replicas whose workers fail to fetch {@code blob}, without those that could not store it anyway. */
    List<String> listFailedReplicas(Blob blob) {
        List<String> failed = listReplicas(blob, ReplicaState.FAILED);
        failed.removeIf(worker -> !canStore(worker, blob));
        return failed;
    }

    boolean isAlive(String worker) {
        return getState(worker).heartbeat() != null;
    }

    boolean isRepairDue(String worker) {
        return getState(worker).isRepairDue();
    }

    /** Returns whether {@code worker} has neither reported to this leader nor timed out. */
    boolean awaitsHeartbeat(String worker) {
        return !isAlive(worker) && !getState(worker).hasHeartbeatTimedOut();
    }

    public boolean acceptsData(String worker) {
        return getState(worker).acceptsData();
    }

    public boolean hasSpaceFor(String worker, Blob blob) {
        return hasUsableBytes(worker, blob.size());
    }

    /** Returns 0 for a worker without a report. */
    long getUsableBytes(String worker) {
        Heartbeat heartbeat = getState(worker).heartbeat();
        return heartbeat == null ? 0 : heartbeat.usableDiskBytes();
    }

    boolean hasUsableBytes(String worker, long byteCount) {
        Heartbeat heartbeat = getState(worker).heartbeat();
        return heartbeat != null && heartbeat.usableDiskBytes() >= byteCount;
    }

    /** Returns whether {@code worker} is draining, and may hold the last copy of a row. A report from before {@code index} omits its row file. */
    boolean awaitsInputCheck(String worker, Blob index) {
        Heartbeat heartbeat = getState(worker).heartbeat();
        return !acceptsData(worker)
                && heartbeat != null
                && (heartbeat.unreleasedFileCount() > 0 || getReplicaState(worker, index) == ReplicaState.UNREPORTED);
    }

    boolean reportsMissing(String worker, Blob blob) {
        Heartbeat heartbeat = getState(worker).heartbeat();
        return heartbeat != null && heartbeat.missingBlobs().contains(blob.name());
    }

    private boolean canStore(String worker, Blob blob) {
        MemberState state = getState(worker);
        return state.acceptsData()
                && !state.isRepairDue()
                && (!reportsMissing(worker, blob) || hasSpaceFor(worker, blob));
    }

    private List<String> listReplicas(Blob blob, ReplicaState state) {
        List<String> workers = new ArrayList<>(blob.replicas().size());
        for (String worker : blob.replicas()) {
            if (getReplicaState(worker, blob) == state) {
                workers.add(worker);
            }
        }
        return workers;
    }

    private ReplicaState getReplicaState(String worker, Blob blob) {
        Heartbeat heartbeat = getState(worker).heartbeat();
        if (heartbeat == null || getState(worker).reconciledRevision() < blob.getReplicaRevision(worker)) {
            return ReplicaState.UNREPORTED;
        }
        if (!heartbeat.missingBlobs().contains(blob.name())) {
            return ReplicaState.CONFIRMED;
        }
        return heartbeat.failedBlobs().contains(blob.name()) ? ReplicaState.FAILED : ReplicaState.FETCHING;
    }

    private MemberState getState(String worker) {
        return states.getOrDefault(worker, UNKNOWN);
    }

    private record MemberState(
            @Nullable Heartbeat heartbeat,
            long reconciledRevision,
            boolean acceptsData,
            boolean hasHeartbeatTimedOut,
            boolean isRepairDue) {}
}

package org.gngtree.cluster.storage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.CallDurations;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.StragglerMonitor;
import org.gngtree.cluster.runtime.Mailbox;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/** Brings a new blob to its full replica count. A target that fails or straggles is replaced by another worker. */
public final class BlobReplicator {
    private static final HedgePolicy STRAGGLER_POLICY =
            new HedgePolicy(Duration.ofSeconds(5), 3, Duration.ofSeconds(60));

    private final NodeContext node;
    private final BlobTransfer transfer;
    private final AtomicInteger sequenceNumber = new AtomicInteger();
    private final Map<Long, IndexCopysetSelector> selectorsByBuildId = new ConcurrentHashMap<>();
    private volatile @Nullable Placements cachedPlacements;

    public BlobReplicator(NodeContext node, BlobTransfer transfer) {
        this.node = node;
        this.transfer = transfer;
    }

    /** Returns the placement over the members of {@code catalog}. */
    public Placement getPlacement(Catalog catalog) {
        return getPlacements(catalog).defaultPlacement();
    }

    @SuppressWarnings("ReferenceEquality") // An unchanged map keeps its identity, and equals would visit every member.
    private Placements getPlacements(Catalog catalog) {
        Placements cached = cachedPlacements;
        Map<String, Member> members = catalog.members();
        int minReplicaCount = catalog.findMinReplicaCount(node.settings().initialWorkerCount());
        if (cached == null || cached.members() != members || cached.minReplicaCount() != minReplicaCount) {
            cached = new Placements(
                    members,
                    minReplicaCount,
                    new Placement(members.values(), minReplicaCount),
                    Placement.createForIndexFiles(members.values(), minReplicaCount));
            cachedPlacements = cached;
        }
        return cached;
    }

    /** Stores {@code bytes} on workers as blob {@code name}. Any node can call it, and needs no disk space of its own. */
    public Blob replicateBytes(String name, byte[] bytes) {
        return transfer.offerBytes(
                name,
                bytes,
                blob -> new Replication(
                                blob, List.of(), Set.of(), sequenceNumber.getAndIncrement(), transfer::requestFetch)
                        .run());
    }

    /** Stores the lost file {@code listed} again from {@code bytes}. If none of its replicas takes it, repair lists the other copies. */
    public void restoreBytes(Blob listed, byte[] bytes) {
        Blob stored = replicateBytes(listed.name(), bytes);
        for (String replica : listed.replicas()) {
            Tasks.tryAction(
                    "Restoring " + listed.name() + " on " + replica, () -> transfer.requestFetch(replica, stored));
        }
    }

    /** Replicates a blob that this worker has just stored. */
    public Blob replicateLocalBlob(Blob blob) {
        return replicateLocalBlob(blob, transfer::requestFetch);
    }

    /** Replicates a local blob with {@code copier}, to the next of this node's copysets. */
    public Blob replicateLocalBlob(Blob blob, BiFunction<String, Blob, ?> copier) {
        return replicateLocalBlob(blob, sequenceNumber.getAndIncrement(), copier);
    }

    /** Replicates a local blob to the copyset that {@code copysetNumber} selects, so that a repetition chooses the same workers. */
    public Blob replicateLocalBlob(Blob blob, int copysetNumber) {
        return replicateLocalBlob(blob, copysetNumber, transfer::requestFetch);
    }

    /** Replicates a local blob with {@code copier}, which makes a target hold the blob durably or throws. */
    public Blob replicateLocalBlob(Blob blob, int copysetNumber, BiFunction<String, Blob, ?> copier) {
        List<String> local = List.of(node.getName());
        return new Replication(blob.withReplicas(local), local, Set.of(), copysetNumber, copier).run();
    }

    /** Returns the number of the copyset for a shard of {@code build} with {@code rowCount} rows. See {@link IndexCopysetSelector#selectOrder}. */
    public int chooseIndexCopyset(Build build, long rowCount, List<String> baseReplicas, List<String> slowWorkers) {
        Catalog catalog = node.getCatalog();
        selectorsByBuildId.keySet().removeIf(id -> id != build.id() && !catalog.isOwnerActive(id));
        return selectorsByBuildId
                .computeIfAbsent(
                        build.id(),
                        id -> new IndexCopysetSelector(
                                id.intValue(),
                                build.specification().rowCount()
                                        / Math.max(
                                                1,
                                                catalog.listAcceptingWorkers().size()),
                                build.subtreeRowLimit()))
                .selectOrder(
                        getPlacements(catalog).indexPlacement().listFailoverOrders(node.getName()),
                        rowCount,
                        baseReplicas.contains(node.getName()) ? baseReplicas : List.of(),
                        slowWorkers);
    }

    /** Adds replicas to {@code blob}, whose present replicas are intact, avoiding {@code excludedWorkers}. */
    public Blob addReplicas(Blob blob, Set<String> excludedWorkers) {
        return new Replication(
                        blob,
                        blob.replicas(),
                        excludedWorkers,
                        sequenceNumber.getAndIncrement(),
                        transfer::requestFetch)
                .run();
    }

    private record Placements(
            Map<String, Member> members, int minReplicaCount, Placement defaultPlacement, Placement indexPlacement) {}

    private final class Replication {
        private final Blob blob;
        private final BiFunction<String, Blob, ?> copier;
        private final int copysetNumber;
        private final Placement placement;
        private final Mailbox mailbox = new Mailbox(node.scheduler());
        private final List<String> holders;
        private final Set<String> excludedWorkers;
        private final List<String> targets = new ArrayList<>();
        private final Map<String, Long> startNanoTimes = new LinkedHashMap<>();
        private final CallDurations durations = new CallDurations();
        private String lastFailure = "too few workers are reachable";

        Replication(
                Blob blob,
                List<String> holders,
                Set<String> excludedWorkers,
                int copysetNumber,
                BiFunction<String, Blob, ?> copier) {
            this.copysetNumber = copysetNumber;
            Placements placements = getPlacements(node.getCatalog());
            this.placement = BlobKind.INDEX.matchesName(blob.name())
                    ? placements.indexPlacement()
                    : placements.defaultPlacement();
            this.copier = copier;
            this.blob = blob;
            this.holders = new ArrayList<>(holders);
            this.excludedWorkers = excludedWorkers;
        }

        Blob run() {
            startTargets();
            mailbox.runUntil(
                    () -> placement.isSufficient(holders), STRAGGLER_POLICY.getCheckInterval(), this::startTargets);

            // In the order of completion, the fastest peer would be the second replica of all files of this worker.
            holders.sort(Comparator.comparingInt(placement.orderTargets(targets, copysetNumber)::indexOf));
            return blob.withReplicas(holders);
        }

        private void startTargets() {
            Duration delay = Duration.ofNanos(STRAGGLER_POLICY.getDelayNanos(durations, 1));
            List<String> expectedHolders = new ArrayList<>(holders);
            Duration reportDelay = Duration.ofNanos(HedgePolicy.OVERDUE.getDelayNanos(durations, 1));
            StragglerMonitor stragglers = node.catalogClient().getSpeeds();
            startNanoTimes.forEach((target, startNanoTime) -> {
                if (node.tasks().hasElapsed(startNanoTime, reportDelay)) {
                    stragglers.reportOverdueCall(target);
                }
                if (!node.tasks().hasElapsed(startNanoTime, delay) && !stragglers.isSlow(target)) {
                    expectedHolders.add(target);
                }
            });
            while (!placement.isSufficient(expectedHolders)) {
                Optional<String> target = chooseTarget(expectedHolders, node.peers()::isAvoided)
                        .or(() -> chooseTarget(expectedHolders, node.peers()::isSuspected));
                if (target.isEmpty()) {
                    checkRunningTargetsSuffice();
                    return;
                }
                expectedHolders.add(target.get());
                startTarget(target.get());
            }
        }

        private Optional<String> chooseTarget(List<String> expectedHolders, Predicate<String> isExcluded) {
            return placement.chooseTarget(
                    expectedHolders,
                    copysetNumber,
                    worker ->
                            !targets.contains(worker) && !excludedWorkers.contains(worker) && !isExcluded.test(worker));
        }

        private void checkRunningTargetsSuffice() {
            List<String> workers = Stream.concat(holders.stream(), startNanoTimes.keySet().stream())
                    .toList();
            if (!placement.isSufficient(workers)) {
                String zoneAdvice = workers.isEmpty() || placement.hasRequiredZones(workers)
                        ? ""
                        : " outside zone " + String.join(", ", placement.collectZones(workers));
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "cannot store " + placement.getReplicaCount() + " replicas of " + blob.name() + ": "
                                + lastFailure + node.peers().describeDownWorkers() + "; start or add workers"
                                + zoneAdvice);
            }
        }

        private void startTarget(String target) {
            long startNanoTime = node.scheduler().getNanoTime();
            Blob sources = blob.withReplicas(Stream.concat(blob.replicas().stream(), holders.stream())
                    .distinct()
                    .toList());
            targets.add(target);
            startNanoTimes.put(target, startNanoTime);
            mailbox.startCall(
                    () -> copier.apply(target, sources),
                    reply -> {
                        startNanoTimes.remove(target);
                        holders.add(target);
                        durations.addNanos(node.scheduler().getNanoTime() - startNanoTime);
                    },
                    error -> {
                        startNanoTimes.remove(target);
                        lastFailure = String.valueOf(error.getMessage());
                        startTargets();
                    });
        }
    }
}

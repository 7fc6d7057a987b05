package org.gngtree.cluster.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.MemberCommands.ChangeReplicas.Change;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the chunks and column files to move, until each worker's input is within a tolerance of the mean. With at most as many zones as
 * replicas, the zones' totals are given, so each zone is balanced by itself. Not thread-safe. See journal/input-balance.md.
 *
 * <p>A move replaces one worker of a copyset, which creates another copyset, and each of those is one more set of failures that loses rows.
 * A target therefore keeps its <i>route</i>, the copyset and the worker that it replaces there, for as long as that improves the balance.
 */
final class BalancePlanner {
    private static final double TOLERANCE_FRACTION = 0.1;
    static final int MAX_PENDING_MOVES_PER_ROUTE = 8;
    private static final int MAX_MOVE_COUNT = 2000;

    private final long minToleranceBytes;
    private final Map<String, Route> routesByTarget = new TreeMap<>();

    BalancePlanner(long minToleranceBytes) {
        this.minToleranceBytes = minToleranceBytes;
    }

    /** Returns whether the last pass has left work for the next. */
    boolean hasRoutes() {
        return !routesByTarget.isEmpty();
    }

    /** Returns the replica lists that start further moves. Each has the target at the index of the source, and the source as its surplus. */
    List<Change> planMoves(ReplicaHealth health, Placement placement) {
        Pass pass = new Pass(health, placement);
        routesByTarget.entrySet().removeIf(entry -> !pass.canMove(entry.getValue(), entry.getKey()));
        routesByTarget.values().forEach(route -> pass.busySources.add(route.source));
        pass.groups.values().forEach(pass::addRoutes);
        List<Change> moves = new ArrayList<>();
        routesByTarget.forEach((target, route) -> {
            int freeCount = MAX_PENDING_MOVES_PER_ROUTE - pass.getWorker(target).pendingCount;
            for (; freeCount > 0 && moves.size() < MAX_MOVE_COUNT && pass.canMove(route, target); freeCount--) {
                moves.add(pass.startMove(route, target));
            }
        });
        return moves;
    }

    /** {@code copyset} is in name order, and includes {@code source}. */
    private record Route(List<String> copyset, String source) {
        List<String> replaceSource(List<String> replicas, String target) {
            return replicas.stream()
                    .map(worker -> worker.equals(source) ? target : worker)
                    .toList();
        }
    }

    private static final class Worker {
        private final String name;
        private final Set<List<String>> copysets = new HashSet<>();

        /** Counts the pending moves as finished. */
        private long inputBytes;

        /** The files of this worker that still have a surplus replica. */
        private int pendingCount;

        private long lowBytes;
        private long highBytes;

        Worker(String name) {
            this.name = name;
        }
    }

    private final class Pass {
        private final ReplicaHealth health;
        private final Placement placement;

        /** The live workers that accept data. */
        private final Map<String, Worker> workers = new HashMap<>();

        private final Map<String, List<Worker>> groups = new TreeMap<>();
        private final Map<List<String>, Deque<Blob>> blobsByCopyset = new LinkedHashMap<>();
        private final Set<String> busySources = new HashSet<>();

        Pass(ReplicaHealth health, Placement placement) {
            this.health = health;
            this.placement = placement;
            Catalog catalog = health.getCatalog();
            List<String> names = catalog.listAcceptingWorkers();
            boolean groupsByZone = placement.collectZones(names).size() <= placement.getReplicaCount();
            for (String name : names) {
                if (health.isAlive(name)) {
                    workers.put(name, new Worker(name));
                    String zone = catalog.requireMember(name).descriptor().zone();
                    groups.computeIfAbsent(groupsByZone ? zone : "", _ -> new ArrayList<>())
                            .add(getWorker(name));
                }
            }
            Map<List<String>, List<Blob>> blobsByReplicas = new LinkedHashMap<>();
            for (Blob blob : catalog.blobs().values()) {
                if (BlobKind.CHUNK.matchesName(blob.name()) || BlobKind.LABELS.matchesName(blob.name())) {
                    blobsByReplicas
                            .computeIfAbsent(blob.replicas(), _ -> new ArrayList<>())
                            .add(blob);
                }
            }
            blobsByReplicas.forEach(this::countBlobs);
            groups.values().forEach(this::setBounds);
        }

        private void countBlobs(List<String> replicas, List<Blob> blobs) {
            int replicaCount = placement.getReplicaCount();
            if (replicas.size() == replicaCount && workers.keySet().containsAll(replicas)) {
                List<String> copyset = replicas.stream().sorted().toList();
                blobsByCopyset.computeIfAbsent(copyset, _ -> new ArrayDeque<>()).addAll(blobs);
                replicas.forEach(name -> getWorker(name).copysets.add(copyset));
            }
            long byteCount = blobs.stream().mapToLong(Blob::size).sum();
            for (String name : replicas.subList(0, Math.min(replicas.size(), replicaCount))) {
                Worker worker = workers.get(name);
                if (worker != null) {
                    worker.inputBytes += byteCount;
                    worker.pendingCount += replicas.size() > replicaCount ? blobs.size() : 0;
                }
            }
        }

        private void setBounds(List<Worker> group) {
            long meanBytes =
                    group.stream().mapToLong(worker -> worker.inputBytes).sum() / group.size();
            long toleranceBytes = Math.max(minToleranceBytes, (long) (TOLERANCE_FRACTION * meanBytes));
            for (Worker worker : group) {
                worker.lowBytes = meanBytes - toleranceBytes;
                worker.highBytes = meanBytes + toleranceBytes;
            }
        }

        Worker getWorker(String name) {
            return Objects.requireNonNull(workers.get(name));
        }

        /** Pairs the emptiest workers that have no route with the fullest ones. */
        void addRoutes(List<Worker> group) {
            List<Worker> ascending = group.stream()
                    .sorted(Comparator.comparingLong(worker -> worker.inputBytes))
                    .toList();
            for (Worker target : ascending) {
                if (!routesByTarget.containsKey(target.name)) {
                    ascending.reversed().stream()
                            .takeWhile(source -> isImbalanced(source, target))
                            .filter(source -> !busySources.contains(source.name))
                            .map(source -> findRoute(source, target))
                            .flatMap(Optional::stream)
                            .findFirst()
                            .ifPresent(route -> {
                                routesByTarget.put(target.name, route);
                                busySources.add(route.source);
                            });
                }
            }
        }

        private Optional<Route> findRoute(Worker source, Worker target) {
            return source.copysets.stream()
                    .map(copyset -> new Route(copyset, source.name))
                    .filter(route -> canMove(route, target.name))
                    .max(Comparator.<Route, Boolean>comparing(route -> hasCopyset(route, target.name))
                            .thenComparingInt(route -> getBlobs(route).size()));
        }

        /** Returns whether the copyset exists to which {@code route} moves the files of {@code target}. */
        private boolean hasCopyset(Route route, String target) {
            return blobsByCopyset.containsKey(
                    route.replaceSource(route.copyset, target).stream().sorted().toList());
        }

        private Deque<Blob> getBlobs(Route route) {
            return blobsByCopyset.getOrDefault(route.copyset, new ArrayDeque<>());
        }

        /** Returns the first committed file of {@code route} whose replicas are all confirmed, and discards those before it. */
        private @Nullable Blob findMovableBlob(Route route) {
            Deque<Blob> blobs = getBlobs(route);
            while (!blobs.isEmpty()
                    && (health.listConfirmedReplicas(blobs.getFirst()).size() < route.copyset.size()
                            || health.getCatalog()
                                    .isOwnerActive(BlobNames.getOwnerId(
                                            blobs.getFirst().name())))) {
                blobs.removeFirst();
            }
            return blobs.peekFirst();
        }

        private static boolean isImbalanced(Worker source, Worker target) {
            return source.inputBytes > source.highBytes || target.inputBytes < target.lowBytes;
        }

        /**
         * No move takes a worker out of its bounds, and each brings one nearer to them, so the moves end. A target keeps at least half as much
         * free space as its source, which protects a smaller disk.
         */
        boolean canMove(Route route, String targetName) {
            Blob blob = findMovableBlob(route);
            Worker target = workers.get(targetName);
            if (blob == null || target == null || route.copyset.contains(targetName)) {
                return false;
            }
            Worker source = getWorker(route.source);
            return isImbalanced(source, target)
                    && source.inputBytes - blob.size() >= source.lowBytes
                    && target.inputBytes + blob.size() <= target.highBytes
                    && health.hasUsableBytes(
                            targetName,
                            health.getUsableBytes(route.source) / 2 + MAX_PENDING_MOVES_PER_ROUTE * blob.size())
                    && placement
                                    .collectZones(route.replaceSource(route.copyset, targetName))
                                    .size()
                            >= placement.collectZones(route.copyset).size();
        }

        Change startMove(Route route, String target) {
            Blob blob = getBlobs(route).removeFirst();
            getWorker(route.source).inputBytes -= blob.size();
            getWorker(target).inputBytes += blob.size();
            return new Change(
                    blob.name(),
                    blob.replicas(),
                    Stream.concat(route.replaceSource(blob.replicas(), target).stream(), Stream.of(route.source))
                            .toList());
        }
    }
}

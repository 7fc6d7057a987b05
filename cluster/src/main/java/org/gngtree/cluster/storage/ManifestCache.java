package org.gngtree.cluster.storage;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.TrafficMeter;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.search.ShardRouter;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ManifestParts;
import org.gngtree.core.shard.ShardSummary;

/**
 * Loads manifests, and keeps the {@link ResidentManifests}.
 *
 * <p>Every node needs them to route queries, so they spread along a binary tree over the members rather than from their
 * three replicas. A node forwards each piece as soon as it has it, and keeps a copy of the file on disk. The
 * {@link ManifestParts} of a running build spread in the same way.
 */
public final class ManifestCache {
    private static final RpcMethod<PieceRequest, ByteBuffer> READ_PIECE = new RpcMethod<>(
            "manifest.piece",
            RpcMethod.Purpose.REPLICATION,
            Duration.ofSeconds(15),
            Codec.createCbor(PieceRequest.class),
            Codec.BULK);
    private static final int PIECES_PER_TRANSFER = 4;
    private static final int MAX_CONCURRENT_LOAD_COUNT = 4;
    private static final Duration DISK_TIMEOUT = Duration.ofSeconds(10);

    /** The most that a request counts for a manifest, so that one of any size can be loaded. */
    private static final long MAX_REQUEST_BYTES = 32 << 20;

    /** While it is loaded: the file, the decoded manifest and its router, which is largest for few subtrees. */
    private static final int MEMORY_BYTES_PER_FILE_BYTE = 4;

    /** A decoded manifest took 1.2 times the size of its file. */
    private static final double MANIFEST_BYTES_PER_FILE_BYTE = 1.5;

    private final NodeContext node;
    private final BlobStore store;
    private final BlobTransfer transfer;
    private final ResidentManifests manifests;
    private final Memoizer<String, LoadedManifest> loads = new Memoizer<>();
    private final Semaphore loadPermits = new Semaphore(MAX_CONCURRENT_LOAD_COUNT, true);
    private final Semaphore diskPermits = new Semaphore(MAX_CONCURRENT_LOAD_COUNT);
    private final ForwardedPieces<PieceRequest> forwardedPieces;
    private final PrefetchedParts prefetchedParts;

    public ManifestCache(NodeContext node, BlobStore store, BlobTransfer transfer) {
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        this.manifests = new ResidentManifests(node.scheduler(), node.memory());
        this.forwardedPieces = new ForwardedPieces<>(node.scheduler(), node.memory());
        this.prefetchedParts = new PrefetchedParts(node.memory());
        node.rpc().registerHandler(READ_PIECE, this::getPiece);
    }

    /** Returns the manifest of a version that {@code catalog} retains. */
    public LoadedManifest getManifest(Catalog catalog, long buildId) {
        return loadManifest(requireBlob(catalog, buildId));
    }

    /**
     * Returns the router of a retained version, for a query that keeps it alive after an eviction. A load is counted
     * until {@code queryEnd} completes, and waits for at most {@code timeout} for that memory.
     */
    public ShardRouter getRouter(Catalog catalog, long buildId, Duration timeout, CompletableFuture<?> queryEnd) {
        Blob blob = requireBlob(catalog, buildId);
        MemoryBudget.Reservation reservation = node.memory()
                .reserveBytes(
                        MemoryPool.MANIFEST_LOADS,
                        Math.min(MEMORY_BYTES_PER_FILE_BYTE * blob.size(), MAX_REQUEST_BYTES),
                        timeout);
        queryEnd.thenRun(reservation::close);
        Optional<ShardRouter> resident = manifests.findRouter(blob.name());
        if (resident.isPresent()) {
            // Another query has loaded it meanwhile.
            reservation.close();
        }
        return resident.orElseGet(() -> loadManifest(blob).router());
    }

    /** Returns the summary of the shard to which the file {@code fileName} of a retained version belongs. */
    public ShardSummary getSummary(Catalog catalog, String fileName) {
        BuildKey build = catalog.getBuildKey(BlobNames.getOwnerId(fileName));
        int shard = BlobNames.getIndex(fileName);
        return manifests.findSummary(build.getManifestName(), shard).orElseGet(() -> {
            Manifest manifest = getManifest(catalog, build.id()).manifest();
            Map<Integer, ShardSummary> localSummaries = new HashMap<>();
            for (int other = 0; other < manifest.getPlan().getShardCount(); other++) {
                Blob index = catalog.blobs().get(build.getIndexName(other));
                if (index != null && index.replicas().contains(node.getName())) {
                    localSummaries.put(other, manifest.getSummary(other));
                }
            }
            manifests.keepSummaries(build.getManifestName(), localSummaries);
            return manifest.getSummary(shard);
        });
    }

    private static Blob requireBlob(Catalog catalog, long buildId) {
        return catalog.requireBlob(catalog.getBuildKey(buildId).getManifestName());
    }

    /** Returns the router of {@code build} if it is already loaded. Does not block. */
    public Optional<ShardRouter> findRouter(BuildKey build) {
        return manifests.findRouter(build.getManifestName());
    }

    /** Returns the manifest stored as {@code blob}, which need not be published yet. */
    public LoadedManifest loadManifest(Blob blob) {
        return loadManifest(blob, List.of());
    }

    /** Like {@link #loadManifest(Blob)}, and assembles the file from {@code parts} if there are any. */
    public LoadedManifest loadManifest(Blob blob, List<Blob> parts) {
        return loads.computeShared(
                blob.name(),
                () -> manifests
                        .findManifest(blob.name())
                        .orElseGet(() -> Tasks.runWithPermit(loadPermits, () -> readManifest(blob, parts))));
    }

    /** Starts to fetch those of {@code parts} that this node lacks. */
    public void prefetchParts(List<Blob> parts) {
        for (Blob part : parts) {
            if (prefetchedParts.findPart(part).isEmpty()) {
                node.scheduler().startThread(() -> prefetchedParts.fetchPart(part, () -> assembleFromTree(part)));
            }
        }
    }

    /** Returns the size of the pieces in which manifests are forwarded. */
    public static int getPieceBytes(ClusterSettings settings) {
        return Math.ceilDiv(settings.transferBytes(), PIECES_PER_TRANSFER);
    }

    /** Loads the manifest of a version that {@code catalog} retains, unless that would evict another. */
    public void preloadManifest(Catalog catalog, long buildId) {
        Blob blob = requireBlob(catalog, buildId);
        if (manifests.canAddWithoutEviction(blob.name(), MEMORY_BYTES_PER_FILE_BYTE * blob.size())) {
            loadManifest(blob);
        }
    }

    /** A version is loaded when the shard cache is fullest, so that cache first returns borrowed memory for a large manifest. */
    private LoadedManifest readManifest(Blob blob, List<Blob> parts) {
        LoadedManifest loaded;
        try (MemoryBudget.Reservation reservation = node.memory().openReservation(MemoryPool.MANIFEST_LOADS)) {
            reservation.forceResize(Math.max(0, MEMORY_BYTES_PER_FILE_BYTE * blob.size() - MAX_REQUEST_BYTES));
            byte[] bytes = fetchBytes(blob, parts);
            CompletableFuture<Boolean> storing = node.tasks().forkTask(() -> storeCopy(blob, bytes));
            loaded = node.scheduler().runWork(Scheduler.WorkClass.MANIFEST, () -> {
                Manifest manifest = Manifest.fromBytes(bytes);
                return new LoadedManifest(
                        manifest, manifests.findRouter(blob.name()).orElseGet(() -> new ShardRouter(manifest)));
            });
            Tasks.joinUnwrapped(storing);
        }
        manifests.addManifest(blob.name(), loaded, (long) (MANIFEST_BYTES_PER_FILE_BYTE * blob.size()));
        return loaded;
    }

    /** Drops the manifests of builds that are neither retained nor running. */
    public void evictManifests(Catalog catalog) {
        Predicate<String> isObsolete = name -> !catalog.isOwnerActive(BlobNames.getOwnerId(name))
                && !catalog.blobs().containsKey(name);
        manifests.removeManifests(isObsolete);
        prefetchedParts.removeParts(name -> !catalog.isOwnerActive(BlobNames.getOwnerId(name)));
    }

    void removeExpiredPieces() {
        forwardedPieces.removePieces(_ -> false);
    }

    /** Stores {@code blob} from any member's copy, or else from the resident manifest. Returns whether that succeeded. */
    boolean restoreFile(Blob blob, Consumer<String> onUnreachable) {
        return Tasks.tryAction("Fetching " + blob.name(), () -> transfer.fetchBlob(withAllSources(blob), onUnreachable))
                || Tasks.tryAction("Rewriting " + blob.name(), () -> storeResidentManifest(blob));
    }

    private Blob storeResidentManifest(Blob blob) {
        byte[] contents = manifests
                .findManifest(blob.name())
                .map(loaded -> node.scheduler().runWork(Scheduler.WorkClass.DISK, loaded.manifest()::toBytes))
                .filter(blob::matchesContents)
                .orElseThrow(() -> new ApiException(
                        ErrorCode.UNAVAILABLE, "no resident manifest has the size and checksum of " + blob.name()));
        return store.storeBytes(blob.name(), contents);
    }

    /** Returns {@code blob} with every member as a possible source, after its replicas. */
    private Blob withAllSources(Blob blob) {
        return blob.withReplicas(Stream.concat(blob.replicas().stream(), node.getCatalog().members().keySet().stream())
                .distinct()
                .toList());
    }

    private byte[] fetchBytes(Blob blob, List<Blob> parts) {
        Optional<byte[]> contents = store.hasBlob(blob)
                ? tryDiskAccess("Reading " + blob.name(), () -> transfer.loadBytes(blob.withReplicas(List.of())))
                : assembleFromParts(blob, parts).or(() -> assembleFromTree(blob));
        return contents.orElseGet(() -> transfer.loadRemoteBytes(withAllSources(blob)));
    }

    private boolean storeCopy(Blob blob, byte[] bytes) {
        if (!store.hasBlob(blob)) {
            tryDiskAccess("Storing " + blob.name(), () -> store.storeBytes(blob.name(), bytes));
        }
        forwardedPieces.removePieces(request -> request.blob().name().equals(blob.name()));
        return true;
    }

    /** Returns empty if there are no {@code parts}, or one is unavailable. A part that the tree fails to deliver is read from its source. */
    private Optional<byte[]> assembleFromParts(Blob blob, List<Blob> parts) {
        List<byte[]> contents = new ArrayList<>();
        for (Blob part : parts) {
            prefetchedParts
                    .fetchPart(part, () -> assembleFromTree(part))
                    .or(() -> prefetchedParts.fetchPart(part, () -> assembleFromSource(part)))
                    .ifPresent(contents::add);
        }
        return contents.isEmpty() || contents.size() < parts.size()
                ? Optional.empty()
                : node.scheduler()
                        .runWork(
                                Scheduler.WorkClass.MANIFEST,
                                () -> Optional.of(ManifestParts.assembleFile(contents))
                                        .filter(blob::matchesContents));
    }

    /**
     * Returns empty if {@code access} fails or exceeds the timeout. The local copy is optional, so a hung disk must not block a
     * load. The permits bound the threads and the memory of unfinished accesses.
     */
    private <T> Optional<T> tryDiskAccess(String description, Supplier<T> access) {
        AtomicReference<T> result = new AtomicReference<>();
        if (diskPermits.tryAcquire()) {
            CompletableFuture<Boolean> task = node.tasks().forkTask(() -> {
                try {
                    return Tasks.tryAction(description, () -> result.set(access.get()));
                } finally {
                    diskPermits.release();
                }
            });
            node.tasks().awaitDone(task, DISK_TIMEOUT);
        }
        return Optional.ofNullable(result.get());
    }

    private Optional<byte[]> assembleFromTree(Blob blob) {
        return assemblePieces(blob, this::getPiece);
    }

    private Optional<byte[]> assembleFromSource(Blob blob) {
        return assemblePieces(blob, this::readFromSource);
    }

    /** Returns empty if a piece is unavailable or corrupt. */
    private Optional<byte[]> assemblePieces(Blob blob, Function<PieceRequest, ByteBuffer> reader) {
        try {
            return transfer.assembleBytes(
                    blob,
                    getPieceBytes(node.settings()),
                    (position, length) -> reader.apply(new PieceRequest(blob, position, length))
                            .duplicate()
                            .clear()
                            .limit(length));
        } catch (ApiException error) {
            return Optional.empty();
        }
    }

    private ByteBuffer getPiece(PieceRequest request) {
        Blob blob = request.blob();
        if (store.hasBlob(blob) || transfer.isOffered(blob)) {
            return transfer.readPiece(node.getName(), blob, request.position(), request.length());
        }
        Optional<byte[]> part = prefetchedParts.findPart(blob);
        if (part.isPresent()) {
            return Codec.allocateBulk(request.length())
                    .put(part.get(), Math.toIntExact(request.position()), request.length());
        }
        return forwardedPieces.getPiece(request, () -> {
            Optional<String> parent = findParent();
            return parent.isPresent()
                    ? node.peers().callNode(parent.get(), READ_PIECE, request)
                    : readFromSource(request);
        });
    }

    private ByteBuffer readFromSource(PieceRequest request) {
        return transfer.trySources(
                request.blob(),
                source -> transfer.readPiece(source, request.blob(), request.position(), request.length()));
    }

    /** A parent always precedes its child in descending name order, so differing views cannot form a cycle. */
    private Optional<String> findParent() {
        List<String> members = node.getCatalog().members().reversed().keySet().stream()
                .filter(name -> !node.peers().isAvoided(name))
                .toList();
        int index = members.indexOf(node.getName());
        return index <= 0 ? Optional.empty() : Optional.of(members.get((index - 1) / 2));
    }

    /** A manifest with its router. */
    public record LoadedManifest(Manifest manifest, ShardRouter router) {}

    private record PieceRequest(Blob blob, long position, int length) implements TrafficMeter.Metered {
        @Override
        public long getOwnerId() {
            return BlobNames.getOwnerId(blob.name());
        }
    }
}

package org.gngtree.cluster.storage;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.RowOrigin;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Broadcast;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.rows.RowFileFormat;

/**
 * Finds the chunks whose rows are all in the row files of a dataset's latest version. An older row file is not the last copy of such
 * rows, whatever the state of the chunk's replicas. The covering files get a check of their own before they are deleted, which only a still
 * newer version can replace. Runs on the leader, for one pass of input checks.
 */
public final class RowFileCover {
    /** Takes a build id. */
    private static final RpcMethod<Long, FileList> CONFIRM = RpcMethod.define(
            "rows.confirm", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(30), Long.class, FileList.class);

    private static final HedgePolicy STRAGGLER_POLICY =
            new HedgePolicy(Duration.ofSeconds(10), 4, Duration.ofSeconds(30));

    private final NodeContext node;
    private final ReplicaHealth health;
    private final Catalog catalog;
    private final Map<String, Set<String>> checkedNamesByWorker = new HashMap<>();
    private final Map<Version, Set<String>> chunkNamesByVersion = new HashMap<>();

    /** The files that {@code requests} name cover nothing, because their holders are about to delete them. */
    public RowFileCover(NodeContext node, ReplicaHealth health, List<InputCheck> requests) {
        this.node = node;
        this.health = health;
        catalog = health.getCatalog();
        requests.forEach(request -> checkedNamesByWorker
                .computeIfAbsent(request.node(), _ -> new HashSet<>())
                .addAll(request.fileNames()));
    }

    static void registerHandler(NodeContext node, BlobStore store) {
        node.rpc()
                .registerHandler(
                        CONFIRM,
                        buildId -> new FileList(store.listIntactNames(BlobKind.ROWS).stream()
                                .filter(name -> BlobNames.getOwnerId(name) == buildId && hasFullSize(store, name))
                                .toList()));
    }

    /** Returns the names of the chunks that need no check before a file of {@code origin} is deleted. */
    public Set<String> listCoveredChunks(RowOrigin origin) {
        if (!(origin instanceof RowOrigin.BuildInput(long buildId))) {
            return Set.of();
        }
        return Optional.ofNullable(catalog.datasets()
                        .get(catalog.requireBuild(buildId).specification().dataset()))
                .flatMap(Dataset::findLatestVersion)
                .filter(version -> version.buildId() >= buildId)
                .map(version -> chunkNamesByVersion.computeIfAbsent(version, this::listStoredChunks))
                .orElse(Set.of());
    }

    /** Omits chunks with deletions, because restoring one bit for bit takes its deleted rows too. */
    private Set<String> listStoredChunks(Version version) {
        if (catalog.requireBuild(version.buildId()).resolveRowFileFormat() != RowFileFormat.WITH_IDS
                || !hasAllRowFiles(version)) {
            return Set.of();
        }
        return catalog.getInput(version.buildId()).stream()
                .filter(chunk -> chunk.countLiveRows() == chunk.rowCount())
                .map(Chunk::blobName)
                .collect(Collectors.toSet());
    }

    private boolean hasAllRowFiles(Version version) {
        BuildKey key = catalog.getBuildKey(version.buildId());
        List<String> workers =
                catalog.listAcceptingWorkers().stream().filter(health::isAlive).toList();
        Set<String> confirmedNames = new HashSet<>();
        Broadcast.callEach(
                        node.scheduler(),
                        STRAGGLER_POLICY,
                        workers,
                        worker -> node.peers().callNode(worker, CONFIRM, key.id()))
                .forEach((worker, files) -> files.names().stream()
                        .filter(name -> isRetained(worker, name))
                        .forEach(confirmedNames::add));
        return IntStream.range(0, version.shardCount())
                .mapToObj(key::getRowsName)
                .allMatch(confirmedNames::contains);
    }

    /** A worker keeps a row file while it is a replica of the index file. */
    private boolean isRetained(String worker, String rowsName) {
        Blob index = catalog.blobs().get(BlobNames.getSiblingName(rowsName, BlobKind.INDEX));
        return index != null
                && index.replicas().contains(worker)
                && !checkedNamesByWorker.getOrDefault(worker, Set.of()).contains(rowsName);
    }

    /** A listed file was fsynced before it got its name, but may have been deleted or truncated since. */
    private static boolean hasFullSize(BlobStore store, String name) {
        return Tasks.tryAction(
                "Confirming " + name,
                () -> store.readBlob(name, Scheduler.WorkClass.DISK, source -> {
                    if (source.getSize() != store.getSize(name)) {
                        throw new CorruptDataException("the size has changed to " + source.getSize());
                    }
                    return true;
                }));
    }

    private record FileList(List<String> names) {}
}

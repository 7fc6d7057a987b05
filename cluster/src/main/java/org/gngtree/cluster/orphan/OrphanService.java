package org.gngtree.cluster.orphan;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.OrphanApi;
import org.gngtree.api.OrphanList;
import org.gngtree.api.OrphanedFile;
import org.gngtree.api.OrphanedRows;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.RowPairHashes;
import org.gngtree.cluster.column.ChunkColumnService;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.edit.DeletedDatasetEdits;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.membership.UnknownWorkers;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Arguments;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.OrphanedFiles;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.shard.ChunkFile;
import org.jspecify.annotations.Nullable;

/** Lists, reads and purges the {@link OrphanedFiles} of all nodes. Each request names the history for which it is meant. */
public final class OrphanService implements OrphanApi {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final RpcMethod<String, NodeFiles> LIST =
            RpcMethod.define("orphan.list", RpcMethod.Purpose.CONTROL, TIMEOUT, String.class, NodeFiles.class);
    private static final RpcMethod<ReadRequest, OrphanedRows> READ = RpcMethod.define(
            "orphan.read", RpcMethod.Purpose.REPLICATION, TIMEOUT, ReadRequest.class, OrphanedRows.class);
    private static final RpcMethod<PurgeRequest, Boolean> PURGE =
            RpcMethod.define("orphan.purge", RpcMethod.Purpose.CONTROL, TIMEOUT, PurgeRequest.class, Boolean.class);
    /** Needs feature level 2. */
    private static final RpcMethod<FilterRequest, FilterReply> FILTER = RpcMethod.define(
            "orphan.filter",
            RpcMethod.Purpose.LARGE_QUERY,
            RpcMethod.LONG_TIMEOUT,
            FilterRequest.class,
            FilterReply.class);
    /** Needs feature level 2. */
    private static final RpcMethod<HashRequest, HashReply> HASH = RpcMethod.define(
            "orphan.hash-rows",
            RpcMethod.Purpose.LARGE_QUERY,
            RpcMethod.LONG_TIMEOUT,
            HashRequest.class,
            HashReply.class);

    private static final int NODE_CONCURRENCY = 32;

    final BlobTransfer transfer;
    private final NodeContext node;
    private final BlobStore store;
    private final OrphanedFiles orphans;
    private volatile BiConsumer<Catalog, Set<String>> purgeCheck = (_, _) -> {};

    public OrphanService(NodeContext node, BlobStore store, BlobTransfer transfer, OrphanedFiles orphans) {
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        this.orphans = orphans;
        node.rpc().registerHandler(LIST, this::listLocalFiles);
        node.rpc().registerHandler(READ, this::readLocalRows);
        node.rpc().registerHandler(PURGE, this::purgeLocalFiles);
        node.rpc().registerHandler(FILTER, this::filterLocalFiles);
        node.rpc().registerHandler(HASH, this::hashLocalRows);
        new ReplyAdmission(node.memory(), node.rpc()).holdRequests(FILTER, ChunkColumnService.FILTER_COPY_COUNT);
        OrphanedEdits.registerHandler(node, store);
    }

    /** {@code check} gets the names of the files that a request would purge, and refuses it by throwing. */
    public void setPurgeCheck(BiConsumer<Catalog, Set<String>> check) {
        purgeCheck = check;
    }

    @Override
    public OrphanList listOrphanedFiles() {
        Catalog catalog = node.catalogClient().readLatest();
        SortedMap<String, NodeFiles> filesByNode =
                collectFiles(catalog, catalog.members().keySet());
        Map<String, SortedMap<String, Long>> copiesByName =
                new TreeMap<>(Comparator.comparingLong(BlobNames::getOwnerId)
                        .thenComparingInt(BlobNames::getIndex)
                        .thenComparing(Comparator.naturalOrder()));
        filesByNode.forEach((holder, files) -> files.sizes.forEach((name, size) ->
                copiesByName.computeIfAbsent(name, _ -> new TreeMap<>()).put(holder, size)));
        return new OrphanList(
                copiesByName.entrySet().stream()
                        .map(entry -> describeFile(entry.getKey(), entry.getValue()))
                        .toList(),
                Stream.concat(catalog.members().keySet().stream(), UnknownWorkers.fetchNames(node, catalog).stream())
                        .filter(name -> !filesByNode.containsKey(name))
                        .distinct()
                        .toList());
    }

    @Override
    public OrphanedRows readOrphanedRows(String nodeName, String fileName, int firstRow) {
        Arguments.checkRange("first_row", firstRow, 0, Integer.MAX_VALUE);
        node.catalogClient().readLatest().requireMember(nodeName);
        return node.peers().callNode(nodeName, READ, new ReadRequest(fileName, firstRow));
    }

    @Override
    public OrphanList purgeOrphanedFiles(long ownerId) {
        Catalog catalog = node.catalogClient().readLatest();
        // A request that has waited in the socket of a paused node must not purge the files of a later recovery.
        RequestContext.getCurrent().checkClientConnected();
        checkOwnerFinished(catalog, ownerId);
        purgeCheck.accept(
                catalog,
                collectFiles(catalog, catalog.members().keySet()).values().stream()
                        .flatMap(files -> files.sizes().keySet().stream())
                        .filter(name -> BlobNames.getOwnerId(name) == ownerId)
                        .collect(Collectors.toCollection(TreeSet::new)));
        PurgeRequest request = new PurgeRequest(catalog.findHistoryId(), catalog.revision(), ownerId);
        callNodes(catalog.members().keySet(), NODE_CONCURRENCY, PURGE, request);
        return listOrphanedFiles();
    }

    /** Rereads the irreplaceable file {@code name} of this node. Throws, and marks the file as damaged, if a block fails its checksum. */
    public void checkFile(String name) {
        store.streamBlob(name, Scheduler.WorkClass.SCRUB, source -> {
            OrphanReader.checkContents(source, name);
            return true;
        });
    }

    /**
     * Returns the row checksum and one of the {@link RowPairHashes} of each imported chunk with a row that passes {@code filter}, among the files of
     * the workers that reply.
     */
    public SortedSet<Long> listMatchingHashes(Catalog catalog, RowFilter filter) {
        FilterRequest request = new FilterRequest(catalog.findHistoryId(), filter.toBytes());
        List<String> workers = catalog.listWorkers();
        int concurrency =
                RequestMemory.callWithCurrent(node.memory(), memory -> memory.computeCallLimit(request.filter.length));
        SortedMap<String, Integer> rowsByPosition = new TreeMap<>();
        callNodes(workers, Math.min(NODE_CONCURRENCY, concurrency), FILTER, request)
                .values()
                .forEach(reply -> rowsByPosition.putAll(reply.rowsByPosition));
        // The two files of a chunk have different holders.
        return callNodes(
                        rowsByPosition.isEmpty() ? List.of() : workers,
                        NODE_CONCURRENCY,
                        HASH,
                        new HashRequest(catalog.findHistoryId(), rowsByPosition))
                .values()
                .stream()
                .flatMap(reply -> reply.hashes.stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static String formatPosition(String name) {
        return BlobNames.getOwnerId(name) + "-" + BlobNames.getIndex(name);
    }

    /** Returns the files of those of {@code nodeNames} that reply. */
    SortedMap<String, NodeFiles> collectFiles(Catalog catalog, Collection<String> nodeNames) {
        return callNodes(nodeNames, NODE_CONCURRENCY, LIST, catalog.findHistoryId());
    }

    private <Q, R> SortedMap<String, R> callNodes(
            Collection<String> nodeNames, int concurrency, RpcMethod<Q, R> method, Q request) {
        SortedMap<String, R> replies = new ConcurrentSkipListMap<>();
        node.tasks()
                .mapParallel(
                        nodeNames.stream()
                                .filter(name -> !node.catalogClient().hasHeartbeatTimedOut(name))
                                .toList(),
                        concurrency,
                        name -> Tasks.tryAction(
                                "Calling " + name,
                                () -> replies.put(name, node.peers().callNode(name, method, request))));
        return replies;
    }

    private static OrphanedFile describeFile(String name, SortedMap<String, Long> sizesByNode) {
        return new OrphanedFile(
                name,
                BlobNames.getOwnerId(name),
                BlobKind.fromName(name).name().toLowerCase(Locale.ROOT),
                BlobNames.getIndex(name),
                Collections.max(sizesByNode.values()),
                List.copyOf(sizesByNode.keySet()));
    }

    private NodeFiles listLocalFiles(String historyId) {
        Catalog catalog = node.getCatalog();
        checkHistory(catalog, historyId);
        SortedMap<String, Long> sizes = orphans.listSizes();
        return catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2
                ? new NodeFiles(sizes, null, null)
                : new NodeFiles(
                        sizes,
                        sizes.keySet().stream()
                                .filter(store.getTentativeEdits()::isTentative)
                                .toList(),
                        orphans.listPurgedOwnerIds());
    }

    /** Skips the files of a compaction or a merge, whose checksums no source has, and unreadable ones, which have other replicas. */
    private FilterReply filterLocalFiles(FilterRequest request) {
        checkHistory(node.getCatalog(), request.historyId);
        RowFilter filter = RowFilter.fromBytes(request.filter);
        List<String> names = orphans.listSizes().keySet().stream()
                .filter(name -> BlobKind.LABELS.matchesName(name)
                        && BlobNames.findDatasetKey(name).isEmpty())
                .toList();
        SortedMap<String, Integer> rowsByPosition = new ConcurrentSkipListMap<>();
        node.tasks()
                .mapParallel(
                        names,
                        node.scheduler().getCoreCount(),
                        name -> Tasks.tryAction("Filtering " + name, () -> {
                            int row = store.readBlob(
                                    name,
                                    Scheduler.WorkClass.DISK,
                                    source -> OrphanReader.findMatchingRow(source, name, filter));
                            if (row >= 0) {
                                rowsByPosition.put(formatPosition(name), row);
                            }
                        }));
        return new FilterReply(rowsByPosition);
    }

    private HashReply hashLocalRows(HashRequest request) {
        checkHistory(node.getCatalog(), request.historyId);
        List<String> names = orphans.listSizes().keySet().stream()
                .filter(name ->
                        BlobKind.CHUNK.matchesName(name) && request.rowsByPosition.containsKey(formatPosition(name)))
                .toList();
        Set<Long> hashes = new ConcurrentSkipListSet<>();
        node.tasks()
                .mapParallel(
                        names,
                        node.scheduler().getCoreCount(),
                        name -> Tasks.tryAction("Hashing " + name, () -> {
                            hashes.add(BlobNames.getContentHash(name));
                            int row = request.rowsByPosition.getOrDefault(formatPosition(name), 0);
                            hashes.add(store.readBlob(
                                    name,
                                    Scheduler.WorkClass.DISK,
                                    source -> RowPairHashes.hashNearestPair(ChunkFile.open(source, name), row)));
                            hashes.add(RowPairHashes.MARKER);
                        }));
        return new HashReply(List.copyOf(hashes));
    }

    private OrphanedRows readLocalRows(ReadRequest request) {
        if (!orphans.isMarked(request.fileName)) {
            throw new ApiException(
                    ErrorCode.NOT_FOUND, "node '" + node.getName() + "' has no orphaned file " + request.fileName);
        }
        return store.readBlob(
                request.fileName,
                Scheduler.WorkClass.BACKGROUND,
                source -> OrphanReader.readRows(source, request.fileName, request.firstRow));
    }

    private boolean purgeLocalFiles(PurgeRequest request) {
        Catalog catalog = node.catalogClient().awaitRevision(request.revision);
        checkHistory(catalog, request.historyId);
        checkOwnerFinished(catalog, request.ownerId);
        orphans.purgeFiles(catalog, request.ownerId, new DeletedDatasetEdits(store));
        return true;
    }

    private void checkHistory(Catalog catalog, String historyId) {
        if (!catalog.findHistoryId().equals(historyId) || !orphans.hasHistory(historyId)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    node.getName() + " has not compared its files with history '" + historyId + "'");
        }
    }

    private static void checkOwnerFinished(Catalog catalog, long ownerId) {
        if (ownerId <= catalog.lastId() && catalog.isOwnerActive(ownerId)) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "import or build " + ownerId
                            + " is unfinished and may need its files; wait for it, or abort or cancel it");
        }
    }

    /**
     * See {@link OrphanedFiles#listSizes}.
     *
     * @param tentativeNames see {@link org.gngtree.cluster.storage.TentativeEdits}; null below feature level 2
     * @param purgedOwnerIds see {@link OrphanedFiles#listPurgedOwnerIds}; null below feature level 2
     */
    record NodeFiles(
            SortedMap<String, Long> sizes,
            @Nullable List<String> tentativeNames,
            @Nullable List<Long> purgedOwnerIds) {
        boolean hasPurged(String name) {
            return purgedOwnerIds != null && purgedOwnerIds.contains(BlobNames.getOwnerId(name));
        }

        boolean isTentative(String name) {
            return tentativeNames != null && tentativeNames.contains(name);
        }
    }

    private record FilterRequest(String historyId, byte[] filter) {}

    /** Has the first matching row of each chunk, by {@link #formatPosition}. */
    private record FilterReply(SortedMap<String, Integer> rowsByPosition) {}

    private record HashRequest(String historyId, SortedMap<String, Integer> rowsByPosition) {}

    private record HashReply(List<Long> hashes) {}

    private record ReadRequest(String fileName, int firstRow) {}

    private record PurgeRequest(String historyId, long revision, long ownerId) {}
}

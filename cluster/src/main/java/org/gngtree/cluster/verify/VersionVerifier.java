package org.gngtree.cluster.verify;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.VerifyReport;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.IndexBlobs;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rows.InputRows;
import org.gngtree.cluster.rpc.Broadcast;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.cluster.storage.InputCheck;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.cluster.storage.Placement;
import org.gngtree.core.shard.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * Rereads a version. Every reachable replica of its index files, input and labels is compared with its checksum; one intact
 * replica of each index file is checked against its rows and the tree's invariants; and the rows of the shards are compared with the input.
 */
public final class VersionVerifier {
    private static final RpcMethod<BlobList, StringList> CHECK_FILES = RpcMethod.define(
            "verify.files", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, BlobList.class, StringList.class);
    private static final RpcMethod<ShardRequest, StringList> CHECK_SHARDS = RpcMethod.define(
            "verify.shards", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, ShardRequest.class, StringList.class);
    private static final RpcMethod<InputRequest, InputChecksum> SUM_INPUT = RpcMethod.define(
            "verify.input", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, InputRequest.class, InputChecksum.class);
    private static final HedgePolicy STRAGGLER_POLICY =
            new HedgePolicy(Duration.ofSeconds(30), 5, RpcMethod.LONG_TIMEOUT);
    private static final int MAX_PROBLEM_COUNT = 100;

    private final NodeContext node;
    private final BlobStore store;
    private final ManifestCache manifests;
    private final IndexChecker indexChecker;

    public VersionVerifier(NodeContext node, BlobStore store, ManifestCache manifests, InputRows inputRows) {
        this.node = node;
        this.store = store;
        this.manifests = manifests;
        this.indexChecker = new IndexChecker(node, store, inputRows);
        node.rpc().registerHandler(CHECK_FILES, this::checkLocalFiles);
        node.rpc().registerHandler(CHECK_SHARDS, this::checkLocalShards);
        node.rpc().registerHandler(SUM_INPUT, this::sumLocalInput);
    }

    /** Verifies version {@code number} of {@code datasetName}, or its latest version. */
    public VerifyReport verifyVersion(String datasetName, @Nullable Long number) {
        Catalog catalog = node.catalogClient().readLatest();
        Dataset dataset = catalog.requireDataset(datasetName);
        Version version = dataset.requireVersion(number);
        BuildKey key = catalog.getBuildKey(version.buildId());
        Blob manifestBlob = catalog.requireBlob(key.getManifestName());
        Manifest manifest = manifests.loadManifest(manifestBlob).manifest();
        List<Chunk> input = catalog.getInput(version.buildId());
        List<String> indexNames = IntStream.range(0, version.shardCount())
                .mapToObj(index ->
                        IndexBlobs.requireIndexBlob(catalog, key, index).name())
                .toList();
        List<Blob> blobs = Stream.of(
                        List.of(manifestBlob.name()),
                        indexNames,
                        input.stream()
                                .flatMap(chunk -> chunk.listBlobNames().stream())
                                .toList())
                .flatMap(List::stream)
                .map(catalog::requireBlob)
                .toList();

        List<String> damagedReplicas = new ArrayList<>();
        Map<String, List<String>> usableReplicas = checkReplicas(blobs, damagedReplicas);
        List<String> problems = new ArrayList<>(describeLostFiles(usableReplicas));
        if (problems.isEmpty()) {
            Function<String, List<String>> replicaFunction = name -> node.peers()
                    .orderByHealth(
                            appendNewReplicas(catalog.requireBlob(name), usableReplicas.getOrDefault(name, List.of())));
            new Scatter<String, StringList>(
                            node.scheduler(),
                            STRAGGLER_POLICY,
                            replicaFunction,
                            (worker, names) -> node.peers()
                                    .callNode(worker, CHECK_SHARDS, new ShardRequest(key, manifestBlob, names)))
                    .streamReplies(indexNames, reply -> problems.addAll(reply.values()));
            sumInput(input, dataset.dimension(), replicaFunction)
                    .findMismatch(input, manifest)
                    .ifPresent(problems::add);
        }
        if (!manifest.getTreeDigest().equals(version.treeDigest())) {
            problems.add("the tree has digest " + manifest.getTreeDigest() + ", but the catalog records "
                    + version.treeDigest());
        }
        // Files of a version that was retired in the meantime are legitimately gone.
        if (!problems.isEmpty()) {
            node.catalogClient().readLatest().requireDataset(datasetName).requireVersion(version.number());
        }
        return new VerifyReport(
                problems.isEmpty(),
                version.number(),
                manifest.getRowCount(),
                manifest.getLeafCount(),
                manifest.getMaxLeafSize(),
                manifest.getTreeDigest(),
                problems.stream().limit(MAX_PROBLEM_COUNT).toList(),
                damagedReplicas.stream().limit(MAX_PROBLEM_COUNT).toList());
    }

    /** Omits surplus replicas, which are listed before they are copied. */
    private static Stream<String> streamRequiredReplicas(Blob blob) {
        return blob.replicas().stream().limit(Placement.MAX_REPLICA_COUNT);
    }

    /** A file can move while a long verification runs. */
    private List<String> appendNewReplicas(Blob blob, List<String> checkedReplicas) {
        Stream<String> newReplicas = node.getCatalog().blobs().getOrDefault(blob.name(), blob).replicas().stream()
                .filter(worker -> streamRequiredReplicas(blob).noneMatch(worker::equals));
        return Stream.concat(checkedReplicas.stream(), newReplicas).distinct().toList();
    }

    /** Returns the replicas of each blob that were not found damaged, and describes the others in {@code damaged}. */
    private Map<String, List<String>> checkReplicas(List<Blob> blobs, List<String> damaged) {
        Map<String, List<Blob>> blobsByWorker = new TreeMap<>();
        Map<String, List<String>> usableReplicas = new TreeMap<>();
        for (Blob blob : blobs) {
            usableReplicas.put(blob.name(), new ArrayList<>(blob.replicas()));
            blob.replicas()
                    .forEach(worker -> blobsByWorker
                            .computeIfAbsent(worker, key -> new ArrayList<>())
                            .add(blob));
        }
        Map<String, StringList> replies = Broadcast.callEach(
                node.scheduler(),
                STRAGGLER_POLICY,
                blobsByWorker.keySet(),
                worker -> node.peers()
                        .callNode(worker, CHECK_FILES, new BlobList(blobsByWorker.getOrDefault(worker, List.of()))));
        replies.forEach((worker, reply) -> reply.values()
                .forEach(
                        name -> Objects.requireNonNull(usableReplicas.get(name)).remove(worker)));
        // The later steps read shards and chunks again, and fail by themselves if no replica is reachable.
        usableReplicas.forEach((name, replicas) -> {
            if (BlobKind.LABELS.matchesName(name)
                    && !replicas.isEmpty()
                    && replicas.stream().noneMatch(replies::containsKey)) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "file " + name + " cannot be verified, because " + replicas + " did not reply");
            }
        });
        List<Blob> movedBlobs = reportDamage(blobs, usableReplicas, damaged);
        if (!movedBlobs.isEmpty()) {
            usableReplicas.putAll(checkReplicas(movedBlobs, damaged));
        }
        return usableReplicas;
    }

    /**
     * Describes the failed replicas in {@code damaged}, except surplus ones. Returns the current state of
     * the blobs whose failed replica has been dropped since.
     */
    private List<Blob> reportDamage(List<Blob> blobs, Map<String, List<String>> usableReplicas, List<String> damaged) {
        List<Blob> failedBlobs = blobs.stream()
                .filter(blob -> !blob.replicas().equals(usableReplicas.get(blob.name())))
                .toList();
        Catalog latest =
                failedBlobs.isEmpty() ? node.getCatalog() : node.catalogClient().readLatest();
        List<Blob> movedBlobs = new ArrayList<>();
        for (Blob blob : failedBlobs) {
            List<String> failedWorkers = new ArrayList<>(blob.replicas());
            failedWorkers.removeAll(usableReplicas.getOrDefault(blob.name(), List.of()));
            Blob current = latest.blobs().getOrDefault(blob.name(), blob);
            if (current.replicas().containsAll(failedWorkers)) {
                streamRequiredReplicas(blob)
                        .filter(failedWorkers::contains)
                        .forEach(worker -> damaged.add(blob.name() + " on " + worker));
            } else {
                movedBlobs.add(current);
            }
        }
        return movedBlobs;
    }

    /** Has the leader restore the lost chunks first, so that the descriptions name the ids that remain missing. */
    private List<String> describeLostFiles(Map<String, List<String>> usableReplicas) {
        List<String> lostNames = usableReplicas.entrySet().stream()
                .filter(entry -> entry.getValue().isEmpty())
                .map(Map.Entry::getKey)
                .toList();
        List<String> chunkNames =
                lostNames.stream().filter(BlobKind.CHUNK::matchesName).toList();
        Map<String, String> missingRows = chunkNames.isEmpty()
                ? Map.of()
                : node.catalogClient()
                        .callLeader(InputCheck.METHOD, new InputCheck(node.getName(), chunkNames))
                        .missingRows();
        return lostNames.stream()
                .map(name -> "file " + name + " has no intact replica"
                        + (missingRows.containsKey(name) ? ", and " + missingRows.get(name) : ""))
                .toList();
    }

    private InputChecksum sumInput(List<Chunk> input, int dimension, Function<String, List<String>> replicaFunction) {
        Scatter<Chunk, InputChecksum> scatter = new Scatter<>(
                node.scheduler(),
                STRAGGLER_POLICY,
                chunk -> replicaFunction.apply(chunk.blobName()),
                (worker, chunks) -> node.peers().callNode(worker, SUM_INPUT, new InputRequest(chunks, dimension)));
        return scatter.collectReplies(input).stream().reduce(InputChecksum.EMPTY, InputChecksum::addChecksum);
    }

    private StringList checkLocalFiles(BlobList request) {
        return new StringList(collectInParallel(
                request.blobs(),
                blob -> store.checkBlob(blob, Scheduler.WorkClass.BACKGROUND) ? List.of() : List.of(blob.name())));
    }

    private StringList checkLocalShards(ShardRequest request) {
        Manifest manifest = manifests.loadManifest(request.manifest()).manifest();
        return new StringList(collectInParallel(
                request.indexNames(), name -> indexChecker.checkIndex(manifest, request.key(), name)));
    }

    private InputChecksum sumLocalInput(InputRequest request) {
        return node
                .tasks()
                .mapParallel(
                        request.chunks(),
                        node.scheduler().getCoreCount(),
                        chunk -> ChunkReader.readChunk(
                                store,
                                chunk,
                                request.dimension(),
                                reader -> reader.sumRows(0, chunk.rowCount(), _ -> {})))
                .stream()
                .reduce(InputChecksum.EMPTY, InputChecksum::addChecksum);
    }

    private <I, R> List<R> collectInParallel(List<I> inputs, Function<I, List<R>> function) {
        return node.tasks().mapParallel(inputs, node.scheduler().getCoreCount(), function).stream()
                .flatMap(List::stream)
                .toList();
    }

    private record BlobList(List<Blob> blobs) {}

    private record StringList(List<String> values) {}

    private record ShardRequest(BuildKey key, Blob manifest, List<String> indexNames) {}

    private record InputRequest(List<Chunk> chunks, int dimension) {}
}

package org.gngtree.cluster.verify;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.IndexBlobs;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.column.ChunkColumnService;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.CancellableOperations;
import org.gngtree.cluster.membership.CancellableOperations.Operation;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rows.InputRows;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.cluster.storage.InputCheck;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.core.shard.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * Rereads a version. Every reachable replica of its index, codebook and edit files, input and labels, and every row and cell file, is compared with its checksums; one intact
 * replica of each index file is checked against its rows and the tree's invariants; and the rows and attributes of the shards are compared with the corrected input.
 */
public final class VersionVerifier {
    private static final RpcMethod<FileRequest, FileStates> CHECK_FILES = RpcMethod.define(
            "verify.files", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, FileRequest.class, FileStates.class);
    private static final RpcMethod<ShardRequest, StringList> CHECK_SHARDS = RpcMethod.define(
            "verify.shards", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, ShardRequest.class, StringList.class);
    private static final RpcMethod<InputRequest, InputChecksum> SUM_INPUT = RpcMethod.define(
            "verify.input", RpcMethod.Purpose.CONTROL, RpcMethod.LONG_TIMEOUT, InputRequest.class, InputChecksum.class);
    private static final RpcMethod<InputRequest, InputChecksum> SUM_ATTRIBUTES = RpcMethod.define(
            "verify.attributes",
            RpcMethod.Purpose.CONTROL,
            RpcMethod.LONG_TIMEOUT,
            InputRequest.class,
            InputChecksum.class);
    private static final RpcMethod<Long, Boolean> CANCEL = CancellableOperations.defineCancelMethod("verify.cancel");
    private static final HedgePolicy STRAGGLER_POLICY =
            new HedgePolicy(Duration.ofSeconds(30), 5, RpcMethod.LONG_TIMEOUT);
    private static final int MAX_PROBLEM_COUNT = 100;

    private final NodeContext node;
    private final BlobStore store;
    private final EditCache edits;
    private final ManifestCache manifests;
    private final IndexChecker indexChecker;
    private final CancellableOperations operations;

    public VersionVerifier(
            NodeContext node, BlobStore store, EditCache edits, ManifestCache manifests, InputRows inputRows) {
        this.node = node;
        this.store = store;
        this.edits = edits;
        this.manifests = manifests;
        this.indexChecker = new IndexChecker(node, store, inputRows);
        this.operations = new CancellableOperations(node, CANCEL);
        node.rpc().registerHandler(CHECK_FILES, this::checkLocalFiles);
        node.rpc().registerHandler(CHECK_SHARDS, this::checkLocalShards);
        node.rpc().registerHandler(SUM_INPUT, this::sumLocalInput);
        node.rpc().registerHandler(SUM_ATTRIBUTES, this::sumLocalAttributes);
    }

    /** Verifies version {@code number} of {@code datasetName}, or its latest version and the input that this lacks. */
    public VerifyReport verifyVersion(String datasetName, @Nullable Long number) {
        return CancellableOperations.runOperation(node, CANCEL, operation -> {
            Catalog catalog = node.catalogClient().readLatest();
            try (var _ = node.readerHolds().openReader(catalog, datasetName)) {
                return runChecks(operation, catalog, datasetName, number);
            }
        });
    }

    private VerifyReport runChecks(Operation operation, Catalog catalog, String datasetName, @Nullable Long number) {
        Dataset dataset = catalog.requireDataset(datasetName);
        Snapshot snapshot = Snapshot.fromCatalog(catalog, datasetName, number);
        Version version = snapshot.version();
        BuildKey key = catalog.getBuildKey(version.buildId());
        Blob manifestBlob = catalog.requireBlob(key.getManifestName());
        Manifest manifest = manifests.loadManifest(manifestBlob).manifest();
        List<Chunk> input = catalog.getInput(version.buildId());
        List<String> indexNames = IntStream.range(0, version.shardCount())
                .mapToObj(index ->
                        IndexBlobs.requireIndexBlob(catalog, key, index).name())
                .toList();
        // A search loads every edit after its version, even one whose rows are erased.
        long buildRevision =
                catalog.requireBuild(version.buildId()).specification().resolveRevision();
        List<Blob> blobs = Stream.of(
                        List.of(manifestBlob.name()),
                        indexNames,
                        dataset.input().edits().edits().stream()
                                .filter(edit -> edit.releaseId() == null || edit.revision() > buildRevision)
                                .map(Edit::fileName)
                                .toList(),
                        listCodebookNames(catalog, version),
                        input.stream()
                                .flatMap(chunk -> chunk.listBlobNames().stream())
                                .toList())
                .flatMap(List::stream)
                .map(catalog::requireBlob)
                .toList();

        ReplicaSurvey survey = new ReplicaSurvey(
                node,
                operation.getCancellation(),
                (worker, workerBlobs) -> startCall(
                                operation,
                                worker,
                                CHECK_FILES,
                                new FileRequest(operation.getId(), manifestBlob, workerBlobs))
                        .thenApply(FileStates::states));
        survey.checkReplicas(blobs);
        checkReplacedInput(blobs, survey, () -> checkRetained(datasetName, version, number));
        Map<String, List<String>> usableReplicas = survey.usableReplicas;
        List<String> problems = new ArrayList<>(describeLostFiles(usableReplicas));
        if (problems.isEmpty()) {
            Function<String, List<String>> replicaFunction = name ->
                    appendCurrentReplicas(catalog.requireBlob(name), usableReplicas.getOrDefault(name, List.of()));
            new Scatter<String, StringList>(
                            (worker, names) -> startCall(
                                    operation,
                                    worker,
                                    CHECK_SHARDS,
                                    new ShardRequest(operation.getId(), key, manifestBlob, names)),
                            node.scheduler(),
                            STRAGGLER_POLICY,
                            replicaFunction)
                    .abortOn(operation.getCancellation())
                    .streamReplies(indexNames, reply -> problems.addAll(reply.values()));
            sumInput(operation, SUM_INPUT, input, dataset.dimension(), chunk -> replicaFunction.apply(chunk.blobName()))
                    .findMismatch(input, manifest)
                    .ifPresent(problems::add);
            if (canSumAttributes(catalog, version)) {
                sumInput(
                                operation,
                                SUM_ATTRIBUTES,
                                input.stream().filter(Chunk::hasValues).toList(),
                                dataset.dimension(),
                                chunk -> replicaFunction.apply(ChunkColumnService.getFilteredFileName(chunk)))
                        .findAttributeMismatch(manifest)
                        .ifPresent(mismatch -> problems.add(mismatch + "; submit a build"));
            }
        }
        if (!manifest.getTreeDigest().equals(version.treeDigest())) {
            problems.add("the tree has digest " + manifest.getTreeDigest() + ", but the catalog records "
                    + version.treeDigest());
        }
        if (number == null) {
            problems.addAll(checkUnindexedInput(catalog, dataset, survey));
        }
        // Files of a version that was retired in the meantime are legitimately gone.
        if (!problems.isEmpty()) {
            checkRetained(datasetName, version, number);
        }
        return new VerifyReport(
                problems.isEmpty(),
                version.number(),
                manifest.getRowCount(),
                manifest.getLeafCount(),
                manifest.getMaxLeafSize(),
                manifest.getTreeDigest(),
                summarizeProblems(problems),
                List.copyOf(survey.damagedReplicas),
                List.copyOf(survey.pendingReplicas),
                List.copyOf(survey.damagedCacheFiles),
                List.copyOf(survey.uncheckedWorkers));
    }

    private static List<String> listCodebookNames(Catalog catalog, Version version) {
        ShardLayout layout = catalog.shardLayouts().get(version.buildId());
        return layout == null || layout.inheritance() == null
                ? List.of()
                : List.copyOf(layout.inheritance().fileNames().values());
    }

    private void checkRetained(String datasetName, Version version, @Nullable Long requestedNumber) {
        Dataset current = node.catalogClient().readLatest().requireDataset(datasetName);
        if (requestedNumber == null
                && current.versions().stream().noneMatch(retained -> retained.number() == version.number())) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "version " + version.number()
                            + " was retired during its verification; repeat the request to verify the latest version");
        }
        current.requireVersion(version.number());
    }

    /** A draining worker, or one of an earlier release, deletes a replaced file despite the hold. That is no damage. */
    private void checkReplacedInput(List<Blob> blobs, ReplicaSurvey survey, Runnable checkRetained) {
        Catalog latest = node.getCatalog();
        for (Blob blob : blobs) {
            if (BlobKind.fromName(blob.name()).getReplication() == BlobKind.Replication.IRREPLACEABLE
                    && !latest.blobs().containsKey(blob.name())) {
                if (List.of().equals(survey.usableReplicas.get(blob.name()))) {
                    checkRetained.run();
                    throw new ApiException(
                            ErrorCode.UNAVAILABLE,
                            "file " + blob.name() + " was replaced during the verification; repeat the request");
                }
                survey.removeReplicaFindings(blob);
            }
        }
    }

    /** Extends {@code survey} to the input of a future build, and returns the problems of the added files. */
    private List<String> checkUnindexedInput(Catalog catalog, Dataset dataset, ReplicaSurvey survey) {
        Set<String> versionNames = Set.copyOf(survey.usableReplicas.keySet());
        List<String> names = SnapshotChunks.selectCurrent(dataset).listChunks().stream()
                .flatMap(chunk -> chunk.listBlobNames().stream())
                .filter(name -> !versionNames.contains(name))
                .toList();
        if (names.isEmpty()) {
            return List.of();
        }
        survey.checkReplicas(names.stream().map(catalog::requireBlob).toList());
        // No version keeps these files if they are removed in the meantime.
        Catalog latest = node.getCatalog();
        names.stream()
                .filter(name -> !latest.blobs().containsKey(name))
                .map(catalog::requireBlob)
                .forEach(survey::removeFindings);
        Map<String, List<String>> usableReplicas = new TreeMap<>(survey.usableReplicas);
        usableReplicas.keySet().removeAll(versionNames);
        return describeLostFiles(usableReplicas).stream()
                .map(problem -> "input outside this version: " + problem)
                .toList();
    }

    private static List<String> summarizeProblems(List<String> problems) {
        return problems.size() <= MAX_PROBLEM_COUNT
                ? problems
                : Stream.concat(
                                problems.stream().limit(MAX_PROBLEM_COUNT),
                                Stream.of("and " + (problems.size() - MAX_PROBLEM_COUNT) + " more problems"))
                        .toList();
    }

    private <Q, R> CompletableFuture<R> startCall(
            Operation operation, String worker, RpcMethod<Q, R> method, Q request) {
        return operation.startCall(
                worker, () -> node.tasks().forkTask(() -> node.peers().callNode(worker, method, request)));
    }

    /** A file can move while a long verification runs, and a pending replica can arrive. */
    private List<String> appendCurrentReplicas(Blob blob, List<String> checkedReplicas) {
        List<String> currentReplicas =
                node.getCatalog().blobs().getOrDefault(blob.name(), blob).replicas();
        return Stream.concat(node.peers().orderByHealth(checkedReplicas).stream(), currentReplicas.stream())
                .distinct()
                .toList();
    }

    /** Has the leader restore the lost chunks first, so that the descriptions name the ids that remain missing. */
    private List<String> describeLostFiles(Map<String, List<String>> usableReplicas) {
        List<String> lostNames = usableReplicas.entrySet().stream()
                .filter(entry -> entry.getValue().isEmpty())
                .map(Map.Entry::getKey)
                // No answer needs a codebook file, and the leader recreates it from the index files.
                .filter(name -> !BlobKind.CODEBOOKS.matchesName(name))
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

    /** The call changes no state, so it needs only that every program has it, and not that the upgrade is finalized. */
    private static boolean canSumAttributes(Catalog catalog, Version version) {
        return catalog.requireBuild(version.buildId()).resolveIndexFormat().hasColumns()
                && catalog.members().values().stream()
                        .allMatch(member -> member.resolveFeatureLevels().max() >= FeatureLevels.LEVEL_2);
    }

    private InputChecksum sumInput(
            Operation operation,
            RpcMethod<InputRequest, InputChecksum> method,
            List<Chunk> input,
            int dimension,
            Function<Chunk, List<String>> replicaFunction) {
        Scatter<Chunk, InputChecksum> scatter = new Scatter<>(
                (worker, chunks) ->
                        startCall(operation, worker, method, new InputRequest(operation.getId(), chunks, dimension)),
                node.scheduler(),
                STRAGGLER_POLICY,
                replicaFunction);
        return scatter.abortOn(operation.getCancellation()).collectReplies(input).stream()
                .reduce(InputChecksum.EMPTY, InputChecksum::addChecksum);
    }

    private FileStates checkLocalFiles(FileRequest request) {
        return new FileStates(new FileChecker(node, store, manifests)
                .checkFiles(
                        request.manifest(),
                        request.blobs(),
                        () -> operations.checkNotCancelled(request.operationId())));
    }

    private StringList checkLocalShards(ShardRequest request) {
        Manifest manifest = manifests.loadManifest(request.manifest()).manifest();
        return new StringList(mapParallel(
                        request.operationId(),
                        request.indexNames(),
                        name -> indexChecker.checkIndex(manifest, request.key(), name))
                .flatMap(List::stream)
                .toList());
    }

    private InputChecksum sumLocalInput(InputRequest request) {
        return mapParallel(
                        request.operationId(),
                        request.chunks(),
                        chunk -> ChunkReader.readChunk(
                                store,
                                chunk,
                                edits.listDeletedIds(chunk),
                                request.dimension(),
                                reader -> reader.sumRows(0, chunk.countLiveRows(), _ -> {})))
                .reduce(InputChecksum.EMPTY, InputChecksum::addChecksum);
    }

    private InputChecksum sumLocalAttributes(InputRequest request) {
        return new InputChecksum(
                0,
                0,
                mapParallel(request.operationId(), request.chunks(), new AttributeSummer(store, edits)::sumAttributes)
                        .reduce(0L, Long::sum));
    }

    private <I, R> Stream<R> mapParallel(long operationId, List<I> inputs, Function<I, R> function) {
        return node
                .tasks()
                .mapParallel(inputs, node.scheduler().getCoreCount(), input -> {
                    operations.checkNotCancelled(operationId);
                    return function.apply(input);
                })
                .stream();
    }

    private record FileRequest(long operationId, Blob manifest, List<Blob> blobs) {}

    private record FileStates(Map<String, FileChecker.State> states) {}

    private record StringList(List<String> values) {}

    private record ShardRequest(long operationId, BuildKey key, Blob manifest, List<String> indexNames) {}

    private record InputRequest(long operationId, List<Chunk> chunks, int dimension) {}
}

package org.gngtree.cluster.build.publish;

import static java.util.function.Predicate.not;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.build.source.SourceFiles;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Inheritance;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.edit.LiveRows;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Broadcast;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.Placement;
import org.gngtree.cluster.storage.ReplicaHealth;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.shard.KeptCodebooks;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shard.ShardSummary;
import org.jspecify.annotations.Nullable;

/**
 * Stores the codebooks of a version's index files as {@link CodebookFile}s, and reads their entries. Workers collect and serve them, so that no
 * codebook passes through the leader. See journal/codebook-files.md.
 */
public final class CodebookStore {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final RpcMethod<StoreRequest, StoredFile> STORE = RpcMethod.define(
            "build.store-codebooks",
            RpcMethod.Purpose.CONTROL,
            RpcMethod.LONG_TIMEOUT,
            StoreRequest.class,
            StoredFile.class);
    private static final RpcMethod<ReadRequest, ReadReply> READ = RpcMethod.define(
            "build.codebooks", RpcMethod.Purpose.CONTROL, CALL_TIMEOUT, ReadRequest.class, ReadReply.class);
    private static final RpcMethod<Entry, byte[]> READ_ENTRY = RpcMethod.define(
            "build.codebook-entry", RpcMethod.Purpose.CONTROL, CALL_TIMEOUT, Entry.class, byte[].class);

    /** These calls have few siblings or none, so the maximum delay usually applies. */
    private static final HedgePolicy STRAGGLER_POLICY =
            new HedgePolicy(Duration.ofSeconds(1), 4, Duration.ofSeconds(3));

    private final NodeContext node;
    private final SourceFiles files;
    private final BlobTransfer transfer;
    private final BlobReplicator replicator;
    private final Memoizer<Blob, List<CodebookFile.Location>> locationsByFile = new Memoizer<>();

    public CodebookStore(SourceFiles files, BlobTransfer transfer, BlobReplicator replicator) {
        this.node = files.node();
        this.files = files;
        this.transfer = transfer;
        this.replicator = replicator;
        node.rpc().registerHandler(STORE, this::storeFile);
        node.rpc().registerHandler(READ, this::readLocalCodebooks);
        node.rpc().registerHandler(READ_ENTRY, this::readLocalEntry);
    }

    /** Starts to store the files that build {@code buildId} inherits from {@code version}. */
    List<CompletableFuture<StoredFile>> startFiles(Catalog catalog, Version version, long buildId) {
        List<String> targets = node.peers().listTargetWorkers();
        return IntStream.range(0, Math.ceilDiv(version.shardCount(), Inheritance.SHARDS_PER_FILE))
                .mapToObj(fileIndex ->
                        node.tasks().forkTask(() -> requestFile(catalog, version, buildId, fileIndex, targets)))
                .toList();
    }

    /** Stores the {@code lost} file of a running build again, with the same bytes. Throws if the version that it came from is gone. */
    void restoreFile(Leadership leadership, Inheritance inheritance, Blob lost) {
        Catalog catalog = leadership.getCatalog();
        Build previous = catalog.builds().get(inheritance.version().id());
        Version version = previous == null ? null : previous.version();
        Blob restored = version == null
                        || !catalog.blobs().containsKey(inheritance.version().getIndexName(0))
                ? null
                : requestFile(
                                catalog,
                                version,
                                BlobNames.getOwnerId(lost.name()),
                                BlobNames.getIndex(lost.name()),
                                node.peers().listTargetWorkers())
                        .blob;
        if (restored == null || !restored.name().equals(lost.name())) {
            throw new ApiException(
                    ErrorCode.INTERNAL, "all replicas of " + lost.name() + " are lost; submit the build again");
        }
        List<Blob> blobs = inheritance.fileNames().values().stream()
                .map(name -> name.equals(lost.name()) ? restored : catalog.requireBlob(name))
                .toList();
        leadership.commitCommand(new Inheritance.ReplaceCodebooks(lost.name(), inheritance, blobs));
    }

    /** Asks one of {@code targets} that holds some of the file's shards, if possible. */
    private StoredFile requestFile(
            Catalog catalog, Version version, long buildId, int fileIndex, List<String> targets) {
        BuildKey key = catalog.getBuildKey(version.buildId());
        int firstShard = fileIndex * Inheritance.SHARDS_PER_FILE;
        List<Blob> indexes = IntStream.range(
                        firstShard, Math.min(version.shardCount(), firstShard + Inheritance.SHARDS_PER_FILE))
                .mapToObj(shard -> catalog.requireBlob(key.getIndexName(shard)))
                .toList();
        List<String> workers = Stream.concat(
                        indexes.get(indexes.size() / 2).replicas().stream().filter(targets::contains),
                        targets.stream().limit(1))
                .distinct()
                .toList();
        return callAny(
                workers,
                HedgePolicy.LARGE_QUERY,
                STORE,
                new StoreRequest(buildId, catalog.revision(), fileIndex, indexes));
    }

    /** Returns the codebooks of {@code entry}, from any intact replica of its file. */
    KeptCodebooks loadEntry(Entry entry) {
        return KeptCodebooks.fromBytes(callAny(entry.file.replicas(), STRAGGLER_POLICY, READ_ENTRY, entry));
    }

    /** Returns the input for rebuilding a shard, or null if it kept no codebooks. {@code summary} is null if the manifest is lost too. */
    public static @Nullable ParentShard findForRepair(
            Catalog catalog, String indexName, @Nullable ShardSummary summary) {
        ShardLayout layout = catalog.shardLayouts().get(BlobNames.getOwnerId(indexName));
        Entry entry = findEntry(catalog, layout == null ? null : layout.inheritance(), BlobNames.getIndex(indexName));
        return entry == null ? null : new ParentShard(entry, null, summary == null ? null : summary.toBytes(), null);
    }

    /** Returns the codebooks that shard {@code shardIndex} may keep, or null if there are none. */
    static @Nullable Entry findEntry(Catalog catalog, @Nullable Inheritance inheritance, int shardIndex) {
        if (inheritance == null || inheritance.parents().get(shardIndex) == ShardPlan.NO_SHARD) {
            return null;
        }
        int parent = inheritance.parents().get(shardIndex);
        String name = inheritance.fileNames().get(parent / Inheritance.SHARDS_PER_FILE);
        return name == null ? null : new Entry(catalog.requireBlob(name), parent % Inheritance.SHARDS_PER_FILE);
    }

    /**
     * Replaces the files of a version, of which {@code lost} is one, by files with the codebooks of its own index files, once all that still exist
     * have replied. The files of a running build wait for its commit, and those with the entry of a lost index file for its rebuild.
     * If that entry is lost too, {@code onDamage} gets the version first.
     */
    public void replaceLostFile(Leadership leadership, Blob lost, Consumer<Version> onDamage) {
        ReplicaHealth health = new ReplicaHealth(leadership);
        Catalog catalog = health.getCatalog();
        Version version =
                catalog.requireBuild(BlobNames.getOwnerId(lost.name())).version();
        if (version == null
                || !catalog.blobs().containsKey(lost.name())
                || streamEntryFiles(health, version).anyMatch(file -> !health.isLost(file))) {
            return;
        }
        List<StoredFile> stored = startFiles(catalog, version, version.buildId()).stream()
                .map(Tasks::joinUnwrapped)
                .toList();
        if (stored.stream()
                .flatMap(file -> file.unreadIndexNames.stream())
                .allMatch(name -> health.isLost(catalog.requireBlob(name)))) {
            if (streamEntryFiles(health, version).findAny().isPresent()) {
                onDamage.accept(version);
            }
            List<Blob> blobs = stored.stream().map(StoredFile::blob).toList();
            List<Integer> shards =
                    IntStream.range(0, version.shardCount()).boxed().toList();
            leadership.commitCommand(new Inheritance.ReplaceCodebooks(
                    lost.name(), Inheritance.fromFiles(catalog.getBuildKey(version.buildId()), shards, blobs), blobs));
        }
    }

    /** Returns the codebook files of {@code version} that the rebuilds of its lost index files need. */
    private static Stream<Blob> streamEntryFiles(ReplicaHealth health, Version version) {
        Catalog catalog = health.getCatalog();
        return IntStream.range(0, version.shardCount())
                .mapToObj(catalog.getBuildKey(version.buildId())::getIndexName)
                .filter(name -> health.isLost(catalog.requireBlob(name)))
                .flatMap(name -> Stream.ofNullable(findForRepair(catalog, name, null)))
                .map(parent -> parent.codebooks().file);
    }

    private <Q, R> R callAny(List<String> workers, HedgePolicy policy, RpcMethod<Q, R> method, Q request) {
        return new Scatter<Q, R>(
                        node.scheduler(),
                        policy,
                        _ -> node.peers().orderByHealth(workers),
                        (worker, _) -> node.peers().callNode(worker, method, request))
                .describeItemsWith(_ -> "a codebook file")
                .collectReplies(List.of(request))
                .getFirst();
    }

    /** A codebook may reveal the rows that it was trained on, so the file omits those with a row that the build's input lacks. */
    private StoredFile storeFile(StoreRequest request) {
        LiveRows liveRows = files.edits()
                .loadLiveRows(
                        node.catalogClient().awaitRevision(request.revision).getInput(request.buildId));
        Map<String, byte[]> entriesByName = collectCodebooks(request.indexes);
        List<String> names = request.indexes.stream().map(Blob::name).toList();
        List<byte[]> entries = node.scheduler()
                .runWork(
                        Scheduler.WorkClass.DISK,
                        () -> names.stream()
                                .map(name -> KeptCodebooks.fromBytes(entriesByName.getOrDefault(name, new byte[0]))
                                        .selectTrainedOn(liveRows::containsId)
                                        .toBytes())
                                .toList());
        long hash = entries.stream()
                .mapToLong(entry -> Checksums.computeCrc(entry, 0, entry.length))
                .reduce(0, Hashes::combine);
        String name = BlobNames.getCodebooksName(request.buildId, request.fileIndex, hash);
        byte[] bytes = new CodebookFile(entries).toBytes();
        try (TemporaryFile file = files.store().createTemporaryFile(bytes.length)) {
            file.appendBytes(ByteBuffer.wrap(bytes));
            return new StoredFile(
                    replicator.replicateLocalBlob(file.commitAs(name)),
                    names.stream().filter(not(entriesByName::containsKey)).toList());
        }
    }

    /** Asks the replicas of each of {@code indexes} in the order of their health, with one call per worker and round. */
    Map<String, byte[]> collectCodebooks(List<Blob> indexes) {
        Map<String, byte[]> entriesByName = new TreeMap<>();
        Set<String> failedWorkers = new HashSet<>();
        Set<List<String>> askedCopies = new HashSet<>();
        for (int round = 0; round < Placement.MAX_REPLICA_COUNT; round++) {
            Map<String, List<String>> namesByWorker = new TreeMap<>();
            indexes.stream()
                    .filter(index -> !entriesByName.containsKey(index.name()))
                    .forEach(index -> node.peers().orderByHealth(index.replicas()).stream()
                            .filter(worker ->
                                    !failedWorkers.contains(worker) && askedCopies.add(List.of(index.name(), worker)))
                            .findFirst()
                            .ifPresent(worker -> namesByWorker
                                    .computeIfAbsent(worker, _ -> new ArrayList<>())
                                    .add(index.name())));
            Map<String, ReadReply> replies = Broadcast.callEach(
                    node.scheduler(),
                    STRAGGLER_POLICY,
                    namesByWorker.keySet(),
                    worker -> node.peers()
                            .callNode(
                                    worker, READ, new ReadRequest(Objects.requireNonNull(namesByWorker.get(worker)))));
            namesByWorker.keySet().stream().filter(not(replies::containsKey)).forEach(failedWorkers::add);
            replies.values().forEach(reply -> entriesByName.putAll(reply.entriesByName));
        }
        return entriesByName;
    }

    /** Only the first entry of a file reads and verifies all of it. */
    private byte[] readLocalEntry(Entry entry) {
        Blob file = entry.file.withReplicas(List.of());
        locationsByFile.removeKeys(other -> BlobNames.getOwnerId(other.name()) != BlobNames.getOwnerId(file.name()));
        CodebookFile.Location location = locationsByFile
                .getValue(
                        file,
                        () -> CodebookFile.fromBytes(transfer.loadBytes(file)).listLocations())
                .get(entry.index);
        byte[] bytes = new byte[location.length()];
        boolean isRead = Tasks.tryAction(
                "Reading an entry of " + file.name(),
                () -> files.store().streamBlob(file.name(), Scheduler.WorkClass.DISK, source -> {
                    source.readFully(location.position(), ByteBuffer.wrap(bytes));
                    return true;
                }));
        // Reading the whole file reports its damage.
        return isRead && Checksums.computeCrc(bytes, 0, bytes.length) == location.checksum()
                ? bytes
                : CodebookFile.fromBytes(transfer.loadBytes(file)).entries().get(entry.index);
    }

    private ReadReply readLocalCodebooks(ReadRequest request) {
        Map<String, byte[]> entriesByName = new TreeMap<>();
        for (String name : request.indexNames) {
            Tasks.tryAction(
                    "Reading the codebooks of " + name,
                    () -> entriesByName.put(
                            name,
                            files.store()
                                    .streamBlob(
                                            name,
                                            Scheduler.WorkClass.DISK,
                                            source -> KeptCodebooks.readFrom(source, name)
                                                    .toBytes())));
        }
        return new ReadReply(entriesByName);
    }

    /** Locates the codebooks of one shard in a {@link CodebookFile}. */
    public record Entry(Blob file, int index) {}

    /** {@code unreadIndexNames} are the index files of which no replica replied. */
    record StoredFile(Blob blob, List<String> unreadIndexNames) {}

    private record StoreRequest(long buildId, long revision, int fileIndex, List<Blob> indexes) {}

    private record ReadRequest(List<String> indexNames) {}

    private record ReadReply(Map<String, byte[]> entriesByName) {}
}

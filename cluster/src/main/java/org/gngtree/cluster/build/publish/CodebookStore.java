package org.gngtree.cluster.build.publish;

import static java.util.function.Predicate.not;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Inheritance;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Broadcast;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.Placement;
import org.gngtree.cluster.storage.ReplicaHealth;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.shard.KeptCodebooks;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shard.ShardSummary;
import org.jspecify.annotations.Nullable;

/** Collects the codebooks of a version from its index files, and stores and loads {@link CodebookFile}s. Runs on the leader. */
public final class CodebookStore {
    private static final RpcMethod<ReadRequest, ReadReply> READ = RpcMethod.define(
            "build.codebooks", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(30), ReadRequest.class, ReadReply.class);

    private static final HedgePolicy STRAGGLER_POLICY =
            new HedgePolicy(Duration.ofSeconds(1), 4, Duration.ofSeconds(10));

    private final NodeContext node;
    private final BlobStore store;
    private final BlobTransfer transfer;
    private final BlobReplicator replicator;

    public CodebookStore(NodeContext node, BlobStore store, BlobTransfer transfer, BlobReplicator replicator) {
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        this.replicator = replicator;
        node.rpc().registerHandler(READ, this::readLocalCodebooks);
    }

    /** Asks the replicas of each index file of {@code version} in the order of their health, with one call per worker and round. */
    CodebookFile collectCodebooks(Catalog catalog, Version version) {
        BuildKey key = catalog.getBuildKey(version.buildId());
        byte[][] entries = new byte[version.shardCount()][0];
        Set<String> failedWorkers = new HashSet<>();
        Map<String, Set<String>> askedWorkersByName = new HashMap<>();
        for (int round = 0; round < Placement.MAX_REPLICA_COUNT; round++) {
            Map<String, List<String>> namesByWorker = new TreeMap<>();
            for (int shard = 0; shard < entries.length; shard++) {
                String name = key.getIndexName(shard);
                if (entries[shard].length == 0) {
                    Set<String> askedWorkers = askedWorkersByName.computeIfAbsent(name, _ -> new HashSet<>());
                    node.peers().orderByHealth(catalog.requireBlob(name).replicas()).stream()
                            .filter(worker -> !failedWorkers.contains(worker) && askedWorkers.add(worker))
                            .findFirst()
                            .ifPresent(worker -> namesByWorker
                                    .computeIfAbsent(worker, _ -> new ArrayList<>())
                                    .add(name));
                }
            }
            Map<String, ReadReply> replies = Broadcast.callEach(
                    node.scheduler(),
                    STRAGGLER_POLICY,
                    namesByWorker.keySet(),
                    worker -> node.peers()
                            .callNode(
                                    worker, READ, new ReadRequest(Objects.requireNonNull(namesByWorker.get(worker)))));
            namesByWorker.keySet().stream().filter(not(replies::containsKey)).forEach(failedWorkers::add);
            replies.values()
                    .forEach(reply ->
                            reply.entriesByName.forEach((name, entry) -> entries[BlobNames.getIndex(name)] = entry));
        }
        return new CodebookFile(List.of(entries));
    }

    Blob storeFile(long buildId, CodebookFile file) {
        byte[] bytes = file.toBytes();
        long hash = file.entries().stream()
                .mapToLong(entry -> Checksums.computeCrc(entry, 0, entry.length))
                .reduce(0, Hashes::combine);
        return replicator.replicateBytes(BlobNames.getCodebooksName(buildId, hash), bytes);
    }

    CodebookFile loadFile(Blob blob) {
        return CodebookFile.fromBytes(transfer.loadBytes(blob));
    }

    /** Returns the input for rebuilding a shard, or null if it kept no codebooks. {@code summary} is null if the manifest is lost too. */
    public @Nullable ParentShard loadForRepair(Catalog catalog, String indexName, @Nullable ShardSummary summary) {
        ShardLayout layout = catalog.shardLayouts().get(BlobNames.getOwnerId(indexName));
        Inheritance inheritance = layout == null ? null : layout.inheritance();
        int parent =
                inheritance == null ? ShardPlan.NO_SHARD : inheritance.parents().get(BlobNames.getIndex(indexName));
        if (inheritance == null || parent == ShardPlan.NO_SHARD) {
            return null;
        }
        CodebookFile file = loadFile(catalog.requireBlob(inheritance.fileName()));
        return new ParentShard(file.entries().get(parent), null, summary == null ? null : summary.toBytes());
    }

    /**
     * Replaces the {@code lost} file of a version by one with the codebooks of its own index files, once all that still exist have replied.
     * The file of a running build waits for its commit.
     */
    public void replaceLostFile(Leadership leadership, Blob lost) {
        ReplicaHealth health = new ReplicaHealth(leadership);
        Catalog catalog = health.getCatalog();
        Version version =
                catalog.requireBuild(BlobNames.getOwnerId(lost.name())).version();
        if (version == null) {
            return;
        }
        CodebookFile file = collectCodebooks(catalog, version);
        BuildKey key = catalog.getBuildKey(version.buildId());
        List<Integer> shards = IntStream.range(0, version.shardCount()).boxed().toList();
        if (shards.stream()
                .allMatch(shard -> file.entries().get(shard).length > 0
                        || health.isLost(catalog.requireBlob(key.getIndexName(shard))))) {
            Blob blob = storeFile(key.id(), file);
            leadership.commitCommand(
                    new Inheritance.ReplaceCodebooks(lost.name(), new Inheritance(key, shards, blob.name()), blob));
        }
    }

    private ReadReply readLocalCodebooks(ReadRequest request) {
        Map<String, byte[]> entriesByName = new TreeMap<>();
        for (String name : request.indexNames) {
            Tasks.tryAction(
                    "Reading the codebooks of " + name,
                    () -> entriesByName.put(
                            name,
                            store.streamBlob(
                                    name,
                                    Scheduler.WorkClass.DISK,
                                    source ->
                                            KeptCodebooks.readFrom(source, name).toBytes())));
        }
        return new ReadReply(entriesByName);
    }

    private record ReadRequest(List<String> indexNames) {}

    private record ReadReply(Map<String, byte[]> entriesByName) {}
}

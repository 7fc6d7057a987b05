package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.jspecify.annotations.Nullable;

/** Workers in three zones, six by default, a version with many shards and chunks, and a count of the calls between nodes. */
final class RowFileScenario {
    static final int ROW_COUNT = 3000;
    static final Duration REFILL_TIMEOUT = Duration.ofSeconds(45);

    final ScriptedCluster scripted;

    private final SimulatedCluster cluster;
    private final List<ClusterNode> startedNodes = new ArrayList<>();
    private final Map<String, Integer> callCounts = new TreeMap<>();

    RowFileScenario() {
        this(2);
    }

    RowFileScenario(int dimension) {
        this(dimension, 6);
    }

    RowFileScenario(int dimension, int workerCount) {
        this(dimension, workerCount, ScriptedCluster.SEED);
    }

    RowFileScenario(int dimension, int workerCount, long seed) {
        scripted = new ScriptedCluster(
                ScriptedCluster.createLoop(seed), this::startNode, createShape(workerCount), dimension);
        cluster = scripted.cluster;
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                callCounts.merge(method, reply ? 0 : 1, Integer::sum);
            }
        });
    }

    /** Runs {@code checks} directly after the commit of the first version. */
    void runChecks(ExecutionPlan.RowFiles rowFiles, Runnable checks) {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(ROW_COUNT);
            buildVersion(rowFiles);
            assertThat(getVersion().shardCount()).isGreaterThan(5);
            checks.run();
        });
    }

    long submitBuild(ExecutionPlan.RowFiles rowFiles) {
        return scripted.builds.submitBuild(
                scripted.dataset, new BuildRequest(1L, null, 32, new ExecutionPlan(null, rowFiles)));
    }

    /** Returns within a millisecond of the commit. */
    void buildVersion(ExecutionPlan.RowFiles rowFiles) {
        long buildId = submitBuild(rowFiles);
        while (!cluster.getCommittedCatalog().requireBuild(buildId).state().isFinal()) {
            scripted.client.sleep(Duration.ofMillis(1));
        }
        assertThat(getVersion().buildId()).isEqualTo(buildId);
    }

    /** Stops the cluster when a build has started, and removes the row file format from its log entry, as release 0.3.0 wrote it. */
    void buildVersionWithoutRowFileIds() {
        // A submission that is retried can return after the build has written its files.
        CompletableFuture<Void> submission =
                scripted.client.startTask(() -> submitBuild(ExecutionPlan.RowFiles.ON_BUILDER));
        while (cluster.getCommittedCatalog().findProgressingBuild().isEmpty()) {
            scripted.client.sleep(Duration.ofMillis(1));
        }
        long buildId = cluster.getCommittedCatalog()
                .findProgressingBuild()
                .orElseThrow()
                .id();
        cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        cluster.rewriteLog(command -> command instanceof BuildCommands.StartBuild start
                ? new BuildCommands.StartBuild(
                        start.buildId(), start.subtreeRowLimit(), start.contentHash(), null, null, null)
                : command);
        cluster.getNodes().forEach(cluster::startNode);
        submission.join();
        assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
        assertThat(listRowFiles().values())
                .isNotEmpty()
                .allSatisfy(file -> assertThat(FileHeader.readHeader(new ArrayByteSource(file.getContents()))
                                .formatVersion())
                        .isEqualTo(1));
    }

    Version getVersion() {
        return cluster.getCommittedCatalog()
                .requireDataset(scripted.dataset.getName())
                .requireVersion(null);
    }

    Blob getIndexBlob(int shardIndex) {
        Catalog catalog = cluster.getCommittedCatalog();
        return catalog.requireBlob(catalog.getBuildKey(getVersion().buildId()).getIndexName(shardIndex));
    }

    /** Returns the row ids in the builder's copy of the shard's index file. */
    long[] readShardIds(int shardIndex) {
        Blob blob = getIndexBlob(shardIndex);
        SimulatedFile file = cluster.getNode(blob.replicas().getFirst())
                .getMachine()
                .getDisk()
                .getFiles()
                .get(blob.name());
        try {
            ShardIndex index = ShardIndex.open(
                    new ArrayByteSource(Objects.requireNonNull(file).getContents()), blob.name());
            return index.getIds(0, index.getRowCount());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    SortedMap<String, SimulatedFile> listRowFiles() {
        SortedMap<String, SimulatedFile> files = new TreeMap<>();
        cluster.getNodes()
                .forEach(node -> files.putAll(node.getMachine().getDisk().getFiles()));
        files.keySet().removeIf(name -> !BlobKind.ROWS.matchesName(name));
        return files;
    }

    void destroyFile(String name) {
        cluster.getNodes().forEach(node -> node.getMachine().getDisk().destroyFile(name));
    }

    /** Returns a counter of the search calls that {@code worker} is sent from now on. */
    AtomicInteger countSearches(SimulatedNode worker) {
        AtomicInteger searchCount = new AtomicInteger();
        scripted.cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                if (!reply && target.equals(worker) && method.startsWith("query.search")) {
                    searchCount.incrementAndGet();
                }
            }
        });
        return searchCount;
    }

    int getCallCount(String method) {
        return callCounts.getOrDefault(method, 0);
    }

    /** Returns the number of calls of {@code method} since it was last taken. */
    int takeCallCount(String method) {
        return Objects.requireNonNullElse(callCounts.remove(method), 0);
    }

    /** Sends queries of all types to all live nodes at the same time. Each must succeed at its first attempt. */
    void requireAnswers() {
        List<CompletableFuture<Void>> clients = new ArrayList<>();
        for (SimulatedNode node : cluster.listNodes(candidate -> candidate.findApi() != null)) {
            clients.add(scripted.client.startTask(() -> {
                requireAnswer(node, scripted.queries.createFullRadiusQuery());
                for (int index = 0; index < 6; index++) {
                    requireAnswer(node, scripted.queries.drawQuery());
                }
            }));
        }
        clients.forEach(CompletableFuture::join);
    }

    void requireAnswer(SimulatedNode node, QueryRequest request) {
        assertThat(scripted.queries.sendQuery(node, request, false, 1)).isEmpty();
    }

    /** Adds a draining worker without files that has served the current version, and cuts it off from all catalog updates. */
    SimulatedNode addIsolatedReceiver() {
        cluster.addWorker("zone-0");
        SimulatedNode receiver = cluster.getNodes().getLast();
        scripted.convergence.awaitNodes();
        scripted.client.runWithRetries("drain", api -> api.setDraining(receiver.getName(), true, null));
        requireAnswer(receiver, scripted.queries.createFullRadiusQuery());
        isolateFromCoordinators(List.of(receiver));
        cluster.getNetwork().delayCalls(receiver.getName()::equals, "catalog.fetch", Duration.ofDays(1));
        scripted.client.sleep(Duration.ofSeconds(10));
        return receiver;
    }

    /** Blocks all packets between the coordinators and {@code workers}, until the returned action is run. */
    Runnable isolateFromCoordinators(List<SimulatedNode> workers) {
        return cluster.getNetwork().addPartition((source, target) -> {
            List<SimulatedNode> ends = List.of(cluster.getNode(source), cluster.getNode(target));
            return ends.stream().anyMatch(workers::contains) && !ends.stream().allMatch(SimulatedNode::isWorker);
        });
    }

    /** Returns the memory of the resident index files of all nodes. */
    long sumResidentBytes() {
        return sumReservedBytes("shard_cache");
    }

    long sumReservedBytes(String poolName) {
        return startedNodes.stream()
                .flatMap(node -> node.getMemoryBudget().listUsage().stream())
                .filter(usage -> usage.poolName().equals(poolName))
                .mapToLong(MemoryBudget.Usage::reservedBytes)
                .sum();
    }

    /** Returns how often {@code event} has occurred on all nodes together. */
    long sumWorkCounts(WorkCounters.Event event) {
        return startedNodes.stream()
                .mapToLong(node -> node.getWorkCounters().getCount(event))
                .sum();
    }

    private ClusterApi startNode(
            NodeDescriptor descriptor, ClusterSettings settings, NodeRuntime runtime, @Nullable ReplicatedLog log) {
        ClusterNode node = new ClusterNode(descriptor, settings, runtime, log);
        startedNodes.add(node);
        node.start();
        return node.getApi();
    }

    private static ClusterShape createShape(int workerCount) {
        ClusterSettings settings = new ClusterSettings(
                List.of("coordinator-0", "coordinator-1", "coordinator-2"),
                workerCount,
                1L << 30,
                64 << 10,
                8 << 10,
                2 << 10,
                8,
                Duration.ofMinutes(5),
                Duration.ofHours(6));
        return new ClusterShape(3, workerCount, 3, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), settings);
    }
}

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.AdoptionRequest;
import org.gngtree.api.BuildStatus;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.simulation.check.BuildHistory;
import org.gngtree.simulation.check.DatasetHistory;
import org.gngtree.simulation.check.FileMonitor;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.EventLoop;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.workload.BuildClient;
import org.gngtree.simulation.workload.DatasetClient;
import org.gngtree.simulation.workload.Importer;
import org.gngtree.simulation.workload.QueryClient;

/** Three coordinators, five workers and one dataset, for scenarios that do not depend on which faults a seed draws. */
final class ScriptedCluster {
    static final long SEED = Long.getLong("gngtree.scripted.seed", 1);

    final SimulatedCluster cluster;
    final Client client;
    final Convergence convergence;
    final DatasetHistory dataset;
    final BuildHistory buildHistory;
    final BuildClient builds;
    final Importer importer;
    final QueryClient queries;

    private final EventLoop loop;

    ScriptedCluster() {
        this(NodeFactory.PRODUCTION);
    }

    ScriptedCluster(NodeFactory nodeFactory) {
        this(nodeFactory, createShape(5, 1));
    }

    ScriptedCluster(int workerCount, int zoneCount) {
        this(NodeFactory.PRODUCTION, createShape(workerCount, zoneCount));
    }

    ScriptedCluster(NodeFactory nodeFactory, ClusterShape shape) {
        this(nodeFactory, shape, 2);
    }

    ScriptedCluster(NodeFactory nodeFactory, ClusterShape shape, int dimension) {
        this(createLoop(SEED), nodeFactory, shape, dimension);
    }

    ScriptedCluster(EventLoop loop, NodeFactory nodeFactory, ClusterShape shape, int dimension) {
        this.loop = loop;
        cluster = new SimulatedCluster(loop, shape, nodeFactory);
        FileMonitor fileMonitor = new FileMonitor(cluster);
        cluster.addListener(fileMonitor);
        client = new Client(cluster);
        convergence = new Convergence(cluster, fileMonitor);
        dataset = new DatasetHistory(
                loop.getTrace(), "dataset", dimension, shape.settings().trainingVariant());
        buildHistory = new BuildHistory(loop.getTrace());
        builds = new BuildClient(cluster, buildHistory);
        importer = new Importer(cluster, dataset);
        queries = new QueryClient(cluster, dataset);
    }

    static ClusterShape createShape(int workerCount, int zoneCount) {
        ClusterSettings settings = ClusterSettings.createDefault(
                        List.of("coordinator-0", "coordinator-1", "coordinator-2"), workerCount, 1L << 30)
                .withMaintenance(Duration.ofSeconds(60), Duration.ofSeconds(60));
        return new ClusterShape(
                3, workerCount, zoneCount, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), settings);
    }

    /** Returns the default shape with other size limits. The heap is that which production would have for {@code maxSubtreeBytes}. */
    static ClusterShape createShape(int workerCount, int zoneCount, int maxChunkBytes, long maxSubtreeBytes) {
        ClusterShape shape = createShape(workerCount, zoneCount);
        ClusterSettings defaults = shape.settings();
        ClusterSettings settings = new ClusterSettings(
                defaults.coordinatorAddresses(),
                workerCount,
                (long) (maxSubtreeBytes / MemoryPool.SUBTREE_FRACTION),
                maxChunkBytes,
                maxSubtreeBytes,
                defaults.transferBytes(),
                defaults.reduceFanOut(),
                defaults.repairDelay(),
                defaults.scrubInterval());
        return new ClusterShape(
                shape.coordinatorCount(), workerCount, zoneCount, shape.latencyNanos(), shape.hardware(), settings);
    }

    /** Lifts the revocation of a removed node, and starts it. */
    void readmitNode(SimulatedNode node) {
        client.runWithRetries("add", api -> api.addNode(node.getName(), node.getName()));
        cluster.startNode(node);
    }

    Blob findFirstChunk() {
        Catalog catalog = cluster.getCommittedCatalog();
        return catalog.requireBlob(
                catalog.requireDataset(dataset.getName()).input().findChunk(0).blobName());
    }

    List<SimulatedNode> listHolders(Blob blob) {
        return blob.replicas().stream().map(cluster::getNode).toList();
    }

    /** Moves the running nodes to the cluster of the latest forced recovery, as {@code gngtree adopt} does. */
    void adoptCluster() {
        cluster.listNodes(node -> node.getMachine().getProcess().isAlive()).stream()
                .map(node -> client.startTask(() -> adoptCluster(node)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    void adoptCluster(SimulatedNode node) {
        while (node.findApi() == null) {
            client.sleep(Duration.ofMillis(100));
        }
        client.callNode(node, api -> {
            api.adoptCluster(new AdoptionRequest(
                    cluster.getLogGroup().getClusterId(), api.getNodeCluster().configuredId()));
            return true;
        });
    }

    /** Runs {@code scenario} once all nodes are ready, and then checks every digest, answer and label of its history. */
    void runScenario(Runnable scenario) {
        runUnchecked(() -> {
            scenario.run();
            List<BuildStatus> statuses = builds.listBuilds();
            buildHistory.checkOutcome(statuses);
            dataset.checkOutcome(new DatasetClient(cluster, dataset).getStatus(), statuses);
        });
    }

    static EventLoop createLoop(long seed) {
        return new EventLoop(seed, Boolean.getBoolean("gngtree.scripted.log") ? System.out::println : null);
    }

    /** Runs {@code scenario} once all nodes are ready, without the final checks of the dataset's history. */
    void runUnchecked(Runnable scenario) {
        CompletableFuture<Void> completion = client.startTask(() -> {
            convergence.awaitNodes();
            scenario.run();
        });
        loop.runUntil(completion::isDone);
        assertThat(loop.getTrace().getViolation()).isNull();
    }
}

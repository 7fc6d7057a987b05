package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.config.ClusterSettings;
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
import org.gngtree.simulation.workload.Importer;
import org.gngtree.simulation.workload.QueryClient;
import org.junit.jupiter.api.Test;

/** A scripted scenario that does not depend on which faults a seed draws. */
class ShardRepairTest {
    /** The worker has the shard open while it is truncated and rebuilt, and must switch to the new file. */
    @Test
    void firstQueryAfterARepairSucceeds() {
        EventLoop loop = new EventLoop(1, null);
        ClusterSettings settings = ClusterSettings.createDefault(List.of("coordinator-0"), 1, 1L << 30)
                .withMaintenance(Duration.ofSeconds(10), Duration.ofSeconds(10));
        ClusterShape shape =
                new ClusterShape(1, 1, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), settings);
        SimulatedCluster cluster = new SimulatedCluster(loop, shape, NodeFactory.PRODUCTION);
        FileMonitor fileMonitor = new FileMonitor(cluster);
        cluster.addListener(fileMonitor);
        Convergence convergence = new Convergence(cluster, fileMonitor);
        DatasetHistory dataset = new DatasetHistory(loop.getTrace(), "dataset", 2);
        BuildClient builds = new BuildClient(cluster, new BuildHistory(loop.getTrace()));
        QueryClient queries = new QueryClient(cluster, dataset);
        SimulatedNode worker = cluster.getNode("worker-0");

        CompletableFuture<Void> scenario = new Client(cluster).startTask(() -> {
            convergence.awaitNodes();
            new Importer(cluster, dataset).appendRows(1000);
            long buildId = builds.awaitBuild(builds.submitBuild(dataset)).id();
            convergence.awaitStorage();
            worker.getMachine()
                    .getDisk()
                    .getFiles()
                    .get(cluster.getCommittedCatalog().getBuildKey(buildId).getIndexName(0))
                    .truncateContents(1);
            convergence.awaitStorage();
            assertThat(queries.sendQuery(worker, queries.createFullRadiusQuery(), false, 1))
                    .isEmpty();
        });
        loop.runUntil(scenario::isDone);

        assertThat(loop.getTrace().getViolation()).isNull();
    }
}

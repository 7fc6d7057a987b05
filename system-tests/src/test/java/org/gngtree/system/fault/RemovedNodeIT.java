package org.gngtree.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.system.harness.Cli;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.harness.TestDirectories;
import org.gngtree.system.harness.Waiting;
import org.junit.jupiter.api.Test;

/** Removes and readmits a worker in a cluster with TLS. */
@FaultTest
class RemovedNodeIT {
    @Test
    @FullSuiteOnly
    void refusesTheKeyAcrossRestartsUntilTheNodeIsAdded() throws Exception {
        Path directory = TestDirectories.createRunDirectory("removed_node");
        try (ProcessCluster cluster = new ProcessCluster(directory, 0)) {
            List<NodeProcess> coordinators = cluster.getCoordinators();
            NodeProcess worker = cluster.getWorkers().getFirst();
            Path log = directory.resolve(worker.getName(), "node.log");
            worker.startProcess();
            cluster.startNodes(coordinators);
            cluster.startNodes(List.of(worker));
            worker.killProcess();
            cluster.removeNode(worker);

            worker.startProcess();
            Waiting.waitUntil(worker + " to exit", worker::hasExitedByItself);
            assertThat(Files.readAllLines(log).getLast()).contains("gngtree node add " + worker);

            // A single coordinator gets no catalog, so only its own disk can tell it of the removal.
            NodeProcess.killProcesses(cluster.getNodes());
            Files.delete(log);
            coordinators.getFirst().startProcess();
            worker.startProcess();
            Waiting.waitUntil(
                    "the refusal of the key",
                    () -> Files.readString(log).contains("refused the connection: " + worker + " has been removed"));
            worker.killProcess();

            cluster.startNodes(coordinators);
            Cli.DEFAULT
                    .withVariable("GNGTREE_TOKEN", cluster.getAccess().token())
                    .runCommand(
                            "node",
                            "add",
                            worker,
                            "--endpoint",
                            coordinators.getFirst().getEndpoint(),
                            "--ca-certificate",
                            directory.resolve("configuration", "ca.pem"));
            cluster.startNodes(List.of(worker));
        }
    }
}

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Adds three workers to six that hold many small chunks. The file monitor checks that no move drops a replica early. */
class InputBalanceTest {
    private static final int WORKER_COUNT = 6;
    private static final int ZONE_COUNT = 3;
    private static final int CHUNK_BYTES = 128;
    private static final int ROW_COUNT = 2000;

    private final ScriptedCluster scripted = new ScriptedCluster(NodeFactory.PRODUCTION, createShape());
    private final SimulatedCluster cluster = scripted.cluster;
    private final List<MemberCommands.ChangeReplicas.Change> changes = new ArrayList<>();

    /** Each command that starts moves triggers the next one. */
    private final List<Consumer<MemberCommands.ChangeReplicas.Change>> faults = new ArrayList<>();

    @Test
    void addedWorkersReceiveTheirShareInFewCopysets() {
        scripted.runScenario(() -> {
            storeRows();
            scripted.client.sleep(Duration.ofSeconds(40));
            assertThat(changes).isEmpty();
            long copysetCount = countCopysets();

            addWorkers();
            awaitBalance();
            assertThat(countCopysets()).isLessThanOrEqualTo(copysetCount + 3 * ZONE_COUNT);

            changes.clear();
            scripted.client.sleep(Duration.ofSeconds(40));
            assertThat(changes).isEmpty();
        });
    }

    @Test
    void movesEndAfterATargetASourceAndAllCoordinatorsLosePower() {
        scripted.runScenario(() -> {
            storeRows();
            faults.add(move -> restartNode(cluster.getNode(findTarget(move))));
            faults.add(move -> restartNode(cluster.getNode(move.replicas().getLast())));
            faults.add(_ -> cluster.listNodes(node -> !node.isWorker()).forEach(this::restartNode));
            addWorkers();
            awaitBalance();
            assertThat(faults).isEmpty();
        });
    }

    @Test
    void sourceKeepsItsReplicaIfTheTargetNeverReturns() {
        scripted.runScenario(() -> {
            storeRows();
            faults.add(move -> cluster.getNode(findTarget(move)).getMachine().cutPower());
            addWorkers();
            scripted.convergence.waitUntilResolved("move-abandoned", () -> {
                if (changes.isEmpty()) {
                    return "no move has started";
                }
                Blob blob = cluster.getCommittedCatalog()
                        .requireBlob(changes.getFirst().blobName());
                return blob.replicas().contains(findTarget(changes.getFirst())) ? blob.toString() : null;
            });
            Blob blob =
                    cluster.getCommittedCatalog().requireBlob(changes.getFirst().blobName());
            assertThat(blob.replicas())
                    .filteredOn(worker -> cluster.hasIntactFile(worker, blob.name()))
                    .hasSize(3);
        });
    }

    private void restartNode(SimulatedNode node) {
        node.getMachine().cutPower();
        var _ = scripted.client.startTask(() -> {
            scripted.client.sleep(Duration.ofSeconds(20));
            cluster.startNode(node);
        });
    }

    private static String findTarget(MemberCommands.ChangeReplicas.Change move) {
        return move.replicas().stream()
                .filter(worker -> !move.expectedReplicas().contains(worker))
                .findFirst()
                .orElseThrow();
    }

    @BeforeEach
    void observeChanges() {
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (committed && command instanceof MemberCommands.ChangeReplicas(var committedChanges)) {
                    changes.addAll(committedChanges);
                    var first = committedChanges.getFirst();
                    if (!faults.isEmpty()
                            && first.replicas().size()
                                    > first.expectedReplicas().size()) {
                        faults.removeFirst().accept(first);
                    }
                }
            }
        });
    }

    private void storeRows() {
        scripted.importer.uploadFiles(ROW_COUNT, /* labelled= */ true);
        scripted.convergence.awaitStorage();
    }

    private void addWorkers() {
        IntStream.range(0, ZONE_COUNT).forEach(zone -> cluster.addWorker("zone-" + zone));
    }

    /** Also requires the spread over zones, the deletion of the moved files, and a build from the moved ones. */
    private void awaitBalance() {
        scripted.convergence.waitUntilResolved("input-balanced", () -> {
            List<Long> sizes = cluster.listNodes(SimulatedNode::isWorker).stream()
                    .map(worker -> listInput().stream()
                            .filter(blob -> blob.replicas().contains(worker.getName()))
                            .mapToLong(Blob::size)
                            .sum())
                    .toList();
            double meanBytes = 3.0 * listInput().stream().mapToLong(Blob::size).sum() / sizes.size();
            return sizes.stream().allMatch(size -> Math.abs(size - meanBytes) <= 0.1 * meanBytes + 1)
                    ? null
                    : sizes.toString();
        });
        scripted.convergence.awaitStorage();
        scripted.builds.awaitBuild(scripted.builds.submitBuild(scripted.dataset));
        assertThat(cluster.getCommittedCatalog()
                        .requireDataset(scripted.dataset.getName())
                        .versions())
                .hasSize(1);
    }

    private List<Blob> listInput() {
        return cluster.getCommittedCatalog().blobs().values().stream()
                .filter(blob -> BlobKind.CHUNK.matchesName(blob.name()) || BlobKind.LABELS.matchesName(blob.name()))
                .toList();
    }

    private long countCopysets() {
        return listInput().stream()
                .map(blob -> Set.copyOf(blob.replicas()))
                .distinct()
                .count();
    }

    private static ClusterShape createShape() {
        ClusterSettings settings = new ClusterSettings(
                List.of("coordinator-0", "coordinator-1", "coordinator-2"),
                WORKER_COUNT,
                1L << 30,
                CHUNK_BYTES,
                1 << 20,
                1 << 18,
                8,
                Duration.ofSeconds(60),
                Duration.ofHours(1));
        return new ClusterShape(
                3, WORKER_COUNT, ZONE_COUNT, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), settings);
    }
}

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** First builds whose runs have as few rows per shard as those of ten billion rows. The scenario compares the digest with a local build's. */
class MergedRunsTest {
    private static final int ROW_COUNT = 18_000;

    private final ScriptedCluster scripted = new ScriptedCluster(NodeFactory.PRODUCTION, createShape());
    private final SimulatedCluster cluster = scripted.cluster;

    private boolean hasStartedPulls;

    @BeforeEach
    void observePulls() {
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                hasStartedPulls |= method.equals("build.pull-shard");
            }
        });
    }

    @ParameterizedTest
    @EnumSource
    void workerServesItsRowsFromOneScratchFile(Fault fault) {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(ROW_COUNT, /* labelled= */ true);
            SimulatedNode worker = cluster.getNode("worker-0");
            cluster.getNetwork().delayCalls(_ -> true, "build.shard", Duration.ofSeconds(2));
            scripted.client.startTask(
                    () -> scripted.builds.submitBuild(scripted.dataset, new BuildRequest(1L, 200, 32, null)));
            pollUntil(() -> listScratchFiles(worker).size() >= 4);
            long buildId = cluster.getCommittedCatalog()
                    .findActiveBuild()
                    .orElseThrow()
                    .id();
            if (fault == Fault.DAMAGED_RUN) {
                damageFile(listScratchFiles(worker).getFirst());
            } else {
                pollUntil(() -> listScratchFiles(worker).size() == 1);
            }
            if (fault == Fault.DAMAGED_RESULT) {
                damageFile(listScratchFiles(worker).getFirst());
            } else if (fault == Fault.KILL) {
                worker.getMachine().killProcess();
                cluster.startNode(worker);
            }

            assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
            scripted.convergence.awaitStorage();
        });
    }

    /** Fails once a shard has started, whose files are temporary too. */
    private void pollUntil(BooleanSupplier condition) {
        scripted.convergence.runWithDeadline("scratch-files", () -> {
            while (!condition.getAsBoolean()) {
                assertThat(hasStartedPulls).isFalse();
                scripted.client.sleep(Duration.ofMillis(1));
            }
        });
    }

    private static void damageFile(SimulatedFile file) {
        file.invertByte(file.getSize() - 1);
    }

    private List<SimulatedFile> listScratchFiles(SimulatedNode worker) {
        return worker.getMachine().getDisk().getFiles().entrySet().stream()
                .filter(file ->
                        file.getKey().startsWith("tmp-") && file.getValue().getSize() > 0)
                .map(Map.Entry::getValue)
                .toList();
    }

    private static ClusterShape createShape() {
        ClusterSettings settings = new ClusterSettings(
                List.of("coordinator-0"),
                9,
                1L << 30,
                64 << 10,
                16 << 10,
                1 << 20,
                8,
                Duration.ofMinutes(5),
                Duration.ofHours(6));
        return new ClusterShape(1, 9, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), settings);
    }

    enum Fault {
        NONE,
        DAMAGED_RUN,
        DAMAGED_RESULT,
        KILL
    }
}

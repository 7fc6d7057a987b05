package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.api.ErasureStatus.OmittedDirectory;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restarts a worker with other data directories. Only their ids are simulated; {@code ErasureLimitsIT} searches real ones. */
class OmittedDirectoryTest {
    private static final String WORKER = "worker-0";
    private static final Duration COLLECTION_TIME = Duration.ofMinutes(3);
    private static final Duration REGISTRATION_DELAY = Duration.ofSeconds(8);

    private final Map<String, List<String>> directoryIds = new HashMap<>(Map.of(WORKER, List.of("a", "b")));
    private FeatureLevels featureLevels = FeatureLevels.SUPPORTED;
    private final DeletionScenario scenario =
            new DeletionScenario(new ScriptedCluster((descriptor, settings, runtime, log) -> {
                SortedMap<String, String> directories = new TreeMap<>();
                directoryIds.getOrDefault(descriptor.name(), List.of()).forEach(id -> directories.put(id, "/" + id));
                ClusterNode node = new ClusterNode(
                        descriptor,
                        settings,
                        new NodeRuntime(
                                runtime.scheduler(),
                                runtime.transport(),
                                runtime.disk(),
                                runtime.importSources(),
                                runtime.identity(),
                                directories),
                        log,
                        featureLevels);
                node.start();
                return node.getApi();
            }));

    @Test
    void erasureWaitsUntilTheDirectoryReturns() {
        scenario.scripted.runUnchecked(() -> {
            deleteRowsWithoutDirectory();

            restartWorker("c", "b", "a");

            scenario.awaitErasure();
        });
    }

    @Test
    void erasureWaitsUntilEachOmittedDirectoryIsRemoved() {
        scenario.scripted.runUnchecked(() -> {
            deleteRowsWithoutDirectory();
            assertThatThrownBy(() -> removeDirectory("unknown", "first"))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
            removeDirectory("a", "second");
            scenario.client.sleep(Duration.ofSeconds(10));

            restartWorker("c");
            removeDirectory("b", "third");
            removeDirectory("b", "third");
            assertBlockingDirectory("a");

            removeDirectory("a", "fourth");
            scenario.awaitErasure();
        });
    }

    @Test
    void erasureWaitsForADirectoryThatGetsRowsRightAfterTheStart() {
        scenario.scripted.runUnchecked(() -> {
            Runnable endDelay = delayRegistrations();
            restartWorker("a", "b", "c");
            storeRowsAndOmitDirectory(endDelay, "c");
        });
    }

    /** The first registration of a new cluster precedes its feature level, and thus has no directories. */
    @Test
    void erasureWaitsForADirectoryThatGetsRowsRightAfterTheFirstRegistration() {
        directoryIds.put(WORKER, List.of("a", "b", "c"));
        Runnable endDelay = delayRegistrations();
        scenario.scripted.runUnchecked(() -> storeRowsAndOmitDirectory(endDelay, "c"));
    }

    @Test
    @ExpectedToFail("K607: at feature level 1, an erasure is confirmed although a data directory is omitted")
    void erasureWaitsAtFeatureLevel1() {
        featureLevels = FeatureLevels.INITIAL;
        erasureWaitsUntilTheDirectoryReturns();
    }

    private void deleteRowsWithoutDirectory() {
        scenario.importFile("base.csv", 1, row -> "p" + row / 50);
        restartWorker("a", "c");
        scenario.deletePersons("p0");
        assertBlockingDirectory("b");
    }

    private Runnable delayRegistrations() {
        return scenario.cluster.getNetwork().delayCalls(_ -> true, "leader.register", REGISTRATION_DELAY);
    }

    private void storeRowsAndOmitDirectory(Runnable endDelay, String id) {
        scenario.importFile("base.csv", 5, row -> row % 20 == 0 ? "p0" : "p1");
        assertThat(scenario.cluster.getCommittedCatalog().blobs().values())
                .anyMatch(blob -> blob.replicas().contains(WORKER));
        endDelay.run();
        restartWorker("a", "b");
        scenario.deletePersons("p0");
        assertBlockingDirectory(id);
    }

    private void assertBlockingDirectory(String id) {
        scenario.client.sleep(COLLECTION_TIME);
        assertThat(scenario.findDeletedRows()).isEmpty();
        assertThat(scenario.getErasureStatus().pendingRowCount()).isEqualTo(50);
        assertThat(scenario.getErasureStatus().omittedDirectories())
                .containsExactly(new OmittedDirectory(WORKER, id, "/" + id));
    }

    private void restartWorker(String... ids) {
        SimulatedNode worker = scenario.cluster.getNode(WORKER);
        worker.getMachine().killProcess();
        directoryIds.put(WORKER, List.of(ids));
        scenario.cluster.startNode(worker);
        scenario.scripted.convergence.awaitNodes();
    }

    private void removeDirectory(String id, String key) {
        scenario.client.callNode(scenario.cluster.getNode("worker-1"), api -> {
            api.removeDirectory(WORKER, id, key);
            return true;
        });
    }
}

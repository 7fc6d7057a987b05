package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.junit.jupiter.api.Test;

/** Boxes while cell files are lost and written again. The scenario compares every answer with a scan of the imported rows. */
class CellFileRefillTest {
    /** The codes of fewer axes are never rotated. */
    private static final int DIMENSION = 32;

    private final RowFileScenario scenario = new RowFileScenario(DIMENSION);
    private final ScriptedCluster scripted = scenario.scripted;

    /** No query precedes the deletion, because an open file would stay readable. */
    @Test
    void deletedFilesAreBypassedAndRefilled() {
        checkRefill(() -> listLiveFiles(BlobKind.CELLS).keySet().forEach(scenario::destroyFile));
    }

    /** The files are open when their last column is damaged, so the error occurs in the middle of a search. */
    @Test
    void damagedFilesAreBypassedAndRefilled() {
        checkRefill(() -> {
            requireBoxAnswers();
            listLiveFiles(BlobKind.CELLS).values().forEach(file -> file.invertByte(file.getSize() - 1));
        });
    }

    @Test
    void filesWithADiskErrorUnderTheirMappingAreBypassedAndReplaced() {
        List<SimulatedFile> failedFiles = new ArrayList<>();

        checkRefill(() -> {
            requireBoxAnswers();
            failedFiles.addAll(listLiveFiles(BlobKind.CELLS).values());
            failedFiles.forEach(SimulatedFile::failMappedReads);
        });

        assertThat(listLiveFiles(BlobKind.CELLS).values()).doesNotContainAnyElementsOf(failedFiles);
    }

    @Test
    void fileThatFailsRepeatedlyIsRefilledWithBackoff() {
        scripted.runScenario(() -> {
            buildVersion();
            String name = BlobNames.getSiblingName(scenario.getIndexBlob(0).name(), BlobKind.CELLS);
            Set<SimulatedFile> failedFiles = new HashSet<>();
            long endNanos = scripted.cluster.getLoop().getNowNanos()
                    + Duration.ofSeconds(25).toNanos();

            while (scripted.cluster.getLoop().getNowNanos() < endNanos) {
                SimulatedFile file =
                        Objects.requireNonNull(listLiveFiles(BlobKind.CELLS).get(name));
                file.failMappedReads();
                failedFiles.add(file);
                requireBoxAnswers();
                scripted.client.sleep(Duration.ofSeconds(1));
            }

            assertThat(failedFiles).hasSizeBetween(3, 5);
        });
    }

    /** The builder's peers suspect it after their failed calls, but it returns before its heartbeat times out. */
    @Test
    void briefOutageOfTheBuilderStartsNoDecoding() {
        scripted.runScenario(() -> {
            buildVersion();
            List<SimulatedNode> holders = scripted.listHolders(scenario.getIndexBlob(0));

            holders.getFirst().getMachine().killProcess();
            scenario.requireAnswer(holders.get(1), scripted.queries.createFullQuery());
            scripted.cluster.startNode(holders.getFirst());
            scripted.client.sleep(Duration.ofSeconds(10));

            assertThat(holders.get(1).getMachine().getDisk().getFiles())
                    .doesNotContainKey(
                            BlobNames.getSiblingName(scenario.getIndexBlob(0).name(), BlobKind.CELLS));
        });
    }

    @Test
    void anotherReplicaDecodesItsIndexIfTheBuilderIsDead() {
        scripted.runScenario(() -> {
            buildVersion();
            String indexName = scenario.getIndexBlob(0).name();
            String name = BlobNames.getSiblingName(indexName, BlobKind.CELLS);
            int exactSize = Objects.requireNonNull(listLiveFiles(BlobKind.CELLS).get(name))
                    .getSize();
            scripted.listHolders(scenario.getIndexBlob(0))
                    .getFirst()
                    .getMachine()
                    .killProcess();
            assertThat(listLiveFiles(BlobKind.CELLS)).doesNotContainKey(name);
            requireBoxAnswers();

            scripted.client.sleep(RowFileScenario.REFILL_TIMEOUT);

            assertThat(listLiveFiles(BlobKind.ROWS))
                    .doesNotContainKey(BlobNames.getSiblingName(indexName, BlobKind.ROWS));
            assertThat(listLiveFiles(BlobKind.CELLS))
                    .as("a decoded file has a column of errors")
                    .hasEntrySatisfying(name, file -> assertThat(file.getSize()).isGreaterThan(exactSize));
            assertThat(scenario.takeCallCount("rows.read")).isZero();
            requireBoxAnswers();
        });
    }

    private void checkRefill(Runnable fault) {
        scripted.runScenario(() -> {
            buildVersion();
            Map<String, byte[]> expectedContents = readCellFiles();
            fault.run();
            requireBoxAnswers();

            scripted.client.sleep(RowFileScenario.REFILL_TIMEOUT);

            assertThat(readCellFiles()).containsExactlyInAnyOrderEntriesOf(expectedContents);
            requireBoxAnswers();
            assertThat(scenario.takeCallCount("rows.read")).isZero();
            assertThat(scenario.takeCallCount("rows.measure")).isZero();
        });
    }

    private void buildVersion() {
        scripted.importer.uploadCorrelatedRows(RowFileScenario.ROW_COUNT);
        scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
        assertThat(listLiveFiles(BlobKind.CELLS)).hasSize(scenario.getVersion().shardCount());
    }

    /** Sends thin slices along the last axis, so that every shard reads the last column of its cell file. */
    private void requireBoxAnswers() {
        for (int slice = -5; slice < 15; slice++) {
            float[] lower = new float[DIMENSION];
            float[] upper = new float[DIMENSION];
            Arrays.fill(lower, -Float.MAX_VALUE);
            Arrays.fill(upper, Float.MAX_VALUE);
            lower[DIMENSION - 1] = slice / 10f;
            upper[DIMENSION - 1] = (slice + 1) / 10f;
            scenario.requireAnswer(scripted.cluster.getNode("coordinator-0"), QueryRequest.createBox(lower, upper));
        }
    }

    private Map<String, byte[]> readCellFiles() {
        Map<String, byte[]> contents = new TreeMap<>();
        listLiveFiles(BlobKind.CELLS).forEach((name, file) -> contents.put(name, file.getContents()));
        return contents;
    }

    private Map<String, SimulatedFile> listLiveFiles(BlobKind kind) {
        Map<String, SimulatedFile> files = new TreeMap<>();
        scripted.cluster
                .listNodes(node -> node.findApi() != null)
                .forEach(node -> files.putAll(node.getMachine().getDisk().getFiles()));
        files.keySet().removeIf(name -> !kind.matchesName(name));
        return files;
    }
}

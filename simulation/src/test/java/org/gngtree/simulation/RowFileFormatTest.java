package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.time.Duration;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.FileHeader;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.gngtree.simulation.workload.DatasetClient;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores chunks through the ids in row files, and refills the row files of earlier releases, which have none. */
class RowFileFormatTest {
    /** Exceeds the deletion delay, and ends before the first scrub. */
    private static final Duration COLLECTION_DURATION = Duration.ofMinutes(3);

    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    @Test
    void rowFileOfAnEarlierReleaseIsRefilledWithItsOriginalBytes() {
        scenario.runChecks(ExecutionPlan.RowFiles.NONE, () -> {
            scenario.buildVersionWithoutRowFileIds();
            String name = scenario.listRowFiles().firstKey();
            byte[] expectedContents = scenario.listRowFiles().get(name).getContents();

            scenario.destroyFile(name);
            restartWorkers();

            scripted.convergence.waitUntilResolved(
                    "row-file-is-refilled", () -> scenario.listRowFiles().containsKey(name) ? null : "it is missing");
            assertThat(scenario.listRowFiles().get(name).getContents()).isEqualTo(expectedContents);
        });
    }

    @Test
    void lostIndexFileOfAnEarlierReleaseIsRebuiltWithItsOriginalBytes() {
        scenario.runChecks(ExecutionPlan.RowFiles.NONE, () -> {
            scenario.buildVersionWithoutRowFileIds();
            Blob index = scenario.getIndexBlob(0);
            scenario.destroyFile(index.name());
            restartWorkers();
            scripted.convergence.awaitStorage();
            byte[] contents = scripted.listHolders(scenario.getIndexBlob(0))
                    .getFirst()
                    .getMachine()
                    .getDisk()
                    .getFiles()
                    .get(index.name())
                    .getContents();
            assertThat(index.matchesContents(contents)).isTrue();
            assertThatCode(() -> new FileHeader("index", 1, index.name()).checkFile(new ArrayByteSource(contents)))
                    .doesNotThrowAnyException();
        });
    }

    @Test
    @ExpectedToFail("K3: a row file of format 1 has no ids")
    void chunkIsRestoredFromARowFileOfAnEarlierReleaseWithoutAnIndexFile() {
        scenario.runChecks(ExecutionPlan.RowFiles.NONE, () -> {
            scenario.buildVersionWithoutRowFileIds();
            requireRestorationWithoutIndexFiles();
        });
    }

    /** The catalog lists neither the index files nor the manifest of a retired version. */
    @Test
    void retiredVersionReturnsItsRowsWithoutIndexFiles() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            scenario.buildVersion(ExecutionPlan.RowFiles.NONE);
            new DatasetClient(cluster, scripted.dataset).setRetention(1);
            requireRestorationWithoutIndexFiles();
        });
    }

    @Test
    void rowFileWithCorruptIdsIsKeptUntilItsIndexFileReturns() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            // Row 0 belongs to the chunk that is destroyed.
            Blob index = IntStream.range(0, scenario.getVersion().shardCount())
                    .filter(shard -> Arrays.stream(scenario.readShardIds(shard)).anyMatch(id -> id == 0))
                    .mapToObj(scenario::getIndexBlob)
                    .findFirst()
                    .orElseThrow();
            SimulatedNode builder = scripted.listHolders(index).getFirst();
            String indexName = index.name();
            SimulatedFile indexFile = builder.getMachine().getDisk().copyFiles().get(indexName);
            String rowsName = BlobNames.getSiblingName(indexName, BlobKind.ROWS);
            SimulatedFile rowFile = scenario.listRowFiles().get(rowsName);
            // The last frame has 12 bytes, and the checksum of the last block of ids precedes it.
            rowFile.invertByte(rowFile.getSize() - 13);
            scenario.buildVersion(ExecutionPlan.RowFiles.NONE);
            new DatasetClient(cluster, scripted.dataset).setRetention(1);
            scenario.destroyFile(indexName);
            scenario.destroyFile(scripted.findFirstChunk().name());
            restartWorkers();
            scripted.convergence.waitUntilResolved(
                    "row-files-are-deleted", () -> scenario.listRowFiles().size() > 1 ? "several remain" : null);
            scripted.client.sleep(COLLECTION_DURATION);
            assertThat(scenario.listRowFiles()).containsOnlyKeys(rowsName);
            assertThat(scripted.client
                            .callWithRetries("get cluster status", ClusterApi::getClusterStatus)
                            .unavailableBlobCount())
                    .isEqualTo(1);

            builder.getMachine().cutPower();
            SortedMap<String, SimulatedFile> files =
                    builder.getMachine().getDisk().copyFiles();
            files.put(indexName, indexFile);
            builder.getMachine().getDisk().replaceFiles(files);
            cluster.startNode(builder);

            scripted.convergence.awaitStorage();
        });
    }

    private void requireRestorationWithoutIndexFiles() {
        scenario.listRowFiles()
                .keySet()
                .forEach(name -> scenario.destroyFile(BlobNames.getSiblingName(name, BlobKind.INDEX)));
        scenario.destroyFile(scripted.findFirstChunk().name());
        restartWorkers();
        scripted.convergence.awaitStorage();
    }

    private void restartWorkers() {
        for (SimulatedNode worker : cluster.listNodes(SimulatedNode::isWorker)) {
            worker.getMachine().cutPower();
            cluster.startNode(worker);
        }
    }
}

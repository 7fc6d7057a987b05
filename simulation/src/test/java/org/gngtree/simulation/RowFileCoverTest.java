package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.workload.DatasetClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The deletion of a retired version's row files, which reads no input while the latest version's row files have all rows. */
class RowFileCoverTest {
    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    @Test
    void successiveVersionsAreDeletedWithoutReadingTheInput() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            for (int night = 0; night < 3; night++) {
                scripted.importer.uploadDistinctRows(15);
                retireVersion();
                scenario.takeCallCount("blob.fetch");

                awaitDeletion();

                assertThat(scenario.getCallCount("blob.fetch")).isZero();
                assertThat(scenario.listRowFiles())
                        .hasSize(scenario.getVersion().shardCount());
            }
        });
    }

    @Test
    void newerRowFilesRestoreAChunkWhoseDamageWasUnknown() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            retireVersion();
            destroyFirstChunk();

            awaitDeletion();

            assertInputIsRestored();
        });
    }

    /** No holder knows of the damage, and the refill of a row file needs the lost chunk. */
    @ParameterizedTest(name = "truncated instead of deleted: {0}")
    @ValueSource(booleans = {false, true})
    void retiredRowFilesAreKeptIfNewerOnesAreLost(boolean isTruncated) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            retireVersion();
            scripted.client.sleep(Duration.ofSeconds(50));
            destroyFirstChunk();
            scenario.listRowFiles().forEach((name, file) -> {
                if (isLatest(name) && isTruncated) {
                    file.truncateContents(1);
                } else if (isLatest(name)) {
                    scenario.destroyFile(name);
                }
            });

            awaitDeletion();

            assertInputIsRestored();
        });
    }

    private void retireVersion() {
        new DatasetClient(cluster, scripted.dataset).setRetention(1);
        scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
    }

    /** The files keep their size, so only a checksum reveals the damage. */
    private void destroyFirstChunk() {
        Blob chunk = scripted.findFirstChunk();
        for (SimulatedNode holder : scripted.listHolders(chunk)) {
            IntStream.range(0, (int) chunk.size())
                    .forEach(holder.getMachine().getDisk().getFiles().get(chunk.name())::invertByte);
        }
    }

    private boolean isLatest(String name) {
        return BlobNames.getOwnerId(name) == scenario.getVersion().buildId();
    }

    private void awaitDeletion() {
        scripted.convergence.runWithDeadline("retired-row-files-are-deleted", () -> {
            while (!scenario.listRowFiles().keySet().stream().allMatch(this::isLatest)) {
                scripted.client.sleep(Duration.ofSeconds(1));
            }
        });
    }

    /** The verification reads the chunks, which a build from row files does not. */
    private void assertInputIsRestored() {
        scripted.client.callWithRetries("verify", api -> api.verifyVersion(scripted.dataset.getName(), null));
        scripted.convergence.runWithDeadline("chunk-is-restored", () -> {
            Blob chunk = scripted.findFirstChunk();
            while (cluster.listNodes(node -> node.getMachine().getDisk().hasIntactFile(chunk.name()))
                    .isEmpty()) {
                scripted.client.sleep(Duration.ofSeconds(1));
            }
        });
        scripted.convergence.awaitStorage();
        scenario.requireAnswers();
    }
}

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.PartialChunks;
import org.junit.jupiter.api.Test;

/** Reads single rows of a chunk that has lost all its replicas, and whose rows survive only in some row files. */
class PartialChunkRowTest {
    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;

    @Test
    void survivingRowsAreReadableAndMissingOnesAreUnavailable() {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            String dataset = scripted.dataset.getName();
            String chunkName = scripted.findFirstChunk().name();
            List<String> rowFileNames = List.copyOf(scenario.listRowFiles().keySet());
            rowFileNames.subList(0, rowFileNames.size() / 2).forEach(scenario::destroyFile);
            scenario.destroyFile(chunkName);
            scripted.client.callWithRetries("verify", api -> api.verifyVersion(dataset, null));
            scripted.convergence.waitUntilResolved(
                    "the partial file",
                    () -> PartialChunks.findBlob(scripted.cluster.getCommittedCatalog(), chunkName)
                                    .isPresent()
                            ? null
                            : "it is not listed");

            int rowCount = scripted.cluster
                    .getCommittedCatalog()
                    .requireDataset(dataset)
                    .input()
                    .findChunk(0)
                    .rowCount();
            List<ErrorCode> errorCodes = new ArrayList<>();
            for (long id = 0; id < rowCount; id++) {
                long rowId = id;
                try {
                    assertThat(scripted.client
                                    .callNode(scripted.client.drawNode(), api -> api.getRow(dataset, rowId))
                                    .vector())
                            .isEqualTo(scripted.dataset.getRow(id));
                } catch (ApiException error) {
                    errorCodes.add(error.getCode());
                }
            }
            assertThat(errorCodes).containsOnly(ErrorCode.UNAVAILABLE).hasSizeLessThan(rowCount);
        });
    }
}

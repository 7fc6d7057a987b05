package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.DATASET;
import static org.gngtree.simulation.DeletionScenario.DIMENSION;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.BuildState;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.Filter;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.UpdateRequest;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.simulation.cluster.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lost history has added an attribute, and has set it on rows of the backup. */
class LostAttributeTest {
    private final UpgradableCluster upgradable = new UpgradableCluster();
    private final DeletionScenario scenario = new DeletionScenario(upgradable.scripted);
    private final Client client = scenario.client;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decisionRestoresTheAttributeWithItsValues(boolean isFolded) {
        scenario.scripted.runUnchecked(() -> {
            loseCorrection(isFolded);
            scenario.recoverDeletions(true);

            assertThat(scenario.getStatus().attributeColumns())
                    .contains(new AttributeDefinition("site", AttributeDefinition.Type.STRING));
            assertThat(buildAndQuery(Filter.createIn("site", List.of("north"))))
                    .containsExactlyInAnyOrder(scenario.model.listPersonIds("p1"));
        });
    }

    @Test
    void valuesOfARetypedAttributeAreDroppedOnlyOnRequest() {
        scenario.scripted.runUnchecked(() -> {
            loseCorrection(false);
            importSite(AttributeDefinition.Type.INTEGER, 5L);

            assertThatThrownBy(() ->
                            client.callNode(client.drawNode(), api -> api.recoverDeletions(DATASET, true, "first")))
                    .hasMessageContaining("attribute 'site'");
            client.callWithRetries("recover", api -> api.recoverDeletions(DATASET, true, true, "second"));
            assertThat(buildAndQuery(DeletionScenario.selectPersons("p1"))).hasSize(50);
        });
    }

    @Test
    void recoveredChunkOmitsTheValuesOfARetypedAttribute() {
        scenario.scripted.runUnchecked(() -> {
            loseCorrection(true);
            importSite(AttributeDefinition.Type.INTEGER, 5L);

            client.callWithRetries("recover", api -> api.recoverDeletions(DATASET, true, true, "decision"));
            assertThat(buildAndQuery(Filter.createIn("site", List.of(5L)))).hasSize(1);
        });
    }

    @ParameterizedTest(name = "feature level {0}")
    @ValueSource(ints = {1, 2})
    void foldedValuesOfARetypedAttributeAreDroppedOnlyOnRequest(int featureLevel) {
        if (featureLevel == 1) {
            upgradable.installLevel1();
        }
        scenario.scripted.runUnchecked(() -> {
            loseErasedCorrection();

            assertThatThrownBy(() ->
                            client.callWithRetries("recover", api -> api.recoverDeletions(DATASET, true, "first")))
                    .hasMessageContainingAll("attribute 'site'", "--accept-missing-rows");
            if (featureLevel == 1) {
                assertThatThrownBy(() -> client.callWithRetries(
                                "recover", api -> api.recoverDeletions(DATASET, true, true, "early")))
                        .hasMessageContaining("finalize-upgrade");
                upgradable.upgradeCluster();
            }
            client.callWithRetries("recover", api -> api.recoverDeletions(DATASET, true, true, "second"));
            assertThat(buildAndQuery(DeletionScenario.selectPersons("p1"))).hasSize(50);
        });
    }

    /** Only the successor of the chunk has the values. The background recovery has had time to run since their name was taken. */
    private void loseErasedCorrection() {
        scenario.importFile("base.csv", 2, row -> "p" + row / 50);
        Runnable restoreLog = scenario.cluster.backUpLog();
        importSite(AttributeDefinition.Type.STRING, "south");
        correctSite();
        scenario.awaitErasure();
        scenario.forceRecovery(restoreLog, List.of());
        importSite(AttributeDefinition.Type.INTEGER, 5L);
        client.sleep(Duration.ofMinutes(5));
    }

    private void correctSite() {
        UpdateRequest request = new UpdateRequest(
                DeletionScenario.selectPersons("p1"), ColumnValues.fromMap(Map.of("site", "north")), null);
        scenario.awaitUpdate(client.callWithRetries("update", api -> api.submitUpdate(DATASET, request, "update")));
    }

    private void loseCorrection(boolean isFolded) {
        scenario.importFile("base.csv", 2, row -> "p" + row / 50);
        Runnable restoreLog = scenario.cluster.backUpLog();
        importSite(AttributeDefinition.Type.STRING, "south");
        if (!isFolded) {
            scenario.awaitBuild(scenario.submitBuild());
        }
        correctSite();
        if (isFolded) {
            scenario.scripted.convergence.waitUntilResolved(
                    "compaction", () -> scenario.listChunks().stream().anyMatch(Chunk::hasEdits) ? "pending" : null);
        }
        scenario.forceRecovery(restoreLog, List.of());
        client.sleep(Duration.ofSeconds(30));
    }

    private void importSite(AttributeDefinition.Type type, Object value) {
        String key = scenario.createKey();
        ImportRequest request = new ImportRequest(DIMENSION, 0, null, Map.of(), false)
                .withSchema(new DatasetSchema(
                        DIMENSION, List.of(), null, List.of(new AttributeDefinition("site", type)), false));
        long importId = client.callWithRetries("begin", api -> api.beginImport(DATASET, request, key))
                .id();
        client.runWithRetries("upload", api -> api.uploadChunk(importId, 0, null, new byte[DIMENSION * Float.BYTES]));
        ChunkColumns columns = new ChunkColumns(List.of("extra"), Map.of("site", List.of(value)));
        client.runWithRetries("columns", api -> api.uploadColumns(importId, 0, columns));
        client.callWithRetries("commit", api -> api.commitImport(importId, 1));
    }

    private long[] buildAndQuery(Filter filter) {
        var build = scenario.awaitBuild(scenario.submitBuild());
        assertThat(build.state()).isEqualTo(BuildState.COMMITTED);
        QueryRequest request = DeletionScenario.ALL_ROWS.withFilter(filter).withVersion(build.version());
        return client.callWithRetries("query", api -> api.runQuery(DATASET, request))
                .ids();
    }
}

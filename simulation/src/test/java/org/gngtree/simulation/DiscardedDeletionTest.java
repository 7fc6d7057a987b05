package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.CHUNK_ROW_COUNT;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.StoredRow;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The lost history has corrected some rows of a chunk, deleted others, and compacted it. One holder was stopped, and still has the chunk.
 * A discard returns the deleted rows, or names them.
 */
class DiscardedDeletionTest {
    /** The deleted rows lie before, between and after the others. */
    private static final IntFunction<String> PERSON_FUNCTION = row ->
            row % 3 == 0 || row >= 190 ? "deleted" : row % 10 == 1 ? "corrected" : row % 10 == 2 ? "listed" : "other";

    private static final int DELETED_ROW_COUNT = 74;

    private final UpgradableCluster upgradable = new UpgradableCluster();
    private final DeletionScenario scenario = new DeletionScenario(upgradable.scripted);
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deletedRowsReturnOnlyWithADiscard(boolean applies) {
        scenario.scripted.runUnchecked(() -> {
            startHolder(restoreAfterCompaction(() -> {}));

            scenario.recoverDeletions(applies);

            if (applies) {
                assertThat(countRows("deleted")).isZero();
            } else {
                checkReturnedRows();
            }
        });
    }

    @Test
    void discardNamesTheRowsThatOnlyAStoppedWorkerMayHave() {
        scenario.scripted.runUnchecked(() -> {
            SimulatedNode holder = restoreAfterCompaction(() -> {});

            assertThatThrownBy(() -> scenario.recoverDeletions(false))
                    .hasMessageContaining(
                            DELETED_ROW_COUNT + " deleted rows of dataset 'persons' with ids from 0 to 199");

            startHolder(holder);
            scenario.recoverDeletions(false);
            checkReturnedRows();
        });
    }

    @Test
    void discardCanAcceptTheLossOfTheRowsOnAStoppedWorker() {
        scenario.scripted.runUnchecked(() -> {
            restoreAfterCompaction(() -> {});

            discardAcceptingLoss();

            assertThat(countRows("deleted")).isZero();
            assertThat(countRows("new person")).isPositive();
        });
    }

    @Test
    void discardNamesTheRowsUntilTheUpgradeIsFinalized() {
        upgradable.installLevel1();
        scenario.scripted.runUnchecked(() -> {
            startHolder(restoreAfterCompaction(() -> {}));

            assertThatThrownBy(() -> scenario.recoverDeletions(false))
                    .hasMessageContainingAll(DELETED_ROW_COUNT + " deleted rows", "finalize-upgrade");

            upgradable.upgradeCluster();
            scenario.recoverDeletions(false);
            checkReturnedRows();
        });
    }

    /** The successor spans most ids of "corrected", but has none of them. The chunk has their erased values. */
    @Test
    void discardNamesTheDeletedRowsWhoseCorrectionIsErased() {
        scenario.scripted.runUnchecked(() -> {
            startHolder(restoreAfterCompaction(() -> {
                scenario.updatePerson("other", "new other", null);
                scenario.deletePersons("new person");
            }));

            assertThatThrownBy(() -> scenario.recoverDeletions(false))
                    .hasMessageContaining("13 rows of dataset 'persons' with ids from 1 to 181");

            discardAcceptingLoss();
            assertThat(countRows("deleted")).isEqualTo(DELETED_ROW_COUNT);
            assertThat(countRows("corrected", "new person")).isZero();
        });
    }

    /** Returns the stopped holder. {@code edit} runs before the compaction. */
    private SimulatedNode restoreAfterCompaction(Runnable edit) {
        scenario.importFile("base.csv", 1, PERSON_FUNCTION);
        scenario.setRetention(1);
        scenario.buildVersion();
        scenario.deletePersons("listed");
        Runnable restoreLog = cluster.backUpLog();
        Chunk chunk = scenario.listChunks().getFirst();
        SimulatedNode holder = scenario.scripted
                .listHolders(cluster.getCommittedCatalog().requireBlob(chunk.blobName()))
                .getFirst();
        holder.getMachine().cutPower();
        scenario.updatePerson("corrected", "new person", null);
        scenario.deletePersons("deleted");
        edit.run();
        scenario.buildVersion();
        scenario.scripted.convergence.waitUntilResolved(
                "deletion of the old files",
                () -> scenario.findFiles(List.of(DeletionModel.createLabel(0))).stream()
                        .filter(name -> !name.startsWith(holder.getName() + "/"))
                        .findFirst()
                        .orElse(null));
        // The edit file is rewritten without the folded values.
        client.sleep(Duration.ofMinutes(3));
        scenario.stopNodesCleanly();
        scenario.forceRecovery(restoreLog, List.of(holder.getName()));
        client.sleep(Duration.ofMinutes(3));
        return holder;
    }

    private void startHolder(SimulatedNode holder) {
        cluster.startNode(holder);
        scenario.scripted.adoptCluster(holder);
        scenario.scripted.convergence.awaitNodes();
    }

    private void discardAcceptingLoss() {
        client.callWithRetries("accept", api -> api.recoverDeletions(DATASET, false, true, "accept"));
        client.sleep(Duration.ofSeconds(3));
    }

    private long countRows(String... persons) {
        return client.callWithRetries(
                        "count",
                        api -> api.submitDeletion(
                                DATASET, new DeletionRequest(DeletionScenario.selectPersons(persons), true), null))
                .deletedRowCount();
    }

    /** The folded correction and the deletion from before the backup stay in effect. */
    private void checkReturnedRows() {
        assertThat(countRows("deleted")).isEqualTo(DELETED_ROW_COUNT);
        assertThat(countRows("listed", "corrected")).isZero();
        scenario.awaitBuild(scenario.submitBuild());
        scenario.verifyVersions();
        for (int index = 0; index < CHUNK_ROW_COUNT; index++) {
            long id = index;
            String person = PERSON_FUNCTION.apply(index);
            if (!person.equals("listed")) {
                StoredRow row = client.callWithRetries("row", api -> api.getRow(DATASET, id));
                assertThat(row.vector()).isEqualTo(scenario.model.getRow(id).vector());
                assertThat(row.attributes())
                        .containsEntry("person", person.equals("corrected") ? "new person" : person);
            }
        }
    }
}

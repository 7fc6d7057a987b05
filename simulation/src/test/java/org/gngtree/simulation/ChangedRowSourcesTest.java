package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.CHUNK_ROW_COUNT;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.util.Arrays;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.QueryRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A build reads row files whose rows were deleted or removed since, and takes the labels and attributes of the others from the index. */
class ChangedRowSourcesTest {
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedRowsAndRemovedFilesAreDropped(boolean losesRowFile) {
        scenario.runWithVersion(() -> {
            scenario.importFile("removed.csv", 2, _ -> "removed");
            scenario.importFile("kept.csv", 1, row -> "k" + row % 2);
            scenario.deletePersons("p0");
            BuildStatus source = scenario.buildVersion();
            scenario.removeFile(2);
            scenario.deletePersons("scattered", "p7", "k1");
            scenario.importFile("new.csv", 1, _ -> "new");
            if (losesRowFile) {
                scenario.destroyFile(scenario.cluster
                        .getCommittedCatalog()
                        .getBuildKey(source.id())
                        .getRowsName(0));
            }

            BuildStatus build = scenario.buildVersion();

            long earlierRowCount = build.rowCount() - CHUNK_ROW_COUNT;
            assertThat(build.rowFileRowCount())
                    .isBetween(
                            losesRowFile ? earlierRowCount / 2 : earlierRowCount,
                            earlierRowCount - (losesRowFile ? 1 : 0));
            checkLatestVersion();
        });
    }

    @Test
    void buildAfterARollbackReadsTheRestoredVersion() {
        scenario.runWithVersion(() -> {
            scenario.importFile("second.csv", 2, _ -> "second");
            scenario.buildVersion();
            scenario.deletePersons("p3");
            assertThat(scenario.tryRollBack(1)).isTrue();

            BuildStatus build = scenario.buildVersion();

            assertThat(build.rowFileRowCount()).isEqualTo(build.rowCount() - 2 * CHUNK_ROW_COUNT);
            checkLatestVersion();
        });
    }

    @Test
    void rowFilesOfMostlyRemovedRowsAreNotRead() {
        scenario.runWithVersion(() -> {
            scenario.importFile("second.csv", 2, _ -> "second");
            scenario.buildVersion();
            scenario.removeFile(1);

            assertThat(scenario.buildVersion().rowFileRowCount()).isZero();
        });
    }

    /** A filter reads the attributes of the index, and not the column files. */
    private void checkLatestVersion() {
        scenario.verifyVersions();
        for (String person : new String[] {"p1", "p39", "k0"}) {
            QueryRequest request = DeletionScenario.ALL_ROWS.withFilter(DeletionScenario.selectPersons(person));
            long[] ids = scenario.client
                    .callWithRetries("query", api -> api.runQuery(DATASET, request))
                    .ids();
            assertThat(Arrays.stream(ids).sorted().toArray()).isEqualTo(scenario.model.listPersonIds(person));
        }
    }
}

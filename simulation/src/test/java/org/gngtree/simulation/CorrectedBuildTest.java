package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.RequestCommands;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.simulation.cluster.Client;
import org.junit.jupiter.api.Test;

/** Builds of rows whose attributes stem from corrections. */
class CorrectedBuildTest {
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
    private final Client client = scenario.client;

    @Test
    void indexHasTheCorrectedValuesOfAnInputWithoutColumnFiles() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importPlainFile("plain", 500);
            scenario.awaitBuild(scenario.submitBuild());
            scenario.addRows(1, _ -> "removed");
            scenario.sendFile("attributes.csv", 0, 1);
            scenario.backfillPerson("backfilled");
            scenario.removeFile(2);

            scenario.awaitBuild(scenario.submitBuild());

            QueryRequest query =
                    DeletionScenario.createPersonQuery("backfilled").withVersion(2L);
            assertThat(client.callWithRetries("query", api -> api.runQuery(DATASET, query))
                            .ids())
                    .hasSize(500);
            scenario.verifyVersions();
        });
    }

    /** A correction without a chunk hash is invisible to a rebuild from row files, which then has the defect of release 0.5.0. */
    @Test
    void versionWithoutItsCorrectionsFailsVerificationAndIsNoSource() {
        scenario.runWithVersion(() -> {
            scenario.cluster.rewriteProposals(CorrectedBuildTest::hideCorrection);
            scenario.updatePerson("p1", "zoe", null);
            scenario.buildVersion();
            scenario.cluster.rewriteProposals(command -> command);

            assertThat(client.callWithRetries("verify", api -> api.verifyVersion(DATASET, 2L))
                            .problems())
                    .singleElement()
                    .asString()
                    .contains("attributes of the index differ", "submit a build");

            client.sleep(Duration.ofMinutes(2));
            scenario.buildVersion();
            QueryRequest query = DeletionScenario.createPersonQuery("zoe").withVersion(3L);
            scenario.checkAnswer(query, client.callWithRetries("query", api -> api.runQuery(DATASET, query)));
            assertThat(scenario.buildVersion().rowFileRowCount()).isEqualTo(2000);
        });
    }

    /** Also starts builds at the feature level of release 0.5.0. The command of a repeated request has no rows. */
    private static Command hideCorrection(Command command) {
        return switch (command) {
            case RequestCommands.ApplyRequest applied
            when applied.action() instanceof EditCommands.CommitEdit edit && edit.corrected() != null ->
                applied.request()
                        .wrapCommand(edit.withRows(
                                edit.file(),
                                edit.matches(),
                                new Edit.Corrected(
                                        edit.corrected().firstId(),
                                        edit.corrected().lastId(),
                                        0)));
            case BuildCommands.StartBuild start ->
                new BuildCommands.StartBuild(
                        start.buildId(),
                        start.subtreeRowLimit(),
                        start.contentHash(),
                        start.rowFileFormat(),
                        FeatureLevels.INITIAL_LEVEL,
                        start.trainingVariant());
            default -> command;
        };
    }
}

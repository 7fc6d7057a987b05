package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.gngtree.api.ExportSession;
import org.gngtree.api.ImportedFile;
import org.gngtree.simulation.cluster.Client;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Exports beside changes of the dataset, and restores in a new cluster. */
class ExportTest {
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
    private final Client client = scenario.client;

    /** Without a version, a deletion is compacted and a removed file collected at once, unless the export holds them. */
    @Test
    void exportKeepsItsRevisionBesideImportsRemovalsAndDeletions() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("a.csv", 3, row -> "p" + row % 20);
            scenario.importFile("b.csv", 1, row -> "p" + row % 20);
            scenario.replacePerson("p18");
            scenario.deletePersons("p0", "p19");
            Deque<Runnable> changes = new ArrayDeque<>(List.of(
                    () -> scenario.deletePersons("p1", "p18"),
                    () -> scenario.removeFile(2),
                    () -> scenario.importFile("c.csv", 1, _ -> "late"),
                    () -> scenario.replacePerson("p2"),
                    () -> assertThat(scenario.getErasureStatus().blockingExports())
                            .hasSize(1)));

            DeletionScenario.Export export = scenario.exportDataset(() -> {
                Optional.ofNullable(changes.poll()).ifPresent(Runnable::run);
                client.sleep(Duration.ofMinutes(4));
            });

            assertThat(changes).isEmpty();
            assertThat(export.session().revision()).isEqualTo(4);
            scenario.awaitErasure();
            scenario.restoreDataset("copy", export);
            scenario.checkRestored("copy", export);
            ExportSession session = export.session();
            var falsified = new DeletionScenario.Export(
                    new ExportSession(session.id(), session.revision() + 1, session.rowCount(), session.partNames()),
                    export.parts(),
                    export.manifest());
            assertThatThrownBy(() -> scenario.checkRestored("copy", falsified))
                    .as("the check against the next revision")
                    .isInstanceOf(AssertionError.class);
            List<ImportedFile> files = client.callWithRetries("files", api -> api.listFiles("copy"));
            assertThat(files)
                    .map(file -> file.name() + " " + file.firstId() + " " + file.deletedRowCount())
                    .containsExactly("a.csv 0 90", "b.csv 600 30", "enrolment-3 800 0");
        });
    }

    @Test
    void newClusterContinuesTheIdsAndSkipsTheHeldFiles() {
        List<DeletionScenario.Export> exports = new ArrayList<>();
        scenario.runWithVersion(() -> {
            scenario.importFile("jane.csv", 1, _ -> "jane");
            scenario.deletePersons("p0", "scattered", "jane");
            exports.add(scenario.exportDataset(() -> {}));
        });
        DeletionScenario target = new DeletionScenario(new ScriptedCluster(), scenario.model);
        target.scripted.runUnchecked(() -> {
            long rowCount = target.restoreDataset(DATASET, exports.getFirst()).rowCount();

            target.checkRestored(DATASET, exports.getFirst());
            assertThat(target.sendFile("base.csv", 0, 10).rowCount()).isEqualTo(rowCount);
            assertThat(target.sendFile("copy.csv", 2000, 1).rowCount()).isEqualTo(rowCount);
            target.sendFile("other.csv", 1, 1);
            assertThat(target.listChunks().getLast().firstId()).isEqualTo(2200);
        });
    }

    @Test
    void abandonedExportDelaysAnErasureOnlyUntilItsTimeout() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("a.csv", 1, row -> "p" + row % 2);
            long id = client.callWithRetries("export", api -> api.beginExport(DATASET, "key"))
                    .id();
            scenario.deletePersons("p0");

            client.sleep(Duration.ofMinutes(15));

            scenario.awaitErasure();
            assertThatThrownBy(() -> client.callWithRetries("download", api -> api.getExportPart(DATASET, id, 0)))
                    .hasMessageContaining("its client sent nothing for 15 minutes");
        });
    }

    @Test
    @ExpectedToFail("K772: the repetition of an interrupted restore uploads every part again")
    void repeatedRestoreKeepsTheStoredParts() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("a.csv", 2, _ -> "p0");
            DeletionScenario.Export export = scenario.exportDataset(() -> {});
            long firstId = client.callWithRetries(
                            "restore", api -> api.beginRestore("copy", export.manifest(), "first"))
                    .id();
            client.runWithRetries(
                    "upload",
                    api -> api.uploadRestorePart(
                            "copy", firstId, 0, export.parts().get(0)));

            long id = client.callWithRetries("restore", api -> api.beginRestore("copy", export.manifest(), "second"))
                    .id();
            client.runWithRetries(
                    "upload",
                    api -> api.uploadRestorePart("copy", id, 1, export.parts().get(1)));

            assertThat(client.callWithRetries("commit", api -> api.commitImport(id, 2))
                            .rowCount())
                    .isEqualTo(2L * DeletionScenario.CHUNK_ROW_COUNT);
        });
    }

    @Test
    void restoreAcceptsOnlyItsOwnPartsAndYieldsToAnImport() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("a.csv", 2, _ -> "p0");
            DeletionScenario.Export export = scenario.exportDataset(() -> {});
            client.runWithRetries("delete", api -> api.deleteDataset(DATASET, "delete"));
            long id = client.callWithRetries("restore", api -> api.beginRestore(DATASET, export.manifest(), "key"))
                    .id();
            client.runWithRetries(
                    "upload",
                    api -> api.uploadRestorePart(DATASET, id, 0, export.parts().get(0)));

            assertThatThrownBy(() -> client.runWithRetries(
                            "upload",
                            api -> api.uploadRestorePart(
                                    DATASET, id, 1, export.parts().get(0))))
                    .hasMessageContaining("damaged");
            assertThatThrownBy(() -> client.runWithRetries(
                            "upload", api -> api.uploadChunk(id, 1, null, scenario.encodeVector(0))))
                    .hasMessageContaining("accepts only the parts");
            assertThatThrownBy(() -> client.callWithRetries("commit", api -> api.commitImport(id, 1)))
                    .hasMessageContaining("has 1 of 2 parts");
            client.runWithRetries(
                    "upload",
                    api -> api.uploadRestorePart(DATASET, id, 1, export.parts().get(1)));
            scenario.sendFile("b.csv", 0, 1);
            assertThatThrownBy(() -> client.callWithRetries("commit", api -> api.commitImport(id, 2)))
                    .hasMessageContaining("already exists");
        });
    }
}

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.ALL_ROWS;
import static org.gngtree.simulation.DeletionScenario.DATASET;
import static org.gngtree.simulation.DeletionScenario.selectPersons;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.Deletion;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.Filter;
import org.gngtree.api.ImportedFile;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Deletes persons, and compares every kind of read and every later build with a {@link DeletionModel}. */
class DeletionTest {
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    /** The persons include the first and the last id, a whole chunk, and rows that are scattered over all chunks. */
    @Test
    void everyVersionHidesTheRowsAndLaterBuildsOmitThem() {
        scenario.runWithVersion(() -> {
            assertThat(scenario.deletePersons("p0", "p4", "p5", "p6", "p7", "p39", "scattered")
                            .state())
                    .isEqualTo(Deletion.State.COMPLETE);
            cluster.getNodes().forEach(scenario::checkReads);
            assertThat(scenario.getStatus().rowCount()).isEqualTo(scenario.model.listIds(1, 2).length);

            scenario.buildVersion();
            scenario.deletePersons("p1", "p20");
            scenario.checkReads(client.drawNode());
            assertThat(scenario.tryRollBack(1)).isTrue();
            scenario.checkReads(client.drawNode());
            scenario.buildVersion();
            scenario.verifyVersions();
        });
    }

    /** With three workers, the one that receives the request must store a replica of the edit file itself. */
    @Test
    void eachOfThreeWorkersAcceptsADeletion() {
        DeletionScenario small = new DeletionScenario(new ScriptedCluster(3, 3));
        small.runWithVersion(() -> {
            for (int index = 0; index < 3; index++) {
                DeletionRequest request = new DeletionRequest(DeletionScenario.selectPersons("p" + index), null);
                Deletion deletion = small.client.callNode(
                        small.cluster.getNode("worker-" + index),
                        api -> api.submitDeletion(DeletionScenario.DATASET, request, null));
                assertThat(deletion.deletedRowCount())
                        .isEqualTo(List.of(48L, 48L, 47L).get(index));
            }
        });
    }

    @Test
    void rowsThatAreDeletedDuringABuildDoNotReturnAtItsCommit() {
        scenario.runWithVersion(() -> {
            cluster.getNetwork().delayCalls(_ -> true, "version.load", Duration.ofSeconds(10));
            long buildId = scenario.submitBuild();
            scenario.deletePersons("p3");
            assertThat(scenario.scripted.builds.getStatus(buildId).version()).isNull();

            scenario.model.checkDigest(scenario.awaitBuild(buildId));
            scenario.checkReads(client.drawNode());
        });
    }

    @Test
    void lostIndexFilesAreRebuiltWithExactlyTheRowsOfTheirVersion() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p0", "scattered");
            scenario.buildVersion();
            scenario.deletePersons("p9", "p10");
            scenario.checkShardRepair();
        });
    }

    @Test
    void deletionStaysPendingWhileACutOffNodeCanAnswerWithTheRows() {
        scenario.runWithVersion(() -> {
            // The node reaches the other workers' searches, but no source of catalog updates or leases.
            SimulatedNode lagging = cluster.getNode("worker-0");
            for (String method : List.of("leader.sync", "catalog.fetch")) {
                cluster.getNetwork().delayCalls("worker-0"::equals, method, Duration.ofDays(1));
            }
            client.sleep(Duration.ofSeconds(2));
            Deletion deletion = client.callNode(
                    cluster.getNode("worker-1"),
                    api -> api.submitDeletion(DATASET, new DeletionRequest(selectPersons("p3"), null), "key"));
            scenario.recordDeletion(deletion, "p3");

            assertThat(deletion.state()).isEqualTo(Deletion.State.PENDING);
            Answer outdated = client.callNode(lagging, api -> api.runQuery(DATASET, ALL_ROWS));
            assertThat(outdated.revision()).isLessThan(deletion.revision());
            scenario.checkAnswer(ALL_ROWS, outdated);
            Deletion repetition = client.callNode(
                    cluster.getNode("worker-1"),
                    api -> api.submitDeletion(DATASET, new DeletionRequest(selectPersons("p3"), null), "other"));
            assertThat(repetition)
                    .extracting(Deletion::deletedRowCount, Deletion::state)
                    .containsExactly(0L, Deletion.State.PENDING);
            scenario.checkReads(cluster.getNode("worker-1"));

            while (client.callNode(cluster.getNode("worker-1"), api -> api.getDeletion(DATASET, deletion.revision()))
                            .state()
                    == Deletion.State.PENDING) {
                client.sleep(Duration.ofMillis(200));
            }
            assertThatThrownBy(() -> client.callNode(lagging, api -> api.runQuery(DATASET, ALL_ROWS)))
                    .hasMessageContaining("has no read lease");
        });
    }

    @Test
    void restartWithoutALeaderKeepsTheRowsHidden() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p3");
            cluster.getNodes().forEach(node -> node.getMachine().cutPower());
            cluster.listNodes(node -> !node.getName().equals("coordinator-0")).forEach(cluster::startNode);
            client.sleep(Duration.ofMinutes(1));

            Answer answer = client.callNode(cluster.getNode("worker-0"), api -> api.runQuery(DATASET, ALL_ROWS));
            assertThat(cluster.getLogGroup().findLeader()).isNull();
            assertThat(answer.revision()).isEqualTo(scenario.revision);
            scenario.checkAnswer(ALL_ROWS, answer);
        });
    }

    @Test
    void concurrentDeletionsCountEachRowOnce() {
        scenario.runWithVersion(() -> {
            List<Deletion> deletions = new ArrayList<>();
            IntStream.range(0, 6)
                    .mapToObj(index -> client.startTask(
                            () -> deletions.add(scenario.deletePersons("p" + index, "p" + (index + 1)))))
                    .toList()
                    .forEach(CompletableFuture::join);

            long remainingCount = scenario.model.listIds(1, scenario.revision).length;
            assertThat(deletions.stream().mapToLong(Deletion::deletedRowCount).sum())
                    .isEqualTo(scenario.model.countRows() - remainingCount);
            scenario.buildVersion();
            scenario.scripted.convergence.awaitStorage();
        });
    }

    @Test
    void repeatedKeyDeletesNoLaterRows() {
        scenario.runWithVersion(() -> {
            DeletionRequest request = new DeletionRequest(selectPersons("p3", "later"), null);
            Deletion first = client.callWithRetries("delete", api -> api.submitDeletion(DATASET, request, "key"));
            scenario.recordDeletion(first, "p3");
            scenario.importFile("later.csv", 1, _ -> "later");

            assertThat(client.<Deletion>callWithRetries("repeat", api -> api.submitDeletion(DATASET, request, "key")))
                    .isEqualTo(first);
            assertRefusal(new DeletionRequest(selectPersons("p4"), null), "key", "with other parameters");
            scenario.buildVersion();
        });
    }

    @Test
    void repeatedImportRestoresNoRowEvenAfterARemoval() {
        scenario.runWithVersion(() -> {
            scenario.importFile("night.csv", 1, row -> "n" + row % 2);
            scenario.deletePersons("n0");
            long rowCount = scenario.getStatus().rowCount();

            assertThat(scenario.sendFile("night.csv", 2000, 1).rowCount()).isEqualTo(rowCount);
            assertThat(client.callWithRetries("files", api -> api.listFiles(DATASET))
                            .getLast())
                    .extracting(ImportedFile::firstId, ImportedFile::rowCount, ImportedFile::deletedRowCount)
                    .containsExactly(2000L, 200L, 100L);
            scenario.removeFile(2);
            assertThat(scenario.sendFile("night.csv", 2000, 1).rowCount()).isEqualTo(rowCount - 100);
        });
    }

    @Test
    void rowsOfARemovedFileAreHiddenInTheVersionsThatKeepThem() {
        scenario.runWithVersion(() -> {
            scenario.removeFile(1);

            assertThat(scenario.deletePersons("scattered").deletedRowCount())
                    .isEqualTo(scenario.model.listPersonIds("scattered").length);
            scenario.checkReads(client.drawNode());
        });
    }

    @Test
    void importReplacesAPersonInOneRevisionUnlessItIsSkipped() {
        scenario.runWithVersion(() -> {
            scenario.replacePerson("p3");
            long rowCount = scenario.replacePerson("p3").rowCount();
            scenario.checkReads(client.drawNode());

            long repetitionId = scenario.uploadFile("enrolment-2", 2000, 1, "person");
            assertThat(client.<DatasetStatus>callWithRetries("commit", api -> api.commitImport(repetitionId, 1)))
                    .extracting(DatasetStatus::rowCount, DatasetStatus::deletedRowCount)
                    .containsExactly(rowCount, 0L);
            scenario.buildVersion();
        });
    }

    /** No build reads the replaced file, so the commit that deletes its rows also drops its chunks. */
    @Test
    void copyOfAnUnbuiltFileWithReplacedRowsIsSkipped() {
        scenario.runWithVersion(() -> {
            scenario.importFile("night.csv", 1, row -> "n" + row % 2);
            scenario.addRows(1, _ -> "n0");
            long importId = scenario.uploadFile("night.csv", 2200, 1, "person", true);

            assertThat(client.<DatasetStatus>callWithRetries("commit", api -> api.commitImport(importId, 1)))
                    .extracting(DatasetStatus::rowCount, DatasetStatus::deletedRowCount)
                    .containsExactly(2200L, 100L);
            assertThat(scenario.sendFile("backup.csv", 2000, 1).rowCount()).isEqualTo(2200);
            scenario.awaitErasure();
            assertThat(scenario.sendFile("backup.csv", 2000, 1).rowCount()).isEqualTo(2200);

            scenario.addRows(1, _ -> "n2");
            long nextImportId = scenario.uploadFile("night.csv", 2400, 1, null, true);
            assertThat(client.callWithRetries("commit", api -> api.commitImport(nextImportId, 1))
                            .rowCount())
                    .isEqualTo(2200);
        });
    }

    @Test
    void concurrentReplacementsLeaveOneEnrolment() {
        scenario.runWithVersion(() -> {
            scenario.addRows(4, _ -> "p3");
            IntStream.range(0, 4)
                    .mapToObj(index -> scenario.uploadFile(
                            "file-" + index, 2000L + index * DeletionScenario.CHUNK_ROW_COUNT, 1, "person"))
                    .toList()
                    .stream()
                    .map(importId -> client.startTask(
                            () -> client.callWithRetries("commit", api -> api.commitImport(importId, 1))))
                    .toList()
                    .forEach(CompletableFuture::join);

            assertThat(client.callWithRetries(
                                    "count",
                                    api -> api.submitDeletion(
                                            DATASET, new DeletionRequest(selectPersons("p3"), true), null))
                            .deletedRowCount())
                    .isEqualTo(DeletionScenario.CHUNK_ROW_COUNT);
        });
    }

    @Test
    void refusedCommitReplacesNothing() {
        scenario.runWithVersion(() -> {
            scenario.addRows(1, _ -> "p3");
            long importId = scenario.uploadFile("base.csv", 2000, 1, "person");

            assertThatThrownBy(() -> client.callWithRetries("commit", api -> api.commitImport(importId, 1)))
                    .hasMessageContaining("has the same path");
            assertThat(scenario.getStatus())
                    .extracting(DatasetStatus::rowCount, DatasetStatus::revision)
                    .containsExactly(2000L, 1L);
        });
    }

    @Test
    void dryRunAndRefusalsDeleteNothing() {
        scenario.runWithVersion(() -> {
            Deletion dryRun = client.callWithRetries(
                    "count", api -> api.submitDeletion(DATASET, new DeletionRequest(selectPersons("p3"), true), null));

            assertThat(dryRun)
                    .isEqualTo(new Deletion(
                            DATASET, 1, scenario.model.listPersonIds("p3").length, Deletion.State.DRY_RUN));
            assertRefusal(new DeletionRequest(null, null), "a", "'filter' is required");
            assertRefusal(new DeletionRequest(Filter.fromJson("{}"), null), "b", "filter is empty");
            assertRefusal(new DeletionRequest(Filter.createEqual("persona", "p3"), null), "c", "'persona' is unknown");
            assertThat(scenario.getStatus().revision()).isEqualTo(1);
        });
    }

    private void assertRefusal(DeletionRequest request, String key, String expectedText) {
        assertThatThrownBy(() -> client.callNode(client.drawNode(), api -> api.submitDeletion(DATASET, request, key)))
                .hasMessageContaining(expectedText);
    }
}

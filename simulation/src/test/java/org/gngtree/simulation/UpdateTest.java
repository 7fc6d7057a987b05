package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.Candidate;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.Deletion;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.Filter;
import org.gngtree.api.GroupBy;
import org.gngtree.api.UpdateRequest;
import org.gngtree.simulation.cluster.Client;
import org.junit.jupiter.api.Test;

/** Follows corrected values through every kind of read, and until no disk has the old ones. */
class UpdateTest {
    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
    private final Client client = scenario.client;

    /** The new name sorts after all stored ones, so the ranges of every segment exclude it. */
    @Test
    void everyVersionAndTheUnindexedRowsHaveTheNewValues() {
        scenario.runWithVersion(() -> {
            scenario.importFile("tail.csv", 1, row -> "p" + row % 4);
            scenario.checkPersons("p1");
            scenario.updatePerson("p1", "zoe", "renamed");
            scenario.updatePerson("scattered", "p1", null);
            scenario.checkPersons("zoe");
            scenario.checkPersons("p1", "scattered");
            String digest = scenario.buildVersion().treeDigest();
            scenario.updatePerson("zoe", "p2", null);

            scenario.checkPersons("p2", "zoe");
            scenario.checkShardRepair();
            scenario.checkPersons("p1", "zoe");
            DeletionScenario.Export export = scenario.exportDataset(() -> {});
            scenario.restoreDataset("copy", export);
            scenario.checkRestored("copy", export);
            assertThat(scenario.sendFile("tail.csv", 2000, 1).rowCount()).isEqualTo(2200);
            assertThat(scenario.buildVersion().treeDigest()).isEqualTo(digest);
            assertThat(scenario.deletePersons("p2").deletedRowCount())
                    .isEqualTo(scenario.model.listPersonIds("p2").length);
            assertThat(scenario.deletePersons("scattered").deletedRowCount()).isZero();
            scenario.checkPersons("p1", "p2");
        });
    }

    @Test
    void oldValueAndTheValueOfADeletedRowLeaveEveryFile() {
        scenario.runWithVersion(() -> {
            scenario.updatePerson("p3", "pinned-name", null);
            scenario.importFile("tail.csv", 1, row -> row < 9 ? "misspelled" : "other");
            scenario.updatePerson("misspelled", "jane-doe", null);
            assertThat(scenario.getErasureStatus().blockingVersions()).containsExactly(1L);
            scenario.deletePersons("jane-doe");

            long pinnedCount = scenario.model.listPersonIds("pinned-name").length;
            scenario.scripted.convergence.waitUntilResolved(
                    "erasure", () -> scenario.getErasureStatus().pendingRowCount() == pinnedCount ? null : "pending");

            assertThat(scenario.findFiles(List.of("misspelled", "jane-doe"))).isEmpty();
            scenario.setRetention(1);
            scenario.buildVersion();
            scenario.awaitErasure();
            assertThat(scenario.findFiles(List.of("pinned-name")))
                    .isNotEmpty()
                    .noneMatch(name -> name.contains("-edit-"));
            scenario.checkShardRepair();
            scenario.checkPersons("pinned-name", "p3");
        });
    }

    /** Each probe is a row, and so votes for that row's person. A rename within the version, one in the tail, and then their fold must move the votes. */
    @Test
    void candidateListsGroupAndFilterByTheNewValues() {
        scenario.runWithVersion(() -> {
            scenario.importFile("tail.csv", 1, row -> row < 30 ? "p1" : "new");
            checkCandidates();
            scenario.updatePerson("p1", "zoe", "renamed");
            checkCandidates();
            scenario.updatePerson("new", "p2", null);
            scenario.deletePersons("p3");
            checkCandidates();

            scenario.setRetention(1);
            scenario.buildVersion();
            checkCandidates();
            scenario.awaitErasure();
            checkCandidates();
        });
    }

    private void checkCandidates() {
        DeletionModel model = scenario.model;
        long[] ids = Arrays.stream(model.listIds(scenario.revision, scenario.revision))
                .filter(id -> id < 200 || id >= 2000)
                .toArray();
        float[][] probes =
                Arrays.stream(ids).mapToObj(id -> model.getRow(id).vector()).toArray(float[][]::new);
        for (List<String> persons : List.of(List.<String>of(), List.of("p1", "new"), List.of("p2", "zoe"))) {
            for (String column : List.of("person", "label")) {
                Map<Object, Integer> expected = Arrays.stream(ids)
                        .mapToObj(id -> model.getValues(id, scenario.revision))
                        .filter(values -> persons.isEmpty() || persons.contains(values.person()))
                        .collect(Collectors.toMap(
                                values -> column.equals("person") ? values.person() : values.label(),
                                _ -> 1,
                                Integer::sum));
                CandidatesRequest request = CandidatesRequest.createBuilder(probes, GroupBy.fromColumn(column))
                        .setK(1)
                        .setMaxDistance(0.0)
                        .setLimit(1000)
                        .setFilter(persons.isEmpty() ? null : Filter.createIn("person", persons))
                        .setIncludeUnindexed(true)
                        .build();
                CandidateList reply = client.callNode(client.drawNode(), api -> api.findCandidates(DATASET, request));

                assertThat(reply.candidates().stream().collect(Collectors.toMap(Candidate::value, Candidate::score)))
                        .isEqualTo(expected);
            }
        }
    }

    /** The deletion has matched its rows before the update, and must match them again. */
    @Test
    void deletionSparesTheRowsThatAnEarlierRevisionHasRenamed() {
        scenario.runWithVersion(() -> {
            Runnable resume =
                    scenario.cluster.getNetwork().delayCalls(_ -> true, "deletion.sum", Duration.ofSeconds(3));
            CompletableFuture<Void> deletion = client.startTask(() -> assertThat(client.callNode(
                                    client.drawNode(),
                                    api -> api.submitDeletion(
                                            DATASET,
                                            new DeletionRequest(DeletionScenario.selectPersons("p3"), null),
                                            "key"))
                            .deletedRowCount())
                    .isZero());
            client.sleep(Duration.ofSeconds(1));
            client.callNode(
                    client.drawNode(),
                    api -> api.submitUpdate(
                            DATASET,
                            new UpdateRequest(
                                    DeletionScenario.selectPersons("p3"),
                                    ColumnValues.fromMap(Map.of("person", "p4")),
                                    null),
                            "update"));
            deletion.join();
            resume.run();
        });
    }

    /** The scan names the edit files in its calls, which arrive after their merge. No worker has needed the files before. */
    @Test
    void runningScanReadsTheEditFilesThatAMergeHasReplaced() {
        scenario.runWithVersion(() -> {
            IntStream.range(0, 20).forEach(index -> scenario.deletePersons("p" + index));
            client.sleep(Duration.ofSeconds(65));
            assertThat(scenario.listEdits()).hasSize(20);
            scenario.cluster.getNetwork().delayCalls(_ -> true, "query.scan", Duration.ofSeconds(25));

            Answer answer = client.callNode(client.drawNode(), api -> api.runScan(DATASET, DeletionScenario.ALL_ROWS));

            assertThat(scenario.listEdits()).hasSizeLessThan(20);
            scenario.checkAnswer(DeletionScenario.ALL_ROWS, answer);
        });
    }

    @Test
    void manyEditsAreMergedOnEachSideOfAVersion() {
        scenario.runWithVersion(() -> {
            List<Deletion> deletions = new ArrayList<>();
            for (int index = 0; index < 20; index++) {
                deletions.add(scenario.deletePersons("p" + index));
                scenario.updatePerson("p" + (20 + index), "p" + (21 + index), "step " + index);
                if (index == 9) {
                    scenario.buildVersion();
                }
            }

            scenario.scripted.convergence.waitUntilResolved(
                    "merge", () -> scenario.listEdits().size() < 16 ? null : "pending");

            assertThat(scenario.listEdits()).anyMatch(edit -> edit.revision() == 21);
            for (Deletion deletion : deletions) {
                assertThat(client.callWithRetries("poll", api -> api.getDeletion(DATASET, deletion.revision()))
                                .deletedRowCount())
                        .isEqualTo(deletion.deletedRowCount());
            }
            scenario.deletePersons("scattered");
            scenario.checkShardRepair();
            scenario.checkPersons("p40", "p30");
            scenario.buildVersion();
            scenario.checkPersons("p40");
            scenario.buildVersion();
            scenario.awaitErasure();
            scenario.checkPersons("p40");
        });
    }
}

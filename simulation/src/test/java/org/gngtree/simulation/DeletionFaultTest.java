package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.Deletion;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.Update;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.fault.FaultInjector;
import org.gngtree.simulation.fault.FaultKind;
import org.gngtree.simulation.fault.Faults;
import org.gngtree.simulation.runtime.EventLoop;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Imports, replaces, deletes, builds and rolls back under the random faults of the simulation. Each answer must be that of a scan at its revision,
 * which must include every deletion that was complete when the query started. Compactions run throughout, and two last builds must erase all deleted rows.
 */
class DeletionFaultTest {
    private static final Duration FAULT_DURATION = Duration.ofMinutes(4);

    private DeletionScenario scenario;
    private Client client;
    private SimulationRandom random;
    private boolean updatesRows;
    private final List<String> renamedPersons = new ArrayList<>(List.of("p0"));
    private final List<Runnable> answerChecks = new ArrayList<>();
    private final Map<String, DeletionScenario.Export> copies = new TreeMap<>();
    private final List<String> persons = new ArrayList<>(
            IntStream.range(0, 40).mapToObj(index -> "p" + index).toList());

    static LongStream listUpdateSeeds() {
        return listSeeds().filter(seed -> seed % 2 == 1);
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(
                Long.getLong("gngtree.deletion.first-seed", 1), Long.getLong("gngtree.deletion.last-seed", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noReadSeesARowAfterItsDeletionIsComplete(long seed) {
        runScenario(seed, List.of());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoredExportHasTheRowsOfItsRevision(long seed) {
        runScenario(seed, List.of(this::copyDataset));
        assertThat(copies).isNotEmpty();
    }

    /** Half of the changes rename a person, and the queries filter by the old and the new names. */
    @ParameterizedTest
    @MethodSource("listUpdateSeeds")
    void everyReadHasTheCorrectedValuesOfItsRevision(long seed) {
        updatesRows = true;
        runScenario(seed, List.of(this::copyDataset));
    }

    private void runScenario(long seed, List<Runnable> furtherOperations) {
        ClusterShape shape = new ScriptedCluster().cluster.getShape();
        scenario = new DeletionScenario(
                new ScriptedCluster(new EventLoop(seed, null), NodeFactory.PRODUCTION, shape, DeletionModel.DIMENSION));
        client = scenario.client;
        random = scenario.cluster.getRandom();
        scenario.runWithVersion(() -> {
            runClientsUnderFaults(furtherOperations);
            scenario.scripted.convergence.awaitNodes();
            copies.forEach(this::checkAndDeleteCopy);
            scenario.buildVersion();
            scenario.buildVersion();
            scenario.awaitErasure();
            scenario.scripted.convergence.awaitStorage();

            assertThat(answerChecks).isNotEmpty();
            answerChecks.forEach(Runnable::run);
            scenario.listBuilds().forEach(scenario.model::checkDigest);
            scenario.verifyVersions();
            scenario.checkReads(client.drawNode());
        });
    }

    private void runClientsUnderFaults(List<Runnable> furtherOperations) {
        Faults faults = new Faults(scenario.cluster);
        FaultInjector injector =
                new FaultInjector(scenario.cluster, faults, random.drawElements(List.of(FaultKind.values()), 8));
        scenario.cluster.addListener(injector);
        injector.startInjection();
        // The random faults can exceed the tolerated ones for a whole period, in which no query is answered.
        CompletableFuture<Void> end = client.startTask(() -> {
            client.sleep(FAULT_DURATION);
            if (answerChecks.isEmpty()) {
                client.sleep(FAULT_DURATION);
            }
        });
        List<CompletableFuture<Void>> tasks = new ArrayList<>();
        tasks.add(repeatUntil(end, 15, () -> changeRows(tasks)));
        tasks.add(repeatUntil(end, 30, this::changeVersions));
        tasks.add(repeatUntil(end, 2, () -> sendQuery(false)));
        tasks.add(repeatUntil(end, 2, () -> sendQuery(true)));
        tasks.add(repeatUntil(end, 2, this::readRow));
        furtherOperations.forEach(operation -> tasks.add(repeatUntil(end, 60, operation)));
        end.join();
        injector.stopInjection();
        scenario.scripted.convergence.waitUntilResolved(
                "faults-end", () -> injector.hasActiveFault() ? "a fault is active" : null);
        faults.awaitOperator();
        scenario.scripted.convergence.waitUntilResolved(
                "requests-finish",
                () -> tasks.stream().allMatch(CompletableFuture::isDone) ? null : "a request is running");
    }

    private CompletableFuture<Void> repeatUntil(CompletableFuture<Void> end, int maxPauseSeconds, Runnable operation) {
        return client.startTask(() -> {
            while (!end.isDone()) {
                operation.run();
                client.sleepBetween(Duration.ofMillis(100), Duration.ofSeconds(maxPauseSeconds));
            }
        });
    }

    /** Adds the wait for each deletion to {@code tasks}. */
    private void changeRows(List<CompletableFuture<Void>> tasks) {
        if (updatesRows && random.nextBoolean()) {
            String person = persons.remove(random.nextInt(persons.size()));
            String newPerson = "u" + scenario.revision;
            renamedPersons.addAll(List.of(person, newPerson));
            Update update =
                    scenario.submitUpdate(person, newPerson, random.nextBoolean() ? "label of " + newPerson : null);
            persons.add(newPerson);
            tasks.add(client.startTask(() -> scenario.awaitUpdate(update)));
            return;
        }
        if (persons.size() < 20 || random.drawChance(0.2)) {
            String prefix = "r" + scenario.revision + "-";
            int personCount = random.nextInt(1, 4);
            scenario.importFile(prefix + ".csv", 1, row -> prefix + row % personCount);
            IntStream.range(0, personCount).forEach(index -> persons.add(prefix + index));
            return;
        }
        if (random.drawChance(0.25)) {
            String person = random.drawElement(persons);
            persons.remove(person);
            DatasetStatus status = scenario.replacePerson(person);
            tasks.add(client.startTask(() -> scenario.awaitDeletion(
                    new Deletion(DATASET, status.revision(), status.deletedRowCount(), Deletion.State.PENDING))));
            return;
        }
        List<String> selected = random.drawElements(persons, 2);
        persons.removeAll(selected);
        selected.stream()
                .map(person -> client.startTask(() -> {
                    Deletion deletion = scenario.submitDeletion(person);
                    assertThat(deletion.deletedRowCount()).isEqualTo(scenario.model.listPersonIds(person).length);
                    tasks.add(client.startTask(() -> scenario.awaitDeletion(deletion)));
                }))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private void copyDataset() {
        long minRevision = scenario.getStatus().revision();
        DeletionScenario.Export export =
                scenario.exportDataset(() -> client.sleepBetween(Duration.ofMillis(10), Duration.ofSeconds(3)));
        assertThat(export.session().revision()).isGreaterThanOrEqualTo(minRevision);
        if (copies.size() < 2) {
            String name = "copy-" + copies.size();
            scenario.restoreDataset(name, export);
            copies.put(name, export);
        }
    }

    /** A copy has rows that the original has deleted since, which the search for erased rows would find. */
    private void checkAndDeleteCopy(String name, DeletionScenario.Export export) {
        scenario.checkRestored(name, export);
        client.runWithRetries("delete", api -> api.deleteDataset(name, name));
        scenario.scripted.convergence.awaitStorage();
    }

    private void changeVersions() {
        if (random.drawChance(0.15)) {
            scenario.tryRollBack(scenario.getStatus().versions().getFirst().version());
        } else {
            scenario.awaitBuild(scenario.submitBuild());
        }
    }

    private void sendQuery(boolean includesUnindexed) {
        long minRevision = scenario.completeRevision;
        float[] probe = scenario.model
                .getRow(random.nextInt(scenario.model.countRows()))
                .vector();
        QueryRequest request = (random.nextBoolean() ? QueryRequest.createKnn(probe, 30) : DeletionScenario.ALL_ROWS)
                .withIncludeUnindexed(includesUnindexed)
                .withAttributes(updatesRows ? List.of("person") : null)
                .withFilter(
                        updatesRows && random.nextBoolean()
                                ? Filter.createIn("person", List.copyOf(renamedPersons))
                                : null);
        boolean isScan = random.drawChance(0.1);
        try {
            Answer answer = client.callNode(
                    client.drawNode(), api -> isScan ? api.runScan(DATASET, request) : api.runQuery(DATASET, request));
            assertThat(answer.revision()).isGreaterThanOrEqualTo(minRevision);
            answerChecks.add(() -> scenario.checkAnswer(request, answer));
        } catch (ApiException error) {
            assertThat(error.getCode().isRetryable()).as(error.toString()).isTrue();
        }
    }

    private void readRow() {
        long minRevision = scenario.completeRevision;
        long id = random.nextInt(10 * DeletionScenario.CHUNK_ROW_COUNT);
        try {
            assertThat(client.callNode(client.drawNode(), api -> api.getRow(DATASET, id))
                            .vector())
                    .isEqualTo(scenario.model.getRow(id).vector());
            assertThat(scenario.model.isDeleted(id, minRevision)).isFalse();
        } catch (ApiException error) {
            if (!error.getCode().isRetryable()) {
                assertThat(error.getCode()).isEqualTo(ErrorCode.NOT_FOUND);
                assertThat(persons).doesNotContain(scenario.model.getRow(id).person());
            }
        }
    }
}

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.ALL_ROWS;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.Deletion;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.UpdateRequest;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.EventLoop;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes restores with edits, merges, splits, compactions, exports, and added, drained and late workers. The operator applies all lost
 * edits, so the live rows must be those of a model that knows no restore. Only a removed file may return.
 */
class RestoreModelTest {
    private static final int FILE_COUNT = 16;
    private static final int FILE_ROW_COUNT = 40;
    private static final int ROUND_COUNT = 2;

    /** The person of each row that is not deleted, by id. */
    private final SortedMap<Long, String> persons = new TreeMap<>();

    private final Set<Long> removedFileIds = new TreeSet<>();
    private final List<String> addedWorkers = new ArrayList<>();
    private DeletionScenario scenario;
    private SimulatedCluster cluster;
    private Client client;
    private SimulationRandom random;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(
                Long.getLong("gngtree.restore.first-seed", 1), Long.getLong("gngtree.restore.last-seed", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoresNeitherLoseNorReviveRows(long seed) {
        scenario = new DeletionScenario(new ScriptedCluster(
                        new EventLoop(seed, null),
                        NodeFactory.PRODUCTION,
                        ScriptedCluster.createShape(3, 1),
                        DeletionModel.DIMENSION))
                .setChunkRowCount(FILE_ROW_COUNT / 4);
        cluster = scenario.cluster;
        client = scenario.client;
        random = cluster.getRandom();
        scenario.scripted.runUnchecked(() -> {
            importFiles();
            for (int round = 0; round < ROUND_COUNT; round++) {
                runOperations(random.nextInt(0, 4));
                Runnable restoreLog = cluster.backUpLog();
                addedWorkers.clear();
                if (random.drawChance(0.7)) {
                    addWorkers(random.nextInt(1, 5));
                }
                runOperations(random.nextInt(3, 10));
                if (random.drawChance(0.5)) {
                    moveSplitChunk();
                }
                restoreCatalog(restoreLog);
                scenario.scripted.convergence.runWithDeadline("the checks after a restore", this::checkNewVersion);
            }
        });
    }

    /** A version of the backup may need a removed file that the lost history has erased (K805), so after a removal only the new one is verified. */
    private void checkNewVersion() {
        long version = scenario.awaitBuild(scenario.submitBuild()).version();
        checkRows(readPersons());
        if (removedFileIds.isEmpty()) {
            scenario.verifyVersions();
        }
        assertThat(client.callWithRetries("verify", api -> api.verifyVersion(DATASET, version))
                        .problems())
                .isEmpty();
    }

    private void importFiles() {
        for (int index = 0; index < FILE_COUNT; index++) {
            String person = "p" + index;
            scenario.importFile(person + ".csv", 4, row -> row % 8 == 0 ? "shared" + row : person);
        }
        LongStream.range(0, scenario.model.countRows())
                .forEach(id -> persons.put(id, scenario.model.getRow(id).person()));
        scenario.scripted.convergence.waitUntilResolved(
                "merge", () -> scenario.listChunks().size() == 1 ? null : "pending");
        scenario.setRetention(random.nextInt(1, 3));
        buildVersion();
    }

    private void runOperations(int count) {
        List<Runnable> operations = List.of(
                () -> editPerson(drawPerson(), null),
                () -> editPerson(drawPerson(), scenario.createKey()),
                () -> editPerson(drawPerson(), drawPerson()),
                this::removeFile,
                this::buildVersion,
                this::drainWorker,
                () -> scenario.exportDataset(() -> {}),
                () -> client.sleep(Duration.ofSeconds(random.nextInt(10, 180))));
        for (int index = 0; index < count; index++) {
            random.drawElement(operations).run();
            checkRows(readPersons());
        }
    }

    /** Splits a chunk, drains the oldest workers, and waits until the replaced files are deleted. */
    private void moveSplitChunk() {
        removeFile();
        removeFile();
        drainWorker();
        drainWorker();
        client.sleep(Duration.ofSeconds(150));
    }

    /** In half of the cases the workers keep running, and so keep their caches. Until the late ones run, each request is refused or right. */
    private void restoreCatalog(Runnable restoreLog) {
        List<SimulatedNode> lateWorkers =
                cluster.listNodes(node -> addedWorkers.contains(node.getName()) && random.drawChance(0.9));
        lateWorkers.forEach(node -> node.getMachine().cutPower());
        List<SimulatedNode> coordinators = cluster.listNodes(node -> !node.isWorker());
        coordinators.forEach(node -> node.getMachine().cutPower());
        if (random.drawChance(0.5)) {
            cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        } else {
            // The file monitor would take the deletions that are still due for those of the restored catalog's files.
            client.sleep(Duration.ofSeconds(70));
        }
        restoreLog.run();
        cluster.getLogGroup().forceRecovery();
        cluster.listNodes(node -> !lateWorkers.contains(node)).forEach(cluster::startNode);
        scenario.scripted.adoptCluster();
        client.sleep(Duration.ofSeconds(random.nextInt(10, 180)));

        listPersons()
                .forEach(person -> tryRequest(api -> {
                    long expectedCount =
                            persons.values().stream().filter(person::equals).count();
                    Deletion dryRun = api.submitDeletion(
                            DATASET, new DeletionRequest(DeletionScenario.selectPersons(person), true), null);
                    long removedCount = persons.entrySet().stream()
                            .filter(row ->
                                    isRemoved(row.getKey()) && row.getValue().equals(person))
                            .count();
                    assertThat(dryRun.deletedRowCount())
                            .as("rows of " + person)
                            .isBetween(expectedCount - removedCount, expectedCount);
                }));
        if (random.drawChance(0.5)) {
            tryRequest(api -> api.recoverDeletions(DATASET, true, null));
        }
        for (SimulatedNode worker : lateWorkers) {
            cluster.startNode(worker);
            scenario.scripted.adoptCluster(worker);
        }
        client.sleep(Duration.ofSeconds(30));
        decideAboutLostEdits();
    }

    private void decideAboutLostEdits() {
        String key = scenario.createKey();
        scenario.scripted.convergence.runWithDeadline("decision", () -> {
            if (client.tryWithRetries("decide", ErrorCode.CONFLICT, api -> api.recoverDeletions(DATASET, true, key))
                    .isEmpty()) {
                assertThat(removedFileIds)
                        .as("the files that explain missing rows")
                        .isNotEmpty();
                client.callWithRetries("accept", api -> api.recoverDeletions(DATASET, true, true, key + "-accept"));
            }
        });
        // The leader replaces the lost chunks, which can fail a build.
        scenario.scripted.convergence.waitUntilResolved(
                "chunk recovery",
                () -> scenario.listChunks().stream()
                        .flatMap(chunk -> chunk.listBlobNames().stream())
                        .filter(name -> cluster.getNodes().stream()
                                .noneMatch(node -> cluster.hasIntactFile(node.getName(), name)))
                        .findFirst()
                        .orElse(null));
    }

    /** Runs {@code request} on a coordinator, which may refuse it. */
    private void tryRequest(Consumer<ClusterApi> request) {
        try {
            client.callNode(cluster.getNode("coordinator-0"), api -> {
                request.accept(api);
                return true;
            });
        } catch (ApiException error) {
            assertThat(error.getCode()).isIn(ErrorCode.UNAVAILABLE, ErrorCode.RECOVERY_REQUIRED, ErrorCode.CONFLICT);
        }
    }

    /** Deletes the rows of {@code person} if {@code newPerson} is null. */
    private void editPerson(String person, @Nullable String newPerson) {
        String key = scenario.createKey();
        Filter filter = DeletionScenario.selectPersons(person);
        if (newPerson == null) {
            scenario.awaitDeletion(client.callWithRetries(
                    "delete", api -> api.submitDeletion(DATASET, new DeletionRequest(filter, null), key)));
        } else {
            UpdateRequest request = new UpdateRequest(filter, ColumnValues.fromMap(Map.of("person", newPerson)), null);
            scenario.awaitUpdate(client.callWithRetries("update", api -> api.submitUpdate(DATASET, request, key)));
        }
        // An edit does not reach a removed file that no version has (K602), so the values of such rows are unknown from
        // here on.
        persons.replaceAll((id, value) -> !value.equals(person) ? value : isRemoved(id) ? "" : newPerson);
        persons.values().removeIf(Objects::isNull);
    }

    private void removeFile() {
        List<ImportedFile> files = client.callWithRetries("files", api -> api.listFiles(DATASET));
        long fileId = random.drawElement(files).id();
        String key = scenario.createKey();
        client.tryWithRetries("remove", ErrorCode.NOT_FOUND, api -> api.removeFile(DATASET, fileId, key));
        removedFileIds.add(fileId);
    }

    private void buildVersion() {
        scenario.awaitBuild(scenario.submitBuild());
    }

    private void addWorkers(int count) {
        for (int index = 0; index < count; index++) {
            cluster.addWorker("zone-0");
            addedWorkers.add(cluster.getNodes().getLast().getName());
        }
        scenario.scripted.convergence.awaitNodes();
        client.sleep(Duration.ofSeconds(20));
    }

    private void drainWorker() {
        List<String> workers = cluster.getCommittedCatalog().listAcceptingWorkers();
        if (workers.size() > Catalog.MAX_REPLICA_COUNT) {
            String key = scenario.createKey();
            client.runWithRetries("drain", api -> api.setDraining(workers.getFirst(), true, key));
        }
    }

    private String drawPerson() {
        return random.drawElement(listPersons());
    }

    private List<String> listPersons() {
        return persons.values().stream()
                .filter(person -> !person.isEmpty())
                .distinct()
                .toList();
    }

    private boolean isRemoved(long id) {
        return removedFileIds.contains(id / FILE_ROW_COUNT + 1);
    }

    private SortedMap<Long, String> readPersons() {
        QueryRequest request = ALL_ROWS.withAttributes(List.of("person")).withIncludeUnindexed(true);
        Answer answer = client.callWithRetries("query", api -> api.runQuery(DATASET, request));
        SortedMap<Long, String> actual = new TreeMap<>();
        for (int index = 0; index < answer.ids().length; index++) {
            actual.put(answer.ids()[index], (String)
                    answer.attributes().get("person").get(index));
        }
        return actual;
    }

    private void checkRows(SortedMap<Long, String> actual) {
        SortedMap<Long, String> expected = new TreeMap<>(persons);
        expected.keySet().removeIf(id -> isRemoved(id) && !actual.containsKey(id));
        expected.replaceAll((id, person) -> person.isEmpty() ? actual.get(id) : person);
        assertThat(actual).isEqualTo(expected);
    }
}

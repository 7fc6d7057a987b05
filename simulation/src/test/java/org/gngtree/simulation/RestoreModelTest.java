package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.ALL_ROWS;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.UpdateRequest;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes restores and forced recoveries with imports, edits, merges, splits, compactions, exports, and added, replaced and late workers. After each
 * operation, every retained version must have the rows of a {@link RestoreModel}. See journal/restore-simulation.md.
 */
class RestoreModelTest {
    private static final int FILE_COUNT = 16;
    private static final int FILE_ROW_COUNT = 40;
    private static final int ROUND_COUNT = 2;
    private static final QueryRequest QUERY = ALL_ROWS.withAttributes(List.of("person"));

    private final RestoreModel model = new RestoreModel();
    private final List<SimulatedNode> addedWorkers = new ArrayList<>();
    private final List<String> removedWorkers = new ArrayList<>();

    /** The versions that a lost history has retired. They may have lost their files for good (K360), but never answer wrongly. */
    private final Set<Long> retiredVersions = new HashSet<>();

    private boolean hasRemovedFiles;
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
                        ScriptedCluster.createLoop(seed),
                        NodeFactory.PRODUCTION,
                        ScriptedCluster.createShape(3, 1),
                        DeletionModel.DIMENSION))
                .setChunkRowCount(FILE_ROW_COUNT / 4);
        cluster = scenario.cluster;
        client = scenario.client;
        random = cluster.getRandom();
        scenario.scripted.runUnchecked(() -> {
            IntStream.range(0, FILE_COUNT).forEach(index -> importFile("p" + index, false));
            waitUntil("merge", () -> scenario.listChunks().size() == 1);
            scenario.setRetention(random.nextInt(1, 3));
            buildVersion();
            IntStream.range(0, ROUND_COUNT).forEach(_ -> runRound());
        });
    }

    private void runRound() {
        runOperations(random.nextInt(0, 4));
        boolean appliesEdits = random.drawChance(0.6);
        if (!appliesEdits) {
            // What is erased cannot return, so the result of a discard is known only for the rows of a pinned version.
            long version = buildVersion();
            client.callWithRetries("pin", api -> api.pinVersion(DATASET, version, null));
        }
        Backup backup = createBackup();
        addedWorkers.clear();
        boolean replacesWorkers = random.drawChance(0.5);
        addWorkers(replacesWorkers ? Catalog.MAX_REPLICA_COUNT + 1 : random.nextInt(0, 4));
        runOperations(random.nextInt(3, 10));
        if (replacesWorkers) {
            replaceWorkers(backup);
        }
        restoreBackup(random.drawChance(0.15) ? createBackup() : backup, appliesEdits);
        runOperation(() -> editPerson(drawPerson(), null));
        runOperation(this::buildVersion);
        scenario.scripted.convergence.runWithDeadline("verification", this::verifyVersions);
        if (random.drawChance(0.5)) {
            scenario.purgeOrphans();
        }
    }

    private void runOperations(int count) {
        List<Runnable> operations = List.of(
                () -> editPerson(drawPerson(), null),
                () -> editPerson(drawPerson(), scenario.createKey()),
                () -> editPerson(drawPerson(), drawPerson()),
                () -> importFile(drawPerson(), random.drawChance(0.5)),
                this::removeFile,
                this::buildVersion,
                this::drainWorker,
                this::exportDataset,
                () -> client.sleep(Duration.ofSeconds(random.nextInt(10, 180))));
        IntStream.range(0, count).forEach(_ -> runOperation(random.drawElement(operations)));
    }

    private void runOperation(Runnable operation) {
        scenario.scripted.convergence.runWithDeadline("operation", operation);
        scenario.scripted.convergence.runWithDeadline("queries", this::checkVersions);
    }

    private void checkVersions() {
        for (long version : listVersions()) {
            QueryRequest request = QUERY.withVersion(version);
            (retiredVersions.contains(version)
                            ? tryRequest(api -> api.runQuery(DATASET, request), ErrorCode.NOT_FOUND)
                            : client.tryWithRetries(
                                    "query", ErrorCode.NOT_FOUND, api -> api.runQuery(DATASET, request)))
                    .ifPresent(answer -> model.checkAnswer(answer, false));
        }
        model.checkAnswer(
                client.callWithRetries("query", api -> api.runQuery(DATASET, QUERY.withIncludeUnindexed(true))), true);
    }

    private void verifyVersions() {
        for (long version : listVersions()) {
            if (!retiredVersions.contains(version)) {
                assertThat(client.callWithRetries("verify", api -> api.verifyVersion(DATASET, version))
                                .problems())
                        .isEmpty();
            }
        }
    }

    /** The restore of the latest state is a forced recovery that loses no commit. */
    private Backup createBackup() {
        return new Backup(
                cluster.backUpLog(),
                cluster.getCommittedCatalog(),
                model.createBackup(),
                listVersions(),
                scenario.listChunks());
    }

    /** Until the decision, each request is refused or right. */
    private void restoreBackup(Backup backup, boolean appliesEdits) {
        List<String> persons = model.listPersons();
        List<Long> formerVersions = listVersions();
        backup.versions.stream()
                .filter(version -> !formerVersions.contains(version))
                .forEach(retiredVersions::add);
        backup.catalog.requireDataset(DATASET).versions().stream()
                .filter(version -> retiredVersions.contains(version.number()))
                .flatMap(version -> IntStream.range(0, version.shardCount())
                        .mapToObj(backup.catalog.getBuildKey(version.buildId())::getIndexName))
                .forEach(name ->
                        cluster.getTrace().expectLoggedError("index file " + name + " differs from the original"));
        List<SimulatedNode> lateWorkers = drawLateWorkers();
        lateWorkers.forEach(node -> node.getMachine().cutPower());
        switch (random.nextInt(0, 4)) {
            case 0 -> cluster.getNodes().forEach(node -> node.getMachine().cutPower());
            case 1 -> scenario.stopNodesCleanly();
            // The workers keep their caches.
            default ->
                cluster.listNodes(node -> !node.isWorker())
                        .forEach(node -> node.getMachine().cutPower());
        }
        backup.restoreLog.run();
        cluster.getLogGroup().forceRecovery();
        cluster.listNodes(node -> !lateWorkers.contains(node)).forEach(cluster::startNode);
        scenario.scripted.adoptCluster();
        if (appliesEdits) {
            model.restoreWithEdits(backup.model);
        } else {
            model.restoreWithoutEdits(backup.model);
        }
        removedWorkers.stream()
                .filter(cluster.getCommittedCatalog().members()::containsKey)
                .toList()
                .forEach(this::removeWorker);

        // The late workers start after a random time.
        client.sleep(Duration.ofSeconds(random.nextInt(10, 180)));
        checkUndecidedRequests(persons);
        if (random.drawChance(0.5)) {
            tryRequest(api -> api.recoverDeletions(DATASET, appliesEdits, null));
        }
        for (SimulatedNode worker : lateWorkers) {
            cluster.startNode(worker);
            scenario.scripted.adoptCluster(worker);
        }
        scenario.scripted.convergence.awaitNodes();
        checkUndecidedRequests(persons);
        decideAboutLostEdits(appliesEdits);
        assertThat(listVersions())
                .as("the versions that both histories retain")
                .containsAll(backup.versions.stream()
                        .filter(version -> !retiredVersions.contains(version))
                        .toList());
        runOperation(() -> {});
    }

    private void checkUndecidedRequests(List<String> persons) {
        for (String person : persons) {
            DeletionRequest dryRun = new DeletionRequest(DeletionScenario.selectPersons(person), true);
            tryRequest(api -> api.submitDeletion(DATASET, dryRun, null))
                    .ifPresent(deletion -> model.checkRowCount(person, deletion.deletedRowCount()));
        }
        tryRequest(api -> api.runQuery(DATASET, QUERY.withIncludeUnindexed(true)))
                .ifPresent(answer -> model.checkAnswer(answer, true));
    }

    /** Returns most of the added workers, or the holders of one chunk. */
    private List<SimulatedNode> drawLateWorkers() {
        if (random.drawChance(0.4)) {
            return addedWorkers.stream().filter(_ -> random.drawChance(0.9)).toList();
        }
        String name = random.drawElement(scenario.listChunks()).blobName();
        return cluster.listNodes(node -> cluster.hasIntactFile(node.getName(), name));
    }

    private void decideAboutLostEdits(boolean appliesEdits) {
        String key = scenario.createKey();
        scenario.scripted.convergence.runWithDeadline("decision", () -> {
            if (client.tryWithRetries(
                            "decide", ErrorCode.CONFLICT, api -> api.recoverDeletions(DATASET, appliesEdits, key))
                    .isEmpty()) {
                assertThat(hasRemovedFiles)
                        .as("a removal explains missing rows")
                        .isTrue();
                client.callWithRetries(
                        "accept", api -> api.recoverDeletions(DATASET, appliesEdits, true, key + "-accept"));
            }
        });
        // The leader replaces the lost chunks, which can fail a build.
        waitUntil(
                "chunk recovery",
                () -> scenario.listChunks().stream()
                        .flatMap(chunk -> chunk.listBlobNames().stream())
                        .allMatch(this::isStored));
    }

    /** Returns nothing if the node refuses {@code request} because of the recovery, or with one of {@code otherCodes}. */
    private <T> Optional<T> tryRequest(Function<ClusterApi, T> request, ErrorCode... otherCodes) {
        try {
            return Optional.of(client.callNode(cluster.getNode("coordinator-0"), request));
        } catch (ApiException error) {
            if (!List.of(otherCodes).contains(error.getCode())) {
                assertThat(error.getCode())
                        .as(error.getMessage())
                        .isIn(ErrorCode.UNAVAILABLE, ErrorCode.RECOVERY_REQUIRED, ErrorCode.CONFLICT);
            }
            return Optional.empty();
        }
    }

    /** Every eighth row belongs to a person that all files share, unless the file {@code replacesRows} of {@code person}. */
    private void importFile(String person, boolean replacesRows) {
        String name = scenario.createKey() + ".csv";
        int firstIndex = scenario.model.countRows();
        scenario.addRows(4, row -> row % 8 == 0 && !replacesRows ? "shared" + row : person);
        long importId = scenario.uploadFile(name, firstIndex, 4, replacesRows ? "person" : null);
        long revision = client.callWithRetries("commit", api -> api.commitImport(importId, 4))
                .revision();
        if (replacesRows) {
            scenario.awaitDeletion(client.callWithRetries("poll", api -> api.getDeletion(DATASET, revision)));
            model.editPerson(person, null, scenario.getStatus().versions());
        }
        long firstId = listFiles().getLast().firstId();
        for (int row = 0; row < FILE_ROW_COUNT; row++) {
            model.addRow(
                    firstId + row,
                    name,
                    DeletionModel.createLabel(firstIndex + row),
                    scenario.model.getRow(firstIndex + row).person());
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
        model.editPerson(person, newPerson, scenario.getStatus().versions());
    }

    private void removeFile() {
        ImportedFile file = random.drawElement(
                listFiles().stream().filter(listed -> !listed.removed()).toList());
        String key = scenario.createKey();
        client.tryWithRetries("remove", ErrorCode.NOT_FOUND, api -> api.removeFile(DATASET, file.id(), key));
        model.removeFile(file.name());
        hasRemovedFiles = true;
    }

    private long buildVersion() {
        long version = scenario.awaitBuild(scenario.submitBuild()).version();
        model.recordVersion(version);
        return version;
    }

    private void exportDataset() {
        String copy = scenario.createKey();
        scenario.restoreDataset(copy, scenario.exportDataset(() -> {}));
        model.checkExport(client.callWithRetries("query", api -> api.runQuery(copy, QUERY.withIncludeUnindexed(true))));
        client.runWithRetries("delete", api -> api.deleteDataset(copy, copy + "-delete"));
    }

    private void addWorkers(int count) {
        for (int index = 0; index < count; index++) {
            cluster.addWorker("zone-0");
            addedWorkers.add(cluster.getNodes().getLast());
        }
        scenario.scripted.convergence.awaitNodes();
    }

    private void drainWorker() {
        List<String> workers = cluster.getCommittedCatalog().listAcceptingWorkers();
        if (workers.size() > Catalog.MAX_REPLICA_COUNT && !addedWorkers.contains(cluster.getNode(workers.getFirst()))) {
            startDrain(workers.getFirst());
        }
    }

    private void startDrain(String worker) {
        String key = scenario.createKey();
        client.runWithRetries("drain", api -> api.setDraining(worker, true, key));
    }

    /** Splits a chunk, moves all files to the added workers, and waits until the replaced chunks of {@code backup} are deleted. */
    private void replaceWorkers(Backup backup) {
        runOperation(this::removeFile);
        List<SimulatedNode> oldWorkers = cluster.listNodes(node -> node.isWorker() && !addedWorkers.contains(node));
        oldWorkers.forEach(worker -> startDrain(worker.getName()));
        oldWorkers.forEach(worker -> scenario.scripted.convergence.awaitDrain(worker.getName()));
        waitUntil(
                "deletion",
                () -> backup.chunks.stream()
                        .map(Chunk::blobName)
                        .allMatch(name -> cluster.getCommittedCatalog().blobs().containsKey(name) || !isStored(name)));
        if (random.drawChance(0.4)) {
            oldWorkers.forEach(cluster::retireNode);
            oldWorkers.stream().map(SimulatedNode::getName).forEach(removedWorkers::add);
            oldWorkers.stream().map(SimulatedNode::getName).forEach(this::removeWorker);
        }
    }

    /** The removal is refused while the worker counts as alive. */
    private void removeWorker(String name) {
        waitUntil("removal", () -> {
            String key = scenario.createKey();
            tryRequest(
                    api -> {
                        api.removeNode(name, true, key);
                        return true;
                    },
                    ErrorCode.NOT_FOUND);
            return !cluster.getCommittedCatalog().members().containsKey(name);
        });
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        scenario.scripted.convergence.waitUntilResolved(description, () -> condition.getAsBoolean() ? null : "pending");
    }

    private boolean isStored(String fileName) {
        return cluster.getNodes().stream().anyMatch(node -> cluster.hasIntactFile(node.getName(), fileName));
    }

    private String drawPerson() {
        return random.drawElement(model.listPersons());
    }

    private List<ImportedFile> listFiles() {
        return client.callWithRetries("files", api -> api.listFiles(DATASET));
    }

    private List<Long> listVersions() {
        return scenario.getStatus().versions().stream()
                .map(DatasetStatus.Version::version)
                .toList();
    }

    private record Backup(
            Runnable restoreLog, Catalog catalog, RestoreModel.Backup model, List<Long> versions, List<Chunk> chunks) {}
}

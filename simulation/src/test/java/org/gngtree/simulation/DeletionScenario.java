package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.api.Answer;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.Deletion;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ErasureStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExportSession;
import org.gngtree.api.Filter;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.OrphanedFile;
import org.gngtree.api.PartDigests;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.StoredRow;
import org.gngtree.api.Update;
import org.gngtree.api.UpdateRequest;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.core.data.Buffers;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.jspecify.annotations.Nullable;

/** The clients of a dataset of persons. Imports and removals must not overlap other changes, so that their revisions are known. */
final class DeletionScenario {
    static final String DATASET = "persons";
    static final int DIMENSION = DeletionModel.DIMENSION;
    static final QueryRequest ALL_ROWS = QueryRequest.createRadius(new float[DIMENSION], 100);
    static final int CHUNK_ROW_COUNT = 200;

    private static final DatasetSchema SCHEMA = new DatasetSchema(
            DIMENSION,
            List.of(),
            null,
            List.of(new AttributeDefinition("person", AttributeDefinition.Type.STRING)),
            false);

    final ScriptedCluster scripted;
    final SimulatedCluster cluster;
    final Client client;
    final DeletionModel model;

    /** The revision of the last change that has been committed, and of the last deletion that is complete. */
    long revision;

    long completeRevision;

    private final Map<Long, BuildStatus> buildsByVersion = new HashMap<>();
    private int chunkRowCount = CHUNK_ROW_COUNT;
    private int keyCount;
    private long lastFileId;

    DeletionScenario(ScriptedCluster scripted) {
        this(scripted, new DeletionModel());
    }

    DeletionScenario(ScriptedCluster scripted, DeletionModel model) {
        this.model = model;
        this.scripted = scripted;
        cluster = scripted.cluster;
        client = scripted.client;
    }

    DeletionScenario setChunkRowCount(int rowCount) {
        chunkRowCount = rowCount;
        return this;
    }

    static Filter selectPersons(String... persons) {
        return Filter.createIn("person", List.of(persons));
    }

    /** Runs {@code checks} on one version of 2,000 rows. Each of p0 to p39 has 50 consecutive ids, apart from those of "scattered". */
    void runWithVersion(Runnable checks) {
        scripted.runUnchecked(() -> {
            importFile("base.csv", 10, row -> row % 23 == 11 ? "scattered" : "p" + row / 50);
            buildVersion();
            checks.run();
        });
    }

    /** Imports {@code name} with {@code chunkCount} chunks. {@code personFunction} maps a row index of the file to its person. */
    void importFile(String name, int chunkCount, IntFunction<String> personFunction) {
        long firstId = model.countRows();
        addRows(chunkCount, personFunction);
        assertThat(sendFile(name, firstId, chunkCount).revision()).isEqualTo(revision);
    }

    /** Imports one chunk without labels and attributes, which the model does not get. */
    void importPlainFile(String name, int rowCount) {
        String key = createKey();
        ImportRequest request = new ImportRequest(DIMENSION, 0, null, Map.of(name, "rows of " + name), false);
        long importId = client.callWithRetries("begin", api -> api.beginImport(DATASET, request, key))
                .id();
        ByteBuffer vectors = Buffers.allocate(rowCount * DIMENSION * Float.BYTES);
        new SplittableRandom(name.hashCode())
                .doubles(rowCount * DIMENSION)
                .forEach(value -> vectors.putFloat((float) value));
        client.runWithRetries("upload", api -> api.uploadChunk(importId, 0, name, vectors.array()));
        client.callWithRetries("commit", api -> api.commitImport(importId, 1));
    }

    /** Gives {@code person} to the rows that have none, without the model. */
    Update backfillPerson(String person) {
        String key = createKey();
        UpdateRequest request = new UpdateRequest(
                Filter.fromMap(Map.of("person", Map.of("exists", false))),
                ColumnValues.fromMap(Map.of("person", person)),
                null);
        return awaitUpdate(client.callWithRetries("backfill", api -> api.submitUpdate(DATASET, request, key)));
    }

    /** Adds the rows of the next import to the model. */
    void addRows(int chunkCount, IntFunction<String> personFunction) {
        long firstId = model.countRows();
        revision++;
        lastFileId++;
        for (int row = 0; row < chunkCount * chunkRowCount; row++) {
            float[] vector = new float[DIMENSION];
            SplittableRandom random = new SplittableRandom(firstId + row);
            IntStream.range(0, DIMENSION).forEach(axis -> vector[axis] = random.nextFloat());
            model.addRow(vector, personFunction.apply(row), lastFileId, revision);
        }
    }

    /** Sends rows of the model as a file with a fingerprint. */
    DatasetStatus sendFile(String name, long firstId, int chunkCount) {
        long importId = uploadFile(name, firstId, chunkCount, null);
        return client.callWithRetries("commit", api -> api.commitImport(importId, chunkCount));
    }

    /** Imports one chunk of {@code person} in place of that person's rows. */
    DatasetStatus replacePerson(String person) {
        long firstId = model.countRows();
        long expectedCount = Arrays.stream(model.listPersonIds(person))
                .filter(id -> !model.isDeleted(id, revision))
                .count();
        addRows(1, _ -> person);
        model.recordDeletion(person, revision, firstId);
        long importId = uploadFile("enrolment-" + revision, firstId, 1, "person");
        DatasetStatus status = client.callWithRetries("commit", api -> api.commitImport(importId, 1));
        assertThat(status.revision()).isEqualTo(revision);
        assertThat(status.deletedRowCount()).isEqualTo(expectedCount);
        return status;
    }

    /** Returns the id of the open import. */
    long uploadFile(String name, long firstId, int chunkCount, @Nullable String replaceBy) {
        return uploadFile(name, firstId, chunkCount, replaceBy, false);
    }

    long uploadFile(String name, long firstId, int chunkCount, @Nullable String replaceBy, boolean replacesFile) {
        return uploadFile(name, "rows from " + firstId, firstId, chunkCount, replaceBy, replacesFile);
    }

    long uploadFile(
            String name,
            String fingerprint,
            long firstId,
            int chunkCount,
            @Nullable String replaceBy,
            boolean replacesFile) {
        String key = createKey();
        ImportRequest request = new ImportRequest(DIMENSION, 0, null, Map.of(name, fingerprint), false)
                .withSchema(SCHEMA)
                .withReplaceBy(replaceBy)
                .withFilePolicy(replacesFile, false);
        long importId = client.callWithRetries("begin", api -> api.beginImport(DATASET, request, key))
                .id();
        IntStream.range(0, chunkCount).forEach(index -> {
            long[] ids = LongStream.range(0, chunkRowCount)
                    .map(row -> firstId + (long) index * chunkRowCount + row)
                    .toArray();
            ByteBuffer vectors = Buffers.allocate(ids.length * DIMENSION * Float.BYTES);
            Arrays.stream(ids).forEach(id -> vectors.put(encodeVector(id)));
            ChunkColumns columns = new ChunkColumns(
                    Arrays.stream(ids).mapToObj(DeletionModel::createLabel).toList(),
                    Map.of(
                            "person",
                            Arrays.stream(ids)
                                    .<Object>mapToObj(id -> model.getRow(id).person())
                                    .toList()));
            client.runWithRetries("upload", api -> api.uploadChunk(importId, index, name, vectors.array()));
            client.runWithRetries("columns", api -> api.uploadColumns(importId, index, columns));
        });
        return importId;
    }

    byte[] encodeVector(long id) {
        ByteBuffer bytes = Buffers.allocate(DIMENSION * Float.BYTES);
        bytes.asFloatBuffer().put(model.getRow(id).vector());
        return bytes.array();
    }

    void removeFile(long fileId) {
        String key = createKey();
        client.callWithRetries("remove", api -> api.removeFile(DATASET, fileId, key));
        model.recordRemoval(fileId, ++revision);
    }

    /** Returns once the deletion is committed. */
    Deletion submitDeletion(String... persons) {
        String key = createKey();
        Deletion deletion = client.callWithRetries(
                "delete", api -> api.submitDeletion(DATASET, new DeletionRequest(selectPersons(persons), null), key));
        recordDeletion(deletion, persons);
        return deletion;
    }

    void recordDeletion(Deletion deletion, String... persons) {
        Arrays.stream(persons).forEach(person -> model.recordDeletion(person, deletion.revision(), model.countRows()));
        revision = Math.max(revision, deletion.revision());
    }

    /** Renames a person, and returns once that is committed. */
    Update submitUpdate(String person, String newPerson, @Nullable String label) {
        String key = createKey();
        long[] ids = Arrays.stream(model.listPersonIds(person))
                .filter(id -> !model.isDeleted(id, revision))
                .toArray();
        Map<String, String> values =
                label == null ? Map.of("person", newPerson) : Map.of("person", newPerson, "label", label);
        Update update = client.callWithRetries(
                "update",
                api -> api.submitUpdate(
                        DATASET, new UpdateRequest(selectPersons(person), ColumnValues.fromMap(values), null), key));
        assertThat(update.updatedRowCount()).isEqualTo(ids.length);
        model.recordUpdate(ids, update.revision(), newPerson, label);
        revision = Math.max(revision, update.revision());
        return update;
    }

    Update updatePerson(String person, String newPerson, @Nullable String label) {
        return awaitUpdate(submitUpdate(person, newPerson, label));
    }

    Update awaitUpdate(Update submitted) {
        Update update = submitted;
        while (update.state() == Deletion.State.PENDING) {
            client.sleep(Duration.ofSeconds(1));
            update = client.callWithRetries("poll", api -> api.getUpdate(DATASET, submitted.revision()));
        }
        assertThat(update.updatedRowCount()).isEqualTo(submitted.updatedRowCount());
        completeRevision = Math.max(completeRevision, update.revision());
        return update;
    }

    static QueryRequest createPersonQuery(String... persons) {
        return ALL_ROWS.withFilter(selectPersons(persons)).withAttributes(List.of("person"));
    }

    /** Checks a search and a scan for {@code persons} in each version, and a search of the unindexed rows. */
    void checkPersons(String... persons) {
        QueryRequest query = createPersonQuery(persons);
        List<QueryRequest> requests = new ArrayList<>(List.of(query.withIncludeUnindexed(true)));
        getStatus().versions().forEach(version -> requests.add(query.withVersion(version.version())));
        for (QueryRequest request : requests) {
            checkAnswer(request, client.callNode(client.drawNode(), api -> api.runQuery(DATASET, request)));
            checkAnswer(request, client.callWithRetries("scan", api -> api.runScan(DATASET, request)));
        }
    }

    List<Edit> listEdits() {
        return cluster.getCommittedCatalog()
                .requireDataset(DATASET)
                .input()
                .edits()
                .edits();
    }

    Deletion deletePersons(String... persons) {
        return awaitDeletion(submitDeletion(persons));
    }

    Deletion awaitDeletion(Deletion submitted) {
        Deletion deletion = submitted;
        while (deletion.state() == Deletion.State.PENDING) {
            client.sleep(Duration.ofSeconds(1));
            deletion = client.callWithRetries("poll", api -> api.getDeletion(DATASET, submitted.revision()));
        }
        assertThat(deletion.deletedRowCount()).isEqualTo(submitted.deletedRowCount());
        if (deletion.deletedRowCount() > 0) {
            completeRevision = Math.max(completeRevision, deletion.revision());
        }
        return deletion;
    }

    long submitBuild() {
        String key = createKey();
        BuildRequest request = new BuildRequest(1L, cluster.getRandom().nextInt(1, 30), 16);
        return client.callWithRetries("submit", api -> api.submitBuild(DATASET, request, key))
                .id();
    }

    BuildStatus awaitBuild(long buildId) {
        BuildStatus build = scripted.builds.awaitBuild(buildId);
        buildsByVersion.put(build.version(), build);
        return build;
    }

    /** Builds a version and checks its digest. */
    BuildStatus buildVersion() {
        BuildStatus build = awaitBuild(submitBuild());
        model.checkDigest(build);
        return build;
    }

    /** Exports part by part. {@code pause} runs before each request. */
    Export exportDataset(Runnable pause) {
        String key = createKey();
        ExportSession session = client.callWithRetries("export", api -> api.beginExport(DATASET, key));
        List<byte[]> parts = IntStream.range(0, session.partNames().size())
                .mapToObj(index -> {
                    pause.run();
                    return client.callWithRetries("download", api -> api.getExportPart(DATASET, session.id(), index));
                })
                .toList();
        pause.run();
        PartDigests digests = new PartDigests(
                parts.stream().map(part -> PartDigests.computeDigest(part, 0)).toList());
        byte[] manifest =
                client.callWithRetries("manifest", api -> api.createExportManifest(DATASET, session.id(), digests));
        client.runWithRetries("end", api -> api.endExport(DATASET, session.id()));
        return new Export(session, parts, manifest);
    }

    DatasetStatus restoreDataset(String dataset, Export export) {
        String key = createKey();
        long id = client.callWithRetries("restore", api -> api.beginRestore(dataset, export.manifest, key))
                .id();
        IntStream.range(0, export.parts.size())
                .forEach(index -> client.runWithRetries(
                        "upload", api -> api.uploadRestorePart(dataset, id, index, export.parts.get(index))));
        return client.callWithRetries("commit", api -> api.commitImport(id, export.parts.size()));
    }

    /** Compares the rows of a restored and built {@code dataset} with those of the model at the revision of {@code export}. */
    void checkRestored(String dataset, Export export) {
        long exportRevision = export.session.revision();
        String key = createKey();
        BuildStatus build = scripted.builds.awaitBuild(client.callWithRetries(
                        "submit", api -> api.submitBuild(dataset, new BuildRequest(1L, 3, 16), key))
                .id());
        model.checkDigest(build, exportRevision);
        QueryRequest request = ALL_ROWS.withMinVersion(build.version()).withAttributes(List.of("person"));
        model.checkAnswer(
                request,
                client.callWithRetries("query", api -> api.runQuery(dataset, request)),
                exportRevision,
                exportRevision);
    }

    /** Returns false if {@code version} is retired. */
    boolean tryRollBack(long version) {
        String key = createKey();
        long nextVersion = Collections.max(buildsByVersion.keySet()) + 1;
        return client.tryWithRetries(
                        "rollback", ErrorCode.NOT_FOUND, api -> api.rollBackDataset(DATASET, version, true, key))
                .map(_ -> buildsByVersion.put(nextVersion, buildsByVersion.get(version)) == null)
                .isPresent();
    }

    DatasetStatus getStatus() {
        return client.callWithRetries("status", api -> api.getDataset(DATASET));
    }

    List<BuildStatus> listBuilds() {
        return List.copyOf(buildsByVersion.values());
    }

    void checkAnswer(QueryRequest request, Answer answer) {
        model.checkAnswer(request, answer, buildsByVersion.get(answer.version()));
    }

    /** Checks each kind of read of each retained version, without a retry. */
    void checkReads(SimulatedNode node) {
        float[] lower = new float[DIMENSION];
        float[] upper = new float[DIMENSION];
        Arrays.fill(upper, 0.8f);
        for (Version version :
                cluster.getCommittedCatalog().requireDataset(DATASET).versions()) {
            for (QueryRequest query : List.of(
                    ALL_ROWS,
                    QueryRequest.createKnn(model.getRow(0).vector(), 10),
                    QueryRequest.createBox(lower, upper))) {
                QueryRequest request = query.withVersion(version.number());
                for (Answer answer : List.of(
                        client.callNode(node, api -> api.runQuery(DATASET, request)),
                        client.callNode(node, api -> api.runScan(DATASET, request)))) {
                    assertThat(answer.revision()).isGreaterThanOrEqualTo(completeRevision);
                    checkAnswer(request, answer);
                }
            }
        }
        for (long id = 0; id < model.countRows(); id += 37) {
            checkRow(node, id);
        }
    }

    private void checkRow(SimulatedNode node, long id) {
        if (model.isDeleted(id, revision)) {
            assertThatThrownBy(() -> client.callNode(node, api -> api.getRow(DATASET, id)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
        } else if (!model.isRemoved(id, revision)) {
            StoredRow row = client.callNode(node, api -> api.getRow(DATASET, id));
            assertThat(row.vector()).isEqualTo(model.getRow(id).vector());
            assertThat(row.attributes())
                    .containsEntry("person", model.getValues(id, revision).person());
        }
    }

    void verifyVersions() {
        for (DatasetStatus.Version version : getStatus().versions()) {
            assertThat(client.callWithRetries("verify", api -> api.verifyVersion(DATASET, version.version()))
                            .problems())
                    .isEmpty();
        }
    }

    ErasureStatus getErasureStatus() {
        return client.callWithRetries("erasure", api -> api.getErasureStatus(DATASET));
    }

    /** Waits for the status that reports the erasure, and then searches every file for the vectors and labels of the deleted rows. */
    void awaitErasure() {
        scripted.convergence.waitUntilResolved(
                "erasure",
                () -> Optional.of(getErasureStatus())
                        .filter(status -> status.pendingRowCount() > 0)
                        .map(ErasureStatus::toString)
                        .orElse(null));
        assertThat(findDeletedRows()).isEmpty();
    }

    /** Returns the names of the files with the vector or the label of a deleted row, of which it samples every seventh. */
    List<String> findDeletedRows() {
        List<String> patterns = LongStream.range(0, model.countRows())
                .filter(id -> id % 7 == 0 && model.isDeleted(id, revision))
                .boxed()
                .flatMap(id -> Stream.of(
                        new String(encodeVector(id), StandardCharsets.ISO_8859_1), DeletionModel.createLabel(id)))
                .toList();
        return findFiles(patterns);
    }

    /** Returns the names of the files that contain one of {@code patterns}. */
    List<String> findFiles(List<String> patterns) {
        Map<String, String> contentsByName = new TreeMap<>();
        cluster.getNodes()
                .forEach(node -> node.getMachine()
                        .getDisk()
                        .getFiles()
                        .forEach((name, file) -> contentsByName.put(
                                node.getName() + "/" + name,
                                new String(file.getContents(), StandardCharsets.ISO_8859_1))));
        return contentsByName.keySet().stream()
                .filter(name -> patterns.stream().anyMatch(contentsByName.get(name)::contains))
                .toList();
    }

    List<Chunk> listChunks() {
        return cluster.getCommittedCatalog().requireDataset(DATASET).input().listChunks(Long.MAX_VALUE);
    }

    void setRetention(int versionCount) {
        client.callWithRetries("retention", api -> api.setRetention(DATASET, versionCount, null));
    }

    void destroyFile(String name) {
        cluster.getNodes().forEach(node -> node.getMachine().getDisk().destroyFile(name));
    }

    /** Stops all nodes so that no deleted file returns, as it can after a power loss. */
    void stopNodesCleanly() {
        for (SimulatedNode node : cluster.getNodes()) {
            var files = node.getMachine().getDisk().copyFiles();
            node.getMachine().cutPower();
            node.getMachine().getDisk().replaceFiles(files);
        }
    }

    void forceRecovery(Runnable restoreLog, List<String> absentWorkers) {
        cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        restoreLog.run();
        cluster.getLogGroup().forceRecovery();
        cluster.listNodes(node -> !absentWorkers.contains(node.getName())).forEach(cluster::startNode);
        scripted.adoptCluster();
    }

    Deletion recoverDeletions(boolean applies) {
        List<Deletion> results = new ArrayList<>();
        scripted.convergence.runWithDeadline(
                "decision",
                () -> results.add(
                        client.callWithRetries("recover", api -> api.recoverDeletions(DATASET, applies, "decision"))));
        client.sleep(Duration.ofSeconds(3));
        return results.getFirst();
    }

    void purgeOrphans() {
        client.callWithRetries("list", ClusterApi::listOrphanedFiles).files().stream()
                .map(OrphanedFile::ownerId)
                .distinct()
                .forEach(ownerId -> client.callWithRetries("purge", api -> api.purgeOrphanedFiles(ownerId)));
    }

    Runnable isolateNode(String name) {
        return cluster.getNetwork().addPartition((source, target) -> source.equals(name) != target.equals(name));
    }

    String createKey() {
        return "key-" + keyCount++;
    }

    /** Destroys two shards of each version. Their rebuild is bit for bit, which needs exactly the rows of that version. */
    void checkShardRepair() {
        cluster.getCommittedCatalog().blobs().keySet().stream()
                .filter(name -> BlobKind.INDEX.matchesName(name) && BlobNames.getIndex(name) < 2)
                .flatMap(name -> Stream.of(name, BlobNames.getSiblingName(name, BlobKind.ROWS)))
                .forEach(this::destroyFile);
        scripted.convergence.awaitStorage();
        verifyVersions();
        checkReads(client.drawNode());
    }

    record Export(ExportSession session, List<byte[]> parts, byte[] manifest) {}
}

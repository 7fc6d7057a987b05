package org.gngtree.system.workload;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.Filter;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.LoadRequest;
import org.gngtree.api.PartDigests;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.UpdateRequest;
import org.gngtree.system.history.DeletionPlan;
import org.gngtree.system.history.HistoryHeader;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.OperationType;
import org.gngtree.system.history.Request;
import org.gngtree.system.history.RowBatch;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Creates the requests for one dataset. Each request that takes an idempotency key gets a new one. Thread-safe. */
public final class Requests {

    private final String datasetPath;
    private final String scheduledDatasetPath;
    private final int dimension;

    public Requests(String dataset, int dimension) {

        this.datasetPath = "/v1/datasets/" + dataset;
        this.scheduledDatasetPath = datasetPath + HistoryHeader.SCHEDULED_DATASET_SUFFIX;
        this.dimension = dimension;
    }

    public Request beginImport(RowBatch rows) {
        // The workload loads one file repeatedly, so it allows duplicates.
        ImportRequest request = new ImportRequest(dimension, rows.rowCount(), null, null, true);
        JsonNode body = toJson(
                rows.labelled()
                        ? request.withSchema(
                                new DatasetSchema(dimension, List.of(), null, RowBatch.ATTRIBUTE_COLUMNS, false))
                        : request);
        return new Request(OperationType.BEGIN_IMPORT, "POST", datasetPath + "/imports", null, createKey(), body, null);
    }

    public Request uploadChunk(long importId, int chunkIndex, RowBatch rows) {
        String path = "/v1/imports/" + importId + "/chunks/" + chunkIndex;
        return new Request(OperationType.UPLOAD_CHUNK, "PUT", path, null, null, null, rows);
    }

    public Request uploadLabels(long importId, int chunkIndex, RowBatch rows) {
        String path = "/v1/imports/" + importId + "/chunks/" + chunkIndex + "/labels";
        Map<String, List<@Nullable Object>> attributes = new TreeMap<>();
        RowBatch.ATTRIBUTE_COLUMNS.forEach(column -> attributes.put(
                column.name(),
                LongStream.range(0, rows.rowCount())
                        .<@Nullable Object>mapToObj(offset -> rows.findValue(column.name(), offset))
                        .toList()));
        JsonNode body = toJson(new ChunkColumns(
                LongStream.range(0, rows.rowCount()).mapToObj(rows::getLabel).toList(), attributes));
        return new Request(OperationType.UPLOAD_LABELS, "PUT", path, null, null, body, null);
    }

    public Request loadFile(long importId, String location, long rowCount) {
        JsonNode body =
                toJson(Map.of("files", List.of(new LoadRequest.SourceFile(location, location, null, rowCount))));
        return new Request(
                OperationType.LOAD_FILE, "POST", "/v1/imports/" + importId + "/load", null, null, body, null);
    }

    public Request commitImport(long importId, int chunkCount, RowBatch rows) {
        String path = "/v1/imports/" + importId + "/commit?chunk_count=" + chunkCount;
        return new Request(OperationType.COMMIT_IMPORT, "POST", path, null, null, null, rows);
    }

    public Request abortImport(long importId) {
        return createWithoutBody(OperationType.ABORT_IMPORT, "DELETE", "/v1/imports/" + importId, null);
    }

    /** {@code rows} must start at row 0. */
    public Request generateRows(RowBatch rows) {
        return createGeneration(OperationType.GENERATE, datasetPath, rows);
    }

    public Request removeFile(long fileId) {
        return new Request(
                OperationType.REMOVE_FILE, "DELETE", datasetPath + "/files/" + fileId, fileId, createKey(), null, null);
    }

    /** Deletes the rows with {@code labels}, as the deletion with {@code index}. */
    public Request deleteRows(long index, List<String> labels) {
        JsonNode body = toJson(new DeletionRequest(Filter.createIn("label", labels), null));
        return new Request(
                OperationType.DELETE_ROWS, "POST", datasetPath + "/deletions", index, createKey(), body, null);
    }

    /** Changes the label of row {@code id} as the {@link DeletionPlan} states. */
    public Request updateRow(long id) {
        JsonNode body = toJson(new UpdateRequest(
                Filter.createEqual("label", DeletionPlan.ROWS.getLabel(id)),
                ColumnValues.fromMap(Map.of("label", DeletionPlan.getCorrectedLabel(id))),
                null));
        return new Request(OperationType.UPDATE_ROWS, "POST", datasetPath + "/updates", id, createKey(), body, null);
    }

    public Request getDeletion(long revision) {
        return createWithoutBody(OperationType.GET_DELETION, "GET", datasetPath + "/deletions/" + revision, revision);
    }

    public Request beginExport() {
        return new Request(OperationType.BEGIN_EXPORT, "POST", datasetPath + "/exports", null, createKey(), null, null);
    }

    public Request getExportPart(long exportId, int partIndex) {
        String path = datasetPath + "/exports/" + exportId + "/parts/" + partIndex;
        return createWithoutBody(OperationType.DOWNLOAD_EXPORT_FILE, "GET", path, exportId);
    }

    public Request createExportManifest(long exportId, PartDigests digests) {
        String path = datasetPath + "/exports/" + exportId + "/manifest";
        return new Request(OperationType.DOWNLOAD_EXPORT_FILE, "POST", path, exportId, null, toJson(digests), null);
    }

    public Request endExport(long exportId) {
        return createWithoutBody(OperationType.END_EXPORT, "DELETE", datasetPath + "/exports/" + exportId, exportId);
    }

    public Request beginRestore(byte[] manifest) {
        return new Request(
                OperationType.BEGIN_RESTORE,
                "POST",
                datasetPath + "/restores",
                null,
                createKey(),
                toJson(manifest),
                null);
    }

    public Request uploadRestorePart(long importId, int partIndex, byte[] part) {
        String path = datasetPath + "/restores/" + importId + "/parts/" + partIndex;
        return new Request(OperationType.UPLOAD_RESTORE_PART, "PUT", path, null, null, toJson(part), null);
    }

    public Request commitRestore(long importId, int partCount) {
        String path = "/v1/imports/" + importId + "/commit?chunk_count=" + partCount;
        return createWithoutBody(OperationType.COMMIT_RESTORE, "POST", path, null);
    }

    public Request deleteRestoredDataset() {
        return new Request(OperationType.DELETE_RESTORED_DATASET, "DELETE", datasetPath, null, createKey(), null, null);
    }

    public Request listFiles() {
        return createWithoutBody(OperationType.LIST_FILES, "GET", datasetPath + "/files", null);
    }

    public Request getDataset() {
        return createWithoutBody(OperationType.GET_DATASET, "GET", datasetPath, null);
    }

    public Request getRow(long id) {
        return createWithoutBody(OperationType.GET_ROW, "GET", datasetPath + "/rows/" + id, id);
    }

    public Request rollBackDataset(long version) {
        String path = datasetPath + "/rollback?version=" + version + "&allow_removed_files=true";
        return new Request(OperationType.ROLLBACK, "POST", path, version, createKey(), null, null);
    }

    public Request submitBuild(BuildRequest build) {
        String path = datasetPath + "/builds";
        return new Request(OperationType.SUBMIT_BUILD, "POST", path, null, createKey(), toJson(build), null);
    }

    public Request getBuild(long buildId) {
        return createWithoutBody(OperationType.GET_BUILD, "GET", "/v1/builds/" + buildId, buildId);
    }

    public Request listBuilds() {
        return createWithoutBody(OperationType.LIST_BUILDS, "GET", "/v1/builds", null);
    }

    public Request cancelBuild(long buildId) {
        return createWithoutBody(OperationType.CANCEL_BUILD, "POST", "/v1/builds/" + buildId + "/cancel", buildId);
    }

    public Request runQuery(QueryRequest query) {
        return new Request(OperationType.QUERY, "POST", datasetPath + "/query", null, null, toJson(query), null);
    }

    public Request runBatch(QueryBatchRequest batch) {
        return new Request(
                OperationType.QUERY_BATCH, "POST", datasetPath + "/query-batch", null, null, toJson(batch), null);
    }

    public Request findCandidates(CandidatesRequest request) {
        return new Request(
                OperationType.CANDIDATES, "POST", datasetPath + "/candidates", null, null, toJson(request), null);
    }

    public Request verifyVersion(long version) {
        return createWithoutBody(OperationType.VERIFY, "POST", datasetPath + "/verify?version=" + version, version);
    }

    public Request generateScheduledDataset(RowBatch rows) {
        return createGeneration(OperationType.GENERATE_SCHEDULED_DATASET, scheduledDatasetPath, rows);
    }

    public Request setSchedule(ScheduleRequest schedule) {
        return new Request(
                OperationType.SET_SCHEDULE, "PUT", getSchedulePath(), null, createKey(), toJson(schedule), null);
    }

    public Request getSchedule() {
        return createWithoutBody(OperationType.GET_SCHEDULE, "GET", getSchedulePath(), null);
    }

    public Request deleteSchedule() {
        return new Request(OperationType.DELETE_SCHEDULE, "DELETE", getSchedulePath(), null, createKey(), null, null);
    }

    private String getSchedulePath() {
        return scheduledDatasetPath + "/schedule";
    }

    private Request createGeneration(OperationType type, String path, RowBatch rows) {
        JsonNode body = toJson(new GenerateRequest(rows.rowCount(), rows.distribution(), rows.seed(), dimension, null));
        return new Request(type, "POST", path + "/generate", null, createKey(), body, rows);
    }

    private static String createKey() {
        return UUID.randomUUID().toString();
    }

    private static Request createWithoutBody(OperationType type, String method, String path, @Nullable Long target) {
        return new Request(type, method, path, target, null, null, null);
    }

    private static JsonNode toJson(Object body) {
        return Operation.MAPPER.valueToTree(body);
    }
}

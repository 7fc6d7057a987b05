package org.gngtree.system.check;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.Candidate;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.Filter;
import org.gngtree.api.GroupBy;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.api.StoredRow;
import org.gngtree.api.VerifyReport;
import org.gngtree.core.search.FullScan;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.system.history.History;
import org.gngtree.system.history.HistoryHeader;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.Request;
import org.gngtree.system.history.RowBatch;
import org.gngtree.system.workload.Requests;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A correct history, which a test then falsifies. Operations are sequential.
 * The answers come from the product's {@link FullScan}, so the checker's own scan is tested as well.
 */
final class SampleHistory {
    static final int DIMENSION = 5;
    static final int LEAF_SIZE = 16;
    static final String ENDPOINT = "http://127.0.0.1:1";

    private static final RowBatch INITIAL_ROWS = new RowBatch(1, 0, 400);

    private final HistoryHeader header;
    private final Requests requests = new Requests("sample", DIMENSION);
    private final List<Operation> operations = new ArrayList<>();
    private final List<RowSegment> segments = new ArrayList<>();
    private final Map<Long, DatasetRows> inputs = new HashMap<>();
    private final List<BuildStatus> builds = new ArrayList<>();
    private final List<DatasetStatus.Version> versions = new ArrayList<>();
    private long callCount;
    private long revision;

    private SampleHistory(HistoryHeader header) {
        this.header = header;
    }

    /** Returns a history of three appends, two builds and a rollback. */
    static SampleHistory createWithAppends() throws IOException {
        SampleHistory sample = new SampleHistory(HistoryHeader.create("sample", DIMENSION, false));
        sample.addAppendsAndBuilds();
        return sample;
    }

    /** Returns a history of one rebuild of an existing dataset. */
    static SampleHistory createWithRebuild() throws IOException {
        SampleHistory sample = new SampleHistory(HistoryHeader.createForRebuild("sample", DIMENSION, INITIAL_ROWS));
        sample.addRebuild();
        return sample;
    }

    /** Returns a history with labels, a removed file, batches, pages, row reads and a schedule. */
    static SampleHistory createExtended() throws IOException {
        SampleHistory sample = new SampleHistory(HistoryHeader.create("sample", DIMENSION, true));
        sample.addExtendedCalls();
        return sample;
    }

    private void addExtendedCalls() throws IOException {
        addAppend(requests.generateRows(INITIAL_ROWS));
        addAppend(requests.commitImport(7, 1, new RowBatch(1, 400, 100)));
        addAppend(requests.commitImport(8, 1, new RowBatch(1, 500, 250).withLabels()));
        addBuild();
        addQueries();
        RowSegment removed = segments.remove(1);
        revision++;
        addCall("appender", requests.removeFile(removed.fileId()), 2, getDataset());
        List<ImportedFile> files = segments.stream()
                .map(segment -> new ImportedFile(
                        segment.fileId(),
                        "file",
                        segment.firstId(),
                        segment.rows().rowCount(),
                        segment.rows().labelled(),
                        false,
                        null))
                .toList();
        addCall("row-reader", requests.listFiles(), 1, Map.of("files", files));
        addBuild();
        addQueries();
        addQueries();
        for (int id = 0; id < 750; id += 25) {
            float[] row = INITIAL_ROWS.getSlice(id, 1).generateValues(DIMENSION);
            addCall("row-reader", requests.getRow(id), 1, new StoredRow(id, row, 1, revision));
            QueryRequest page = QueryRequest.createRadius(row, 3).withPage((long) id, 5);
            List<Answer> answers = List.of(
                    createAnswer(Query.Radius.fromRadius(row, 3, id, 5), versions.getLast()),
                    createAnswer(new Query.Knn(row, 3), versions.getLast()));
            addCall(
                    "query-1",
                    requests.runBatch(QueryBatchRequest.create(List.of(page, QueryRequest.createKnn(row, 3)))),
                    1,
                    Map.of("answers", answers));
            addCandidates(row, answers.getLast());
        }
        addFilteredQueries();
        addSchedule();
        addUnindexedQuery();
        addAudit();
    }

    /** The rows from id 500 on have attributes, and a row number equal to their id. */
    private void addFilteredQueries() throws IOException {
        for (int index = 0; index < 10; index++) {
            float[] row = INITIAL_ROWS.getSlice(index, 1).generateValues(DIMENSION);
            QueryRequest request =
                    QueryRequest.createKnn(row, 10).withFilter(Filter.createEqual("key", RowBatch.MIN_KEY + 1));
            addCall(
                    "filters",
                    requests.runQuery(request),
                    1,
                    createAnswer(
                            new Query.Knn(row, 10), versions.getLast(), id -> id >= 500 && id % 5 == 1 && id % 7 != 0));
        }
    }

    /** Appends rows, and finds the first of them. */
    private void addUnindexedQuery() throws IOException {
        RowBatch rows = new RowBatch(1, 750, 20);
        addAppend(requests.commitImport(9, 1, rows));
        QueryRequest request = QueryRequest.createKnn(rows.getSlice(0, 1).generateValues(DIMENSION), 1)
                .withIncludeUnindexed(true);
        Answer answer = new Answer(
                versions.getLast().version(),
                new long[] {750},
                new double[1],
                List.of(""),
                null,
                0,
                null,
                1L,
                revision,
                null);
        addCall("unindexed", requests.runQuery(request), 1, answer);
    }

    /** Adds a request that has {@code row} twice, so each labelled row of its {@code nearest} has two votes. */
    private void addCandidates(float[] row, Answer nearest) {
        List<Candidate> candidates = LongStream.of(nearest.ids())
                .mapToObj(id -> new Candidate(getRows().getLabel(id), 2, new long[][] {{0, id}, {1, id}}))
                .filter(candidate -> !candidate.value().equals(""))
                .sorted(Comparator.comparing(candidate -> (String) candidate.value()))
                .toList();
        CandidatesRequest request = CandidatesRequest.createBuilder(
                        new float[][] {row, row}, GroupBy.fromColumn("label"))
                .setK(3)
                .setLimit(20)
                .setIncludeMatches(true)
                .build();
        addCall(
                "query-1",
                requests.findCandidates(request),
                1,
                new CandidateList(nearest.version(), nearest.revision(), candidates, 0, 1L, null));
    }

    private void addSchedule() {
        BuildRequest request = new BuildRequest(1L, null, LEAF_SIZE);
        addCall(
                "schedule",
                requests.generateScheduledDataset(
                        INITIAL_ROWS.getSlice(0, getRows().getRowCount())),
                1,
                Map.of());
        addCall("schedule", requests.setSchedule(new ScheduleRequest("* * * * *", null, request, null)), 1, Map.of());
        for (int minute = 1; minute <= 3; minute++) {
            Instant dueTime = Instant.ofEpochSecond(60L * minute);
            ObjectNode json = Operation.MAPPER.valueToTree(builds.getFirst());
            json.put("id", 100 + minute)
                    .put("dataset", "sample-scheduled")
                    .put("submit_time", dueTime.plusSeconds(1).toString())
                    .put("tree_digest", computeDigest(getRows(), 1, LEAF_SIZE));
            builds.add(Operation.MAPPER.treeToValue(json, BuildStatus.class));
            addCall(
                    "schedule",
                    requests.getSchedule(),
                    2,
                    new ScheduleStatus(
                            "sample-scheduled",
                            "* * * * *",
                            "UTC",
                            request,
                            3600,
                            dueTime.plusSeconds(60),
                            dueTime,
                            builds.getLast(),
                            false,
                            false,
                            null));
        }
        addCall("schedule", requests.deleteSchedule(), 1, Map.of());
    }

    private void addRebuild() throws IOException {
        segments.add(new RowSegment(1, 0, INITIAL_ROWS));
        addBuild();
        operations.clear();
        addFinalReads(Operation.INSPECTOR);
        addQueries();
        addBuild();
        addQueries();
        addQueries();
        addAudit();
    }

    private void addAppendsAndBuilds() throws IOException {
        addAppend(requests.generateRows(INITIAL_ROWS));
        addBuild();
        addQueries();
        addAppend(requests.commitImport(7, 1, new RowBatch(1, 400, 150)));
        addAppend(requests.generateRows(new RowBatch(1, 0, 50)));
        addBuild();
        addQueries();
        DatasetStatus.Version first = versions.getFirst();
        versions.add(new DatasetStatus.Version(3, first.buildId(), first.rowCount(), first.treeDigest()));
        addCall("submitter", requests.rollBackDataset(1), 2, getDataset());
        addQueries();
        addAudit();
    }

    private void addFinalReads(String client) {
        addCall(client, requests.listBuilds(), 1, Map.of("builds", builds));
        addCall(client, requests.getDataset(), 1, getDataset());
    }

    private void addAudit() {
        addFinalReads(Operation.AUDITOR);
        DatasetStatus.Version last = versions.getLast();
        VerifyReport report = new VerifyReport(
                true,
                last.version(),
                last.rowCount(),
                40,
                LEAF_SIZE,
                last.treeDigest(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of());
        addCall(Operation.AUDITOR, requests.verifyVersion(last.version()), 1, report);
    }

    /** Stands in for the local build. */
    static String computeDigest(DatasetRows rows, long seed, int leafSize) {
        return rows.getRowCount() + "-" + seed + "-" + leafSize;
    }

    /** Returns the operations, whose replies are mutable. */
    List<Operation> getOperations() {
        return operations;
    }

    History toHistory() {
        return new History(header, operations);
    }

    private void addAppend(Request request) {
        revision++;
        RowSegment last = segments.isEmpty() ? null : segments.getLast();
        segments.add(new RowSegment(
                last == null ? 1 : last.fileId() + 1, last == null ? 0 : last.getEndId(), request.rows()));
        addCall("appender", request, 2, getDataset());
    }

    private void addBuild() {
        long id = builds.size() + 1;
        // A single build needs twice the reads to reach the minimum case counts.
        int readCount = header.existingRows() == null ? 1 : 2;
        addCall(
                "submitter",
                requests.submitBuild(new BuildRequest(getSeed(id), null, LEAF_SIZE)),
                2,
                createStatus(id, 0));
        for (int step = 1; step <= 20; step++) {

            addCall("poller-" + step % 2, requests.getBuild(id), readCount, createStatus(id, step / 20.0));
        }
        BuildStatus build = createStatus(id, 1);
        builds.add(build);
        inputs.put(id, getRows());
        versions.add(new DatasetStatus.Version(id, id, build.rowCount(), build.treeDigest()));
        for (int index = 0; index < 20; index++) {
            addCall("poller-0", requests.getDataset(), readCount, getDataset());
        }
    }

    private void addQueries() throws IOException {
        DatasetStatus.Version version = versions.getLast();
        for (int index = 0; index < 15; index++) {
            float[] row = segments.getFirst().rows().getSlice(index, 1).generateValues(DIMENSION);
            float[] upper = new float[DIMENSION];
            Arrays.fill(upper, 2);
            addQuery(QueryRequest.createKnn(row, 10), new Query.Knn(row, 10), version);
            addQuery(
                    QueryRequest.createRadius(row, 0.7)
                            .withMinVersion(version.version())
                            .withMinRevision(revision),
                    Query.Radius.fromRadius(row, 0.7, -1, 1000),
                    version);
            addQuery(
                    QueryRequest.createBox(row, upper).withVersion(version.version()),
                    new Query.Box(row, upper, -1, 1000),
                    version);
        }
    }

    private void addQuery(QueryRequest request, Query query, DatasetStatus.Version version) throws IOException {
        addCall("query-0", requests.runQuery(request), 1, createAnswer(query, version));
    }

    private Answer createAnswer(Query query, DatasetStatus.Version version) throws IOException {
        return createAnswer(query, version, _ -> true);
    }

    private Answer createAnswer(Query query, DatasetStatus.Version version, LongPredicate idTest) throws IOException {
        FullScan scan = new FullScan(query);
        inputs.get(version.buildId()).readBlocks(100, rows -> scan.addRows(rows, row -> idTest.test(rows.getId(row))));
        Hits hits = scan.getHits();
        // In the extended history, the rows from id 500 have labels and a row number equal to their id.
        List<String> labels = Arrays.stream(hits.ids())
                .mapToObj(id -> id < 500 ? "" : INITIAL_ROWS.withLabels().getLabel(id))
                .toList();
        return new Answer(
                version.version(),
                hits.ids(),
                hits.squaredDistances(),
                header.extended() ? labels : null,
                null,
                0,
                null,
                1L,
                revision,
                "cluster");
    }

    private BuildStatus createStatus(long id, double progress) {
        boolean isCommitted = progress == 1;
        return new BuildStatus(
                id,
                "sample",
                getSeed(id),
                LEAF_SIZE,
                getRows().getRowCount(),
                revision,
                Instant.EPOCH,
                isCommitted ? BuildState.COMMITTED : BuildState.RUNNING,
                progress,
                "phase",
                null,
                isCommitted ? id : null,
                isCommitted ? computeDigest(getRows(), getSeed(id), LEAF_SIZE) : null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    private long getSeed(long buildId) {
        return header.existingRows() == null ? buildId : 1;
    }

    private DatasetRows getRows() {
        return new DatasetRows(DIMENSION, List.copyOf(segments));
    }

    private DatasetStatus getDataset() {
        List<DatasetStatus.Version> retained = versions.subList(Math.max(0, versions.size() - 2), versions.size());
        return new DatasetStatus(
                "sample",
                DIMENSION,
                getRows().getRowCount(),
                2,
                List.of(),
                false,
                retained,
                1,
                revision,
                1,
                null,
                List.of(),
                0,
                null,
                null,
                null,
                null);
    }

    private void addCall(String client, Request request, int attemptCount, Object reply) {
        callCount++;
        for (int attempt = 0; attempt < attemptCount; attempt++) {
            long invokedMicros = 10L * operations.size();
            JsonNode json = Operation.MAPPER.readTree(Operation.MAPPER.writeValueAsString(reply));
            operations.add(new Operation(
                    client, callCount, ENDPOINT, invokedMicros, invokedMicros + 5, request, 200, json, null));
        }
    }
}

package org.gngtree.system.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.gngtree.api.Answer;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.Filter;
import org.gngtree.api.GroupBy;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.Request;
import org.gngtree.system.history.RowBatch;

/**
 * Sends each query to one of its own endpoints first, and then fails over to the others. Own endpoints keep every
 * node under load, and keep one paused node from blocking all clients.
 */
final class QueryClient {
    /** Longer than the 30 s after which a node must fail a query explicitly. */
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(40);

    private static final int MAX_BATCH_SIZE = 12;
    private static final int PAGE_SIZE = 40;
    private static final int CANDIDATE_PROBE_COUNT = 16;

    /** Few rows have labels, so a smaller k often finds none. */
    private static final int CANDIDATE_K = 300;

    private static final int FILTERED_BATCH_SIZE = 4;

    private static final List<String> GROUP_COLUMNS = List.of("label", "key", "enrolled");

    /** Only the first is valid without attribute columns. */
    private static final List<Filter> FILTERS = List.of(
            Filter.fromJson("{\"label\": {\"exists\": false}}"),
            Filter.createEqual("key", RowBatch.MIN_KEY + 1),
            Filter.fromMap(Map.of("key", Map.of("not_in", List.of(RowBatch.MIN_KEY)), "label", Map.of("exists", true))),
            Filter.createEqual("enrolled", "1970-01-02"),
            Filter.fromJson("{\"or\": [{\"key\": {\"exists\": false}}, {\"enrolled\": {\"gte\": \"1971-01-01\"}}]}"));

    private final String name;
    private final Session session;
    private final QueryPool pool;
    private final List<String> ownEndpoints;
    private final long firstVersion;
    private final Random random;
    private long answeredRevision;
    private boolean hasSeenLabels;

    /** The client asks for no version below {@code firstVersion}. */
    QueryClient(String name, Session session, QueryPool pool, List<String> ownEndpoints, long firstVersion) {
        this.name = name;
        this.session = session;
        this.pool = pool;
        this.ownEndpoints = ownEndpoints;
        this.firstVersion = firstVersion;
        this.random = session.options().createRandom(name);
    }

    /** Starts the clients that send single queries. */
    static void startClients(Session session, QueryPool pool, long firstVersion) {
        int clientCount = session.options().queryClientCount();
        Duration interval =
                Duration.ofNanos((long) (1e9 * clientCount / session.options().queriesPerSecond()));
        for (int index = 0; index < clientCount; index++) {
            QueryClient client = new QueryClient(
                    "query-" + index, session, pool, session.assignEndpoints(index, clientCount), firstVersion);
            session.threads().startClient(client.name, interval, client::runQuery);
        }
    }

    void runBatch() throws InterruptedException {
        List<QueryRequest> queries = Stream.generate(() -> pool.chooseQuery(pool.chooseProbe(random), random))
                .limit(1 + random.nextInt(MAX_BATCH_SIZE))
                .toList();
        QueryRequest first = chooseVersion(queries.getFirst());
        sendWithFailover(session.requests()
                .runBatch(new QueryBatchRequest(queries, first.version(), first.minVersion(), null)
                        .withMinRevision(first.minRevision())));
    }

    /** Ranks the labels, keys or dates near a few probes. Each label belongs to one row, so a repeated probe gives the higher scores. */
    void findCandidates() throws InterruptedException {
        float[][] vectors = Stream.generate(() -> pool.createProbe(random.nextInt(CANDIDATE_PROBE_COUNT)))
                .limit(1 + random.nextInt(MAX_BATCH_SIZE))
                .toArray(float[][]::new);
        QueryRequest versioned = chooseVersion(QueryRequest.createKnn(vectors[0], CANDIDATE_K));
        sendWithFailover(session.requests()
                .findCandidates(CandidatesRequest.createBuilder(
                                vectors,
                                GroupBy.fromColumn(
                                        GROUP_COLUMNS.get(hasSeenLabels ? vectors.length % GROUP_COLUMNS.size() : 0)))
                        .setK(CANDIDATE_K)
                        .setLimit(PAGE_SIZE)
                        .setIncludeMatches(true)
                        .setVersion(versioned.version())
                        .setMinVersion(versioned.minVersion())
                        .setMinRevision(versioned.minRevision())
                        .build()));
    }

    /** Sends a batch with a filter, on attributes only once an answer has shown that the labelled rows, which have them, are imported. */
    void runFilteredBatch() throws InterruptedException {
        List<QueryRequest> queries = Stream.generate(
                        () -> pool.chooseQuery(random.nextInt(CANDIDATE_PROBE_COUNT), random))
                .limit(FILTERED_BATCH_SIZE)
                .toList();
        Filter filter = FILTERS.get(hasSeenLabels ? random.nextInt(FILTERS.size()) : 0);
        Operation batch = sendWithFailover(
                session.requests().runBatch(QueryBatchRequest.create(queries).withFilter(filter)));
        hasSeenLabels |= batch.hasSucceeded() && batch.parseAnswers().getFirst().labels() != null;
    }

    /** Sends a batch that includes the unindexed rows. */
    void runUnindexedBatch() throws InterruptedException {
        List<QueryRequest> queries = Stream.generate(
                        () -> pool.chooseQuery(random.nextInt(CANDIDATE_PROBE_COUNT), random))
                .limit(FILTERED_BATCH_SIZE)
                .toList();
        sendWithFailover(session.requests()
                .runBatch(QueryBatchRequest.create(queries)
                        .withFilter(random.nextInt(4) == 0 ? FILTERS.getFirst() : null)
                        .withIncludeUnindexed(true)));
    }

    /** Reads all hits of a range query page by page, as the API's documentation describes. */
    void readPages() throws InterruptedException {
        QueryRequest query = pool.chooseQuery(pool.chooseProbe(random), random);
        if (query.k() != null || query.limit() != null) {
            return;
        }
        Operation page = sendWithFailover(session.requests().runQuery(query.withPage(null, PAGE_SIZE)));
        while (page.hasSucceeded() && page.parseReply(Answer.class).ids().length == PAGE_SIZE) {
            Answer answer = page.parseReply(Answer.class);
            long afterId = Arrays.stream(answer.ids()).max().orElseThrow();
            page = sendWithFailover(session.requests()
                    .runQuery(query.withVersion(answer.version()).withPage(afterId, PAGE_SIZE)));
        }
    }

    private void runQuery() throws InterruptedException {
        int probeIndex = pool.chooseProbe(random);
        Operation operation =
                sendWithFailover(session.requests().runQuery(chooseVersion(pool.chooseQuery(probeIndex, random))));
        if (operation.hasSucceeded()) {
            pool.registerAnswer(probeIndex, operation.parseReply(Answer.class));
        }
    }

    private QueryRequest chooseVersion(QueryRequest query) {
        long latestVersion = session.state().getLatestVersion();
        return switch (random.nextInt(8)) {
            case 0 -> query.withVersion(latestVersion);
            case 1 -> query.withVersion(Math.max(firstVersion, latestVersion - 1));
            case 2, 3 -> query.withMinVersion(latestVersion).withMinRevision(answeredRevision);
            default -> query;
        };
    }

    /** Returns the attempt that succeeded or was refused, or else the one on the last endpoint. */
    private Operation sendWithFailover(Request request) throws InterruptedException {
        Recorder recorder = session.recorder();
        List<String> endpoints = new ArrayList<>(recorder.getEndpoints());
        Collections.shuffle(endpoints, random);
        List<String> candidates = recorder.selectEndpoints(ownEndpoints);
        Collections.swap(endpoints, 0, endpoints.indexOf(candidates.get(random.nextInt(candidates.size()))));
        long callId = recorder.createCallId();
        Operation operation;
        do {
            operation = recorder.sendRequest(name, callId, endpoints.removeFirst(), request, QUERY_TIMEOUT);
        } while (!operation.hasSucceeded() && !operation.wasRefused() && !endpoints.isEmpty());
        if (operation.hasSucceeded()) {
            operation
                    .parseAnswers()
                    .forEach(answer -> answeredRevision =
                            Math.max(answeredRevision, Objects.requireNonNullElse(answer.revision(), 0L)));
        }
        return operation;
    }
}

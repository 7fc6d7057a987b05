package org.gngtree.cluster.candidates;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.Candidate;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesApi;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.column.AnswerColumns;
import org.gngtree.cluster.column.ColumnLookup;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.FilterParser;
import org.gngtree.cluster.query.ShardQuery;
import org.gngtree.cluster.query.receiver.QueryService;
import org.gngtree.cluster.query.receiver.SnapshotSearch;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;

/**
 * Ranks groups of rows for the vectors of one request. The vectors are searched in batches on one snapshot, by other nodes if there
 * are several, and each batch's hits become votes before its memory is released. See journal/candidate-lists.md.
 */
public final class CandidateService implements CandidatesApi {
    static final Duration MAX_TIMEOUT = Duration.ofSeconds(CandidatesRequest.MAX_TIMEOUT_SECONDS);

    /** Starts a whole print at once, so that each worker scans its codes once for all batches. */
    private static final int MIN_CONCURRENT_BATCH_COUNT = 12;

    /** Every batch calls most workers, so smaller ones would cost more in calls than they save in routing. */
    private static final int MIN_BATCH_SIZE = 128;

    /** Each batch sends the filter to most workers, so fewer of them run at once if it is large. */
    private static final long MAX_CONCURRENT_FILTER_BYTES = 4 << 20;

    /** These bound the reply of a delegate, which shares a connection with small queries. */
    private static final int MAX_DELEGATED_K = 100;

    private static final long MAX_DELEGATED_BYTES = 8 << 20;

    private final NodeContext node;
    private final QueryService queries;
    private final ColumnLookup columns;
    private final VoteDelegation delegation;

    public CandidateService(NodeContext node, QueryService queries) {
        this.node = node;
        this.queries = queries;
        this.columns = queries.getColumnLookup();
        this.delegation = new VoteDelegation(node);
        delegation.registerHandlers(this::countDelegatedBatch);
    }

    @Override
    public CandidateList findCandidates(String dataset, CandidatesRequest request) {
        CandidateQuery query = CandidateQuery.parseRequest(request);
        try (Deadline deadline = Deadline.start(node.scheduler(), request.timeoutSeconds(), MAX_TIMEOUT)
                        .cancelOnDisconnect(RequestContext.getCurrent());
                RequestMemory ownMemory = new RequestMemory(node.memory(), MemoryPool.SMALL_REQUESTS)) {
            Voting voting = startVoting(
                    queries.takeSnapshot(
                            dataset,
                            query.scope(),
                            schema -> GroupColumns.resolveColumns(query.groupBy(), schema, /* hasLabels= */ true),
                            deadline),
                    query,
                    deadline,
                    RequestMemory.findCurrent().orElse(ownMemory));
            try (var _ =
                    node.readerHolds().openReader(voting.search.getSnapshot().catalog(), dataset)) {
                voting.search.runAdmitted(query.queries(), () -> countVotes(voting, dataset, request));
            }
            return createList(
                    voting,
                    voting.votes.listCandidates(query.limit(), query.groupBy().isList()));
        }
    }

    /** The node that received the request has admitted it. */
    private CandidateList countDelegatedBatch(
            String dataset, CandidatesRequest batch, Snapshot.RowSet rows, Deadline deadline) {
        try (RequestMemory memory = new RequestMemory(node.memory(), MemoryPool.MERGES)) {
            long filterBytes = FilterParser.estimateHeapBytes(batch.filter());
            memory.addBytes(filterBytes);
            CandidateQuery query = CandidateQuery.parseRequest(batch);
            Snapshot snapshot =
                    queries.takeSnapshot(dataset, query.scope(), deadline).withEndRowId(rows.endRowId());
            if (!snapshot.describeRows().equals(rows)) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE, "the rows have changed since revision " + batch.minRevision());
            }
            Voting voting = startVoting(snapshot, query, deadline, memory);
            countBatch(voting, 0, voting.query.queries(), new BatchRetries(node.scheduler(), deadline, 1));
            if (memory.getReservedBytes() - filterBytes > MAX_DELEGATED_BYTES) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "the votes exceed " + MAX_DELEGATED_BYTES + " bytes");
            }
            return createList(voting, voting.votes.listGroups());
        }
    }

    private Voting startVoting(Snapshot snapshot, CandidateQuery query, Deadline deadline, RequestMemory memory) {
        SnapshotSearch search = queries.openSearch(snapshot, query.scope(), query.queries(), "vectors", deadline);
        GroupColumns groupColumns =
                GroupColumns.resolveColumns(query.groupBy(), snapshot.dataset().getSchema(), snapshot.hasLabels());

        return new Voting(
                search,
                query,
                groupColumns,
                new VoteCounter(query.includesMatches(), memory),
                deadline,
                memory,
                FilterParser.estimateMessageBytes(query.scope().filter()));
    }

    private CandidateList createList(Voting voting, List<Candidate> candidates) {
        Snapshot snapshot = voting.search.getSnapshot();
        return new CandidateList(
                snapshot.version().number(),
                snapshot.revision(),
                candidates,
                voting.deadline.getElapsedNanos() / 1e9,
                snapshot.generation(),
                node.getClusterId(snapshot.catalog()).toString());
    }

    private void countVotes(Voting voting, String dataset, CandidatesRequest request) {
        List<Query> all = voting.query.queries();
        int k = all.getFirst().getMaxHitCount();
        List<String> delegates =
                k <= MAX_DELEGATED_K && voting.search.getSnapshot().findBuild().isPresent()
                        ? queries.listFirstHops()
                        : List.of();
        int concurrency = Math.clamp(
                MAX_CONCURRENT_FILTER_BYTES / Math.max(1, voting.filterBytes),
                1,
                Math.max(MIN_CONCURRENT_BATCH_COUNT, queries.usesRelays() ? delegates.size() : 0));
        int maxBatchSize = Math.min(QueryBatchRequest.MAX_QUERY_COUNT, QueryBatchRequest.MAX_NEIGHBOUR_COUNT / k);
        int batchCount =
                Math.max(Math.ceilDiv(all.size(), maxBatchSize), Math.min(concurrency, all.size() / MIN_BATCH_SIZE));
        BatchRetries retries = new BatchRetries(node.scheduler(), voting.deadline, Math.min(batchCount, concurrency));
        if (batchCount == 1) {
            countBatch(voting, 0, all, retries);
            return;
        }
        long firstDelegate = node.scheduler().getRandomLong() >>> 1;
        node.tasks().mapParallel(IntStream.range(0, batchCount).boxed().toList(), concurrency, batch -> {
            int start = batch * all.size() / batchCount;
            int end = (batch + 1) * all.size() / batchCount;
            voting.deadline.abortOnFailure(() -> {
                String delegate = delegates.isEmpty()
                        ? node.getName()
                        : delegates.get(Math.floorMod(firstDelegate + batch, delegates.size()));
                if (tryDelegate(voting, delegate, dataset, request, start, end)) {
                    retries.recordSuccess();
                } else {
                    countBatch(voting, start, all.subList(start, end), retries);
                }
            });
            return true;
        });
    }

    /** Adds the votes of the vectors from {@code start} below {@code end} if {@code delegate} counts them on the same rows. */
    private boolean tryDelegate(
            Voting voting, String delegate, String dataset, CandidatesRequest request, int start, int end) {
        if (delegate.equals(node.getName())) {
            return false;
        }
        Snapshot snapshot = voting.search.getSnapshot();
        CandidatesRequest batch = request.toBuilder()
                .setVectors(Arrays.copyOfRange(Objects.requireNonNull(request.vectors()), start, end))
                .setVersion(snapshot.version().number())
                .setMinVersion(null)
                .setIncludeUnindexed(null)
                .setMinRevision(snapshot.revision())
                .setKnownGeneration(snapshot.generation())
                .build();
        long messageBytes = voting.filterBytes
                + ShardQuery.estimateBytes(
                        end - start, voting.query.queries().getFirst().getDimension());
        voting.memory.addBytes(messageBytes);
        Optional<CandidateList> reply = delegation
                .tryDelegate(delegate, dataset, batch, snapshot.describeRows(), voting.deadline)
                .filter(list -> Objects.equals(list.generation(), snapshot.generation())
                        && Objects.equals(
                                list.clusterId(),
                                node.getClusterId(snapshot.catalog()).toString()));
        voting.memory.removeBytes(messageBytes);
        reply.ifPresent(list -> voting.votes.addGroups(start, list.candidates()));
        return reply.isPresent();
    }

    private void countBatch(Voting voting, int firstVectorIndex, List<Query> batch, BatchRetries retries) {
        try (RequestMemory memory = new RequestMemory(node.memory(), MemoryPool.SMALL_REQUESTS)) {
            List<Hits> hits = retries.runWithRetries(() -> {
                // Releases what a refused attempt has counted.
                memory.retainBytes(0, 0);
                return voting.search.findNeighbours(batch, voting.query.bound(), memory);
            });
            AnswerColumns fetched = columns.fetchColumns(
                    voting.search.getSnapshot(), voting.columns.attributes(), hits, voting.deadline, memory);
            for (int index = 0; index < hits.size(); index++) {
                long[] ids = hits.get(index).ids();
                voting.votes.addVotes(firstVectorIndex + index, ids, voting.columns.readValues(fetched, index, ids));
            }
        }
    }

    /** What the batches of one request share. {@code filterBytes} is the size of the filter in a message. */
    private record Voting(
            SnapshotSearch search,
            CandidateQuery query,
            GroupColumns columns,
            VoteCounter votes,
            Deadline deadline,
            RequestMemory memory,
            long filterBytes) {}
}

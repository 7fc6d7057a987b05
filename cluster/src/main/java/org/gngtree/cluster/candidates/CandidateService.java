package org.gngtree.cluster.candidates;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesApi;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.column.AnswerColumns;
import org.gngtree.cluster.column.ColumnLookup;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.receiver.QueryService;
import org.gngtree.cluster.query.receiver.SnapshotSearch;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;

/**
 * Ranks groups of rows for the vectors of one request. The vectors are searched in batches on one snapshot, and each batch's
 * hits become votes before its memory is released. See journal/candidate-lists.md.
 */
public final class CandidateService implements CandidatesApi {
    private static final Duration MAX_TIMEOUT = Duration.ofSeconds(CandidatesRequest.MAX_TIMEOUT_SECONDS);

    /** Overlaps the rounds of calls, each of which waits for its slowest worker. */
    private static final int CONCURRENT_BATCH_COUNT = 4;

    private final NodeContext node;
    private final QueryService queries;
    private final ColumnLookup columns;

    public CandidateService(NodeContext node, QueryService queries) {
        this.node = node;
        this.queries = queries;
        this.columns = queries.getColumnLookup();
    }

    @Override
    public CandidateList findCandidates(String dataset, CandidatesRequest request) {
        CandidateQuery query = CandidateQuery.parseRequest(request);
        try (Deadline deadline = Deadline.start(node.scheduler(), request.timeoutSeconds(), MAX_TIMEOUT)
                        .cancelOnDisconnect(RequestContext.getCurrent());
                RequestMemory ownMemory = new RequestMemory(node.memory(), MemoryPool.SMALL_REQUESTS)) {
            SnapshotSearch search = queries.openSearch(dataset, query.scope(), query.queries(), "vectors", deadline);
            Snapshot snapshot = search.getSnapshot();
            GroupColumns groupColumns = GroupColumns.resolveColumns(
                    query.groupBy(),
                    snapshot.catalog().requireDataset(dataset).getSchema(),
                    snapshot.catalog()
                            .requireBuild(snapshot.version().buildId())
                            .specification()
                            .labelled());
            VoteCounter votes = new VoteCounter(
                    query.includesMatches(), RequestMemory.findCurrent().orElse(ownMemory));
            Voting voting = new Voting(search, query, groupColumns, votes, deadline);
            search.runAdmitted(query.queries(), () -> countVotes(voting));
            return new CandidateList(
                    snapshot.version().number(),
                    snapshot.revision(),
                    votes.listCandidates(query.limit(), query.groupBy().isList()),
                    deadline.getElapsedNanos() / 1e9,
                    snapshot.generation(),
                    node.getClusterId(snapshot.catalog()).toString());
        }
    }

    private void countVotes(Voting voting) {
        List<Query> all = voting.query.queries();
        int maxBatchSize = Math.min(
                QueryBatchRequest.MAX_QUERY_COUNT,
                QueryBatchRequest.MAX_NEIGHBOUR_COUNT / all.getFirst().getMaxHitCount());
        int batchCount = Math.ceilDiv(all.size(), maxBatchSize);
        node.tasks().mapParallel(IntStream.range(0, batchCount).boxed().toList(), CONCURRENT_BATCH_COUNT, batch -> {
            int start = batch * all.size() / batchCount;
            voting.deadline.abortOnFailure(
                    () -> countBatch(voting, start, all.subList(start, (batch + 1) * all.size() / batchCount)));
            return true;
        });
    }

    private void countBatch(Voting voting, int firstVectorIndex, List<Query> batch) {
        try (RequestMemory memory = new RequestMemory(node.memory(), MemoryPool.SMALL_REQUESTS)) {
            List<Hits> hits = voting.search.findNeighbours(batch, voting.query.bound(), memory);
            Snapshot snapshot = voting.search.getSnapshot();
            AnswerColumns fetched = columns.fetchColumns(
                    snapshot.catalog(), snapshot.version(), voting.columns.attributes(), hits, voting.deadline, memory);
            for (int index = 0; index < hits.size(); index++) {
                long[] ids = hits.get(index).ids();
                voting.votes.addVotes(firstVectorIndex + index, ids, voting.columns.readValues(fetched, index, ids));
            }
        }
    }

    /** What the batches of one request share. */
    private record Voting(
            SnapshotSearch search, CandidateQuery query, GroupColumns columns, VoteCounter votes, Deadline deadline) {}
}

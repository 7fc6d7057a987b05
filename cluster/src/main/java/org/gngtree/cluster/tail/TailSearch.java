package org.gngtree.cluster.tail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Explanation;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.HitAccumulator;
import org.gngtree.cluster.query.QueryParser;
import org.gngtree.cluster.query.SearchCalls;
import org.gngtree.cluster.query.SearchCodecs;
import org.gngtree.cluster.query.SearchReply;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.rpc.WorkerLatencies;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.tail.TailMethods.Reply;
import org.gngtree.cluster.tail.TailMethods.Request;
import org.gngtree.cluster.tail.TailMethods.Segment;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchCounts;
import org.gngtree.core.search.SearchResult;
import org.jspecify.annotations.Nullable;

/**
 * Adds the unindexed rows of a snapshot to the answers of its version, on the receiving node. It is one call per worker that owns a segment,
 * with the bounds that the version's hits give. A range query whose page is full continues segment by segment. Thread-safe.
 */
public final class TailSearch {
    /** The range queries of a call share a page of this many hits, down to the next limit. */
    private static final int PAGE_HIT_COUNT = 16_384;

    private static final int MIN_PAGE_HIT_COUNT = 256;

    private final NodeContext node;
    private final WorkerLatencies latencies;
    private final Snapshot snapshot;
    private final TailPlan plan;
    private final byte[] filter;
    private final Deadline deadline;

    TailSearch(
            NodeContext node,
            WorkerLatencies latencies,
            Snapshot snapshot,
            TailPlan plan,
            RowFilter filter,
            Deadline deadline) {
        this.node = node;
        this.latencies = latencies;
        this.snapshot = snapshot;
        this.plan = plan;
        this.filter = filter.toBytes();
        this.deadline = deadline;
    }

    /** Returns the answers over the tail and the version, whose answers are {@code versionHits}. No kNN hit exceeds {@code bound}. */
    public Result searchQueries(List<Query> queries, double bound, List<Hits> versionHits, RequestMemory memory) {
        return new Execution(queries, versionHits, memory).run(bound);
    }

    /** The merged answer and the work on the {@code rowCount} unindexed rows for each query, and the round of calls. */
    public record Result(List<Hits> hits, List<SearchCounts> counts, long rowCount, Explanation.Step step) {
        /** Adds the work for the query at {@code index} to that on the version. */
        public Explanation extendExplanation(int index, Explanation indexed) {
            SearchCounts work = counts.get(index);
            return new Explanation(
                    indexed.prunedRowCount() + Math.max(0, rowCount - work.getFilteredRowCount()),
                    indexed.filteredRowCount() + work.getFilteredRowCount(),
                    indexed.comparedRowCount() + work.getComparedRowCount(),
                    indexed.readCount(),
                    indexed.shardCount(),
                    indexed.workerCount(),
                    Stream.concat(indexed.steps().stream(), Stream.of(step)).toList());
        }
    }

    /** The results of one call, in the order of its queries. */
    private record Part(List<Segment> segments, List<SearchResult> results) {}

    /** The hits of the query at {@code queryIndex} in {@code segment} above {@code afterId} are still missing. */
    private record Remainder(int queryIndex, Segment segment, long afterId) {}

    private final class Execution {
        private final List<Query> queries;
        private final RequestMemory memory;
        private final List<HitAccumulator> accumulators = new ArrayList<>();
        private final List<SearchCounts> counts = new ArrayList<>();
        private final AtomicInteger callCount = new AtomicInteger();
        private final AtomicLong maxWorkerNanos = new AtomicLong();

        Execution(List<Query> queries, List<Hits> versionHits, RequestMemory memory) {
            this.queries = queries;
            this.memory = memory;
            for (int index = 0; index < queries.size(); index++) {
                accumulators.add(new HitAccumulator(queries.get(index), memory));
                accumulators.getLast().addHits(versionHits.get(index));
                counts.add(new SearchCounts());
            }
        }

        Result run(double bound) {
            long startNanos = deadline.getElapsedNanos();
            List<Remainder> remainders = searchFirstPages(bound);
            remainders.sort(Comparator.comparingLong(remainder -> remainder.segment.index()));
            remainders.forEach(this::searchRemainder);
            return new Result(
                    IntStream.range(0, queries.size()).mapToObj(this::mergeHits).toList(),
                    counts,
                    plan.countRows(),
                    new Explanation.Step(
                            "unindexed",
                            (deadline.getElapsedNanos() - startNanos) / 1e9,
                            callCount.get(),
                            maxWorkerNanos.get() / 1e9));
        }

        /** Unindexed rows have higher ids than the version's, so none enters a range answer that is full. */
        private List<Remainder> searchFirstPages(double bound) {
            int[] indexes = IntStream.range(0, queries.size())
                    .filter(index -> queries.get(index) instanceof Query.Knn || !isFull(index))
                    .toArray();
            int pageSize = Math.max(MIN_PAGE_HIT_COUNT, PAGE_HIT_COUNT / queries.size());
            List<Query> pages = Arrays.stream(indexes)
                    .mapToObj(queries::get)
                    .map(query -> query instanceof Query.Knn
                            ? query
                            : query.withPage(query.getAfterId(), Math.min(query.getMaxHitCount(), pageSize)))
                    .toList();
            double[] bounds = Arrays.stream(indexes)
                    .mapToDouble(index ->
                            Math.min(bound, accumulators.get(index).getHits().getBound(queries.get(index))))
                    .toArray();
            List<Remainder> remainders = new ArrayList<>();
            runCalls(TailMethods.SEARCH, pages.isEmpty() ? List.of() : plan.getSegments(), pages, bounds, part -> {
                for (int rank = 0; rank < indexes.length; rank++) {
                    int index = indexes[rank];
                    Hits hits = addResult(index, part.results.get(rank));
                    if (hits.ids().length == pages.get(rank).getMaxHitCount()
                            && hits.ids().length < queries.get(index).getMaxHitCount()) {
                        long afterId = hits.findMaxId();
                        part.segments.stream()
                                .filter(segment -> segment.findLastId() > afterId)
                                .forEach(segment -> remainders.add(new Remainder(index, segment, afterId)));
                    }
                }
            });
            return remainders;
        }

        private void searchRemainder(Remainder remainder) {
            int index = remainder.queryIndex;
            if (!isFull(index)
                    || mergeHits(index).findMaxId() > Math.max(remainder.afterId, remainder.segment.findFirstId())) {
                Query query = queries.get(index);
                runCalls(
                        TailMethods.SEARCH_LARGE,
                        List.of(remainder.segment),
                        List.of(query.withPage(remainder.afterId, query.getMaxHitCount())),
                        new double[] {Double.POSITIVE_INFINITY},
                        part -> addResult(index, part.results.getFirst()));
            }
        }

        private boolean isFull(int index) {
            return accumulators.get(index).getHitCount() == queries.get(index).getMaxHitCount();
        }

        private Hits mergeHits(int index) {
            HitAccumulator accumulator = accumulators.get(index);
            if (accumulator.getHitCount() <= PAGE_HIT_COUNT) {
                return accumulator.getHits();
            }
            memory.reserveAhead(
                    accumulator.getHitCount() * Hits.SORT_BYTES_PER_HIT, deadline.limitWait(RequestMemory.MAX_WAIT));
            return node.scheduler().runWork(Scheduler.WorkClass.MERGE, accumulator::getHits);
        }

        private Hits addResult(int index, SearchResult result) {
            Hits hits = result.hits();
            if (hits == null) {
                deadline.checkNotExpired();
                throw new ApiException(ErrorCode.UNAVAILABLE, "the search of the unindexed rows timed out");
            }
            counts.get(index).addCounts(result.counts());
            if (hits.ids().length > 0) {
                memory.addBytes(hits.ids().length * HitAccumulator.BYTES_PER_HIT);
                accumulators.get(index).addHits(hits);
                if (!(queries.get(index) instanceof Query.Knn)) {
                    QueryParser.checkHitCount(
                            accumulators.stream()
                                    .mapToLong(HitAccumulator::getHitCount)
                                    .sum(),
                            queries.size(),
                            snapshot.findPagingVersion());
                }
            }
            return hits;
        }

        private void runCalls(
                RpcMethod<Request, Reply> method,
                List<Segment> segments,
                List<Query> sent,
                double[] bounds,
                Consumer<Part> sink) {
            deadline.checkNotExpired();
            Request request = new Request(
                    plan.getDatasetId(),
                    snapshot.dataset().input().edits().findLastRevision(),
                    List.of(),
                    filter,
                    sent.stream().map(Query::toBytes).toList(),
                    bounds,
                    0,
                    deadline.limitWait(Deadline.MAX_TIMEOUT).toNanos());
            long requestBytes = filter.length
                    + request.queries().stream()
                            .mapToLong(bytes -> bytes.length)
                            .sum();
            long maxReplyBytes = HitAccumulator.BYTES_PER_HIT
                    * sent.stream().mapToLong(Query::getMaxHitCount).sum();
            SearchCalls calls = new SearchCalls(node, latencies, TailMethods.CHECK_PROGRESS, TailMethods.CANCEL);
            Scatter<Segment, Part> scatter = new Scatter<>(
                    (worker, group) -> calls.startCall(
                            worker,
                            requestId -> memory.holdMessage(
                                    requestBytes, () -> startCall(worker, method, request.withCall(requestId, group)))),
                    node.scheduler(),
                    method.equals(TailMethods.SEARCH)
                            ? latencies.createHedgePolicy(sent.size())
                            : HedgePolicy.LARGE_QUERY,
                    segment -> node.peers()
                            .orderForQueries(plan.listWorkers(segment, node.getName(), node.peers()::isSuspected)));
            try {
                calls.controlCalls(latencies.limitExtraCalls(scatter))
                        .describeItemsWith(segment ->
                                "the unindexed rows " + segment.findFirstId() + " to " + segment.findLastId())
                        .delayRepeatedHedging()
                        .limitConcurrency(Math.clamp(
                                node.memory().getLimitBytes(MemoryPool.MERGES) / Math.max(1, maxReplyBytes),
                                1,
                                memory.computeCallLimit(requestBytes)))
                        .abortOn(deadline.getExpiry())
                        .streamReplies(segments, sink);
            } catch (ApiException error) {
                deadline.checkNotExpired();
                throw error;
            }
        }

        /** Repeats the call with the chunks that the worker asks for. Each repetition has more of them. */
        private CompletableFuture<Part> startCall(String worker, RpcMethod<Request, Reply> method, Request request) {
            callCount.incrementAndGet();
            return node.peers().startCall(worker, method, request).thenCompose(reply -> {
                if (reply.firstMissingIds().isEmpty()) {
                    SearchReply results = SearchCodecs.REPLY.decoder().apply(reply.results());
                    maxWorkerNanos.accumulateAndGet(results.workerNanos(), Math::max);
                    return CompletableFuture.completedFuture(new Part(request.segments(), results.results()));
                }
                List<Segment> segments = request.segments().stream()
                        .map(segment -> attachSources(
                                worker, segment, reply.firstMissingIds().get(segment.index())))
                        .toList();
                return startCall(worker, method, request.withCall(request.requestId(), segments));
            });
        }

        /** A segment that the worker has cached keeps its sources, since loading the others may evict it. */
        private Segment attachSources(String worker, Segment segment, @Nullable Long firstMissingId) {
            if (firstMissingId == null) {
                return segment;
            }
            Segment extended = plan.attachSources(segment, firstMissingId, snapshot.catalog());
            if (extended.sources().size() <= segment.sources().size()) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        worker + " found another row count than the catalog's " + segment.rowCount());
            }
            return extended;
        }
    }
}

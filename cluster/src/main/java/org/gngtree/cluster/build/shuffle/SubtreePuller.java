package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.build.source.RowSources;
import org.gngtree.cluster.build.source.SourcePlan;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.core.shuffle.ShardRows;
import org.jspecify.annotations.Nullable;

/** A builder's side of a pull: it calls each worker that has rows of its subtrees, and fails over between chunk replicas. Thread-safe. */
final class SubtreePuller {
    /** No pull is hedged for this long after a call first found its source sorting, or one failover would cause the next. */
    private static final Duration SORTING_WINDOW = Duration.ofSeconds(12);

    /** A pull keeps about this many transfers in flight. More only lengthen the queues in which queries wait; see journal/rebuild-under-load.md. */
    private static final int TRANSFERS_IN_FLIGHT = 4;

    /** However large the replies, a pull has one call more than the worker has cores, up to this many. */
    private static final int MAX_LARGE_CALL_COUNT = 6;

    private static final int MAX_CALL_COUNT = 128;

    private final NodeContext node;
    private final SubtreeSource localSource;

    SubtreePuller(NodeContext node, SubtreeSource localSource) {
        this.node = node;
        this.localSource = localSource;
    }

    /**
     * Adds each row that {@code request} names to {@code collector} once. It first takes all that the sources of its generation deliver, and then the
     * replacements of the rest. Most shards have all their rows of a lost worker already, and need not wait for the scan.
     */
    void pullRows(Workspace workspace, SubtreeRequest request, ShardRows collector) {
        RowSources sources = workspace.getRowSources();
        SubtreeRequest pull = request;
        SourcePlan plan = workspace.getSources(request.job());
        RepetitionTracker repetitions = new RepetitionTracker(
                plan.listPartitionIndexes(),
                index -> plan.isClustered(index) && plan.getHolder(index).equals(node.getName()));
        while (true) {
            try (SubtreeSink sink = new SubtreeSink(node.scheduler(), pull.partitions(), repetitions, collector)) {
                int generation = pull.job().sourceGeneration();
                try {
                    if (pullFromOwners(workspace, pull, sink)) {
                        return;
                    }
                } catch (ApiException error) {
                    if (generation == BuildSources.NO_GENERATION
                            || sources.findGeneration(node.catalogClient().readLatest()) == generation) {
                        throw error;
                    }
                }
                pull = advanceGeneration(
                        workspace, node.getCatalog(), pull, sink.listUnfinishedPartitions(pull.partitions()));
            }
            repetitions.advancePlan(workspace.getSources(pull.job()).listPartitionIndexes());
        }
    }

    /** Returns the request for those of {@code missingPartitions} that the latest generation still has, and for the substitutes of the others. */
    private static SubtreeRequest advanceGeneration(
            Workspace workspace, Catalog catalog, SubtreeRequest pull, List<Integer> missingPartitions) {
        BuildJob job = pull.job().withSources(workspace.getRowSources().findGeneration(catalog), catalog.revision());
        List<Integer> partitions =
                workspace.getSources(job).listSubstitutes(workspace.getSources(pull.job()), missingPartitions);
        return new SubtreeRequest(job, pull.levelCount(), partitions, pull.treeNodeIds(), null);
    }

    /** Returns false if it has abandoned a call, whose row files are replaced. */
    private boolean pullFromOwners(Workspace workspace, SubtreeRequest request, SubtreeSink sink) {
        addWholeReplies(ReplyPrefetcher.getInstance(node, workspace).takeWholeReplies(request), sink);
        return workspace
                .getOwners()
                .createScatter(
                        request.job(),
                        createHedgePolicy(workspace),
                        worker -> findLastDelivery(workspace, request, worker, sink),
                        (worker, partitions) -> {
                            pullPartitions(workspace, request, worker, partitions, sink);
                            return true;
                        })
                .limitConcurrency(computeCallLimit(workspace))
                // The local rows take longest, and overlap the waits for the other sources.
                .startWithNode(node.getName())
                .postponeHedgingWhile(() -> hasSeenSortingSource(workspace))
                .collectReplies(sink.listUnfinishedPartitions(request.partitions()))
                .stream()
                .allMatch(Optional::isPresent);
    }

    /** Hundreds of sources thus take one unit of work, instead of several threads each. */
    private static void addWholeReplies(List<ByteBuffer> pages, SubtreeSink sink) {
        List<SubtreeReply> replies = pages.stream().map(SubtreeReply::readFrom).toList();
        replies.forEach(reply -> sink.startPartitions(reply.startedPartitions()));
        sink.addSegments(pages);
        replies.forEach(reply -> sink.finishPartitions(reply.finishedPartitions()));
    }

    /** Hedging a pull makes the other replicas sort whole partitions, which delays every other pull from them for a part of a scan. */
    private static HedgePolicy createHedgePolicy(Workspace workspace) {
        Duration sortDuration = workspace.getRowSources().getScanDuration().dividedBy(2);
        return new HedgePolicy(sortDuration.plusSeconds(8), 8, sortDuration.plusMinutes(2));
    }

    /**
     * Replacing a row file makes every worker scan its chunks, so its holder may take longer while rows arrive. A build from chunks alone
     * has replicas that take over a slow source's partitions at a far lower cost.
     */
    private static @Nullable Long findLastDelivery(
            Workspace workspace, SubtreeRequest request, String worker, SubtreeSink sink) {
        return workspace.getSources(request.job()).hasRowFiles() ? sink.findLastDelivery(worker) : null;
    }

    private int computeCallLimit(Workspace workspace) {
        long replyBytes = Math.ceilDiv(
                workspace.getInput().getShardBytes(),
                node.getCatalog().members().size());
        long callCount = (long) TRANSFERS_IN_FLIGHT * node.settings().transferBytes() / replyBytes;
        int minCallCount = Math.min(node.scheduler().getCoreCount() + 1, MAX_LARGE_CALL_COUNT);
        return Math.clamp(callCount, minCallCount, MAX_CALL_COUNT);
    }

    /** Calls {@code worker} until all {@code partitions} have been received from it or from another one. */
    private void pullPartitions(
            Workspace workspace, SubtreeRequest pull, String worker, List<Integer> partitions, SubtreeSink sink) {
        SubtreeReply.Cursor cursor = null;
        boolean wasSorting = false;
        boolean hasDelivered = false;
        Queue<ByteBuffer> pages = new ArrayDeque<>();
        for (List<Integer> missing = sink.listUnfinishedPartitions(partitions);
                !missing.isEmpty();
                missing = sink.listUnfinishedPartitions(partitions)) {
            SubtreeRequest request =
                    new SubtreeRequest(pull.job(), pull.levelCount(), missing, pull.treeNodeIds(), cursor);
            boolean isLocal = worker.equals(node.getName());
            if (!isLocal && !hasDelivered) {
                pages.addAll(ReplyPrefetcher.getInstance(node, workspace).fetchFirstPages(worker, request));
            }
            SubtreeReply reply = isLocal
                    ? localSource.serveLocally(workspace, request, sink)
                    : addPage(
                            worker,
                            pages.isEmpty()
                                    ? node.peers().callNode(worker, SubtreeRequest.METHOD, request)
                                    : pages.remove(),
                            sink);
            sink.finishPartitions(reply.finishedPartitions());
            if (reply.equals(SubtreeReply.SORTING)) {
                checkSortingSource(workspace, worker, request);
                // A straggler that keeps sorting must not postpone its own hedge.
                if (!wasSorting) {
                    getSortingSources(workspace).lastNanoTime = node.scheduler().getNanoTime();
                }
                wasSorting = true;
            } else {
                cursor = reply.cursor();
                hasDelivered = true;
            }
        }
    }

    private static SubtreeReply addPage(String worker, ByteBuffer message, SubtreeSink sink) {
        SubtreeReply reply = SubtreeReply.readFrom(message);
        sink.startPartitions(reply.startedPartitions());
        sink.addSegments(List.of(message));
        if (!reply.equals(SubtreeReply.SORTING)) {
            sink.recordDelivery(worker);
        }
        return reply;
    }

    private void checkSortingSource(Workspace workspace, String worker, SubtreeRequest request) {
        if (node.catalogClient().isSlow(worker)
                && request.partitions().stream()
                        .map(workspace.getOwners().loadReplicaOrder(request.job()))
                        .noneMatch(replicas -> replicas.indexOf(worker) == 0)) {
            throw new ApiException(ErrorCode.OVERLOADED, worker + " is slow, and has not sorted its partitions");
        }
    }

    private boolean hasSeenSortingSource(Workspace workspace) {
        Long nanoTime = getSortingSources(workspace).lastNanoTime;
        return nanoTime != null && !node.tasks().hasElapsed(nanoTime, SORTING_WINDOW);
    }

    private static SortingSources getSortingSources(Workspace workspace) {
        return workspace.getStageState(SortingSources.class, SortingSources::new);
    }

    /** When a call last found its source sorting for the first time. */
    private static final class SortingSources implements Workspace.StageState {
        private volatile @Nullable Long lastNanoTime;
    }
}

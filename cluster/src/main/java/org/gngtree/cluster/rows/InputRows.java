package org.gngtree.cluster.rows;

import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.membership.RecentCatalogs;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.rpc.WorkerLatencies;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.search.Query;

/**
 * Measures or reads the rows of a version by id on the workers that hold its input chunks, with one call per worker and
 * round, failover and hedging. A result is complete, or an error names the chunk that no replica could serve.
 *
 * <p>A <i>large</i> measurement has more rows than one round, or belongs to a large query. It uses the bulk connections, is hedged only after seconds,
 * and shares one round per core with the node's other large measurements. See journal/K500-overload-after-a-loss.md.
 *
 * <p>The methods wait for the network, so they must not run in a unit of work. Thread-safe.
 */
public final class InputRows {
    /** Shorter than the delay of a search, which would otherwise be repeated and wait for the same worker. */
    private static final HedgePolicy MEASURE_HEDGE = new HedgePolicy(Duration.ofMillis(30), 4, Duration.ofMillis(150));

    /** Rows that are not cached take a disk read each, so a round of this size occupies a few workers for a fraction of a second. */
    private static final int MAX_ROUND_ROW_COUNT = 8192;

    /** About the candidates of one probe. A round with more rows is hedged as late as one with more probes. */
    private static final int ROWS_PER_PROBE = 64;

    /** Bounds the queries in one message. With the limit on ids, a request then has about 320 KiB besides its chunk names. */
    private static final int MAX_ROUND_QUERY_BYTES = 256 << 10;

    /** Bounds the copies of the queries in the calls in flight, which would grow with the number of workers. */
    private static final int MAX_SENT_QUERY_BYTES = 2 << 20;

    /** An id, its indexes and its measurement in this node's arrays, in a request and in a reply. */
    private static final int BYTES_PER_ROW = 64;

    private final NodeContext node;
    private final RecentCatalogs recentCatalogs;
    private final WorkerLatencies latencies;
    private final Semaphore largeRoundPermits;

    InputRows(NodeContext node, RecentCatalogs recentCatalogs) {
        this.node = node;
        this.recentCatalogs = recentCatalogs;
        latencies = new WorkerLatencies(node.scheduler(), MEASURE_HEDGE);
        largeRoundPermits = new Semaphore(node.scheduler().getCoreCount(), /* fair= */ true);
    }

    /** Applies {@link WorkerLatencies#detectOverloadWith} to the small measurements. */
    public void detectOverloadWith(BooleanSupplier condition) {
        latencies.detectOverloadWith(condition);
    }

    /** Returns whether a measurement of {@code rowCount} rows for a query with {@code purpose} is large. */
    static boolean isLargeMeasurement(RpcMethod.Purpose purpose, int rowCount) {
        return purpose != RpcMethod.Purpose.QUERY || rowCount > MAX_ROUND_ROW_COUNT;
    }

    /**
     * Returns {@link Query#measureRow} of each row of each request.
     *
     * @param purpose {@code QUERY} or {@code LARGE_QUERY}
     */
    public List<double[]> measureRows(
            BuildKey build, List<Request> requests, RpcMethod.Purpose purpose, Deadline deadline) {
        ChunkLocator locator = findLocalInput(build).orElseGet(() -> deadline.runWithDeadline(() -> fetchInput(build)));
        return measureRows(locator, requests, purpose, deadline);
    }

    /** Like the method above, for a caller that has pinned a catalog. */
    public List<double[]> measureRows(
            ChunkLocator locator, List<Request> requests, RpcMethod.Purpose purpose, Deadline deadline) {
        MeasurementBatch batch = new MeasurementBatch(requests);
        boolean isLarge = isLargeMeasurement(purpose, batch.getRowCount());
        for (int start = 0; start < batch.getRowCount(); ) {
            MeasurementBatch.Round round = batch.createRound(start, MAX_ROUND_ROW_COUNT, MAX_ROUND_QUERY_BYTES);
            if (isLarge) {
                deadline.runWithDeadline(() -> Tasks.runWithPermit(largeRoundPermits, () -> {
                    measureRound(locator, batch, round, /* isInteractive= */ false, deadline);
                    return true;
                }));
            } else {
                measureRound(locator, batch, round, /* isInteractive= */ true, deadline);
            }
            start += round.ids().ids().length;
        }
        return batch.getMeasurements();
    }

    /** Returns the rows with {@code ids}, in that order. The workers read them as background work. */
    public RowBlock readRows(BuildKey build, long[] ids) {
        ChunkLocator locator = findLocalInput(build).orElseGet(() -> fetchInput(build));
        int rowBytes = locator.getDimension() * Float.BYTES;
        RowBlock rows = new RowBlock(locator.getDimension(), ids.length);
        System.arraycopy(ids, 0, rows.getIds(), rows.reserveRows(ids.length), ids.length);
        int roundRowCount = Math.clamp(node.settings().transferBytes() / rowBytes, 1, SortedIds.MAX_ID_COUNT);
        for (int start = 0; start < ids.length; start += roundRowCount) {
            int end = Math.min(ids.length, start + roundRowCount);
            try (var _ = node.memory()
                    .reserveBytes(MemoryPool.TRANSFERS, (long) (end - start) * (rowBytes + BYTES_PER_ROW))) {
                readRound(locator, SortedIds.sortRange(ids, start, end), rows);
            }
        }
        return rows;
    }

    private void measureRound(
            ChunkLocator locator,
            MeasurementBatch batch,
            MeasurementBatch.Round round,
            boolean isInteractive,
            Deadline deadline) {
        deadline.checkNotExpired();
        List<ChunkLocator.IdRange> ranges = locator.groupByChunk(round.ids().ids());
        int probeCount = Math.max(round.queryCount(), round.ids().ids().length / ROWS_PER_PROBE);
        HedgePolicy hedgePolicy = isInteractive ? latencies.createHedgePolicy(probeCount) : HedgePolicy.LARGE_QUERY;
        Scatter<ChunkLocator.IdRange, Reply> scatter =
                createScatter(locator, round.ids(), ranges, hedgePolicy, (worker, chunks, rowIndexes) -> {
                    ChunkRowService.MeasureRequest request = batch.createRequest(chunks, rowIndexes, deadline);
                    node.workCounters().addCount(WorkCounters.Event.REMOTE_ROW, rowIndexes.length);
                    return isInteractive
                            ? latencies.timeCall(
                                    worker,
                                    probeCount,
                                    () -> node.peers().startCall(worker, ChunkRowService.MEASURE, request))
                            : node.peers().startCall(worker, ChunkRowService.MEASURE_LARGE, request);
                });
        // The search is admitted already and must not wait for its own pool, so its messages only delay later searches.
        try (MemoryBudget.Reservation reservation = node.memory()
                .openReservation(isInteractive ? MemoryPool.BATCH_SEARCHES : MemoryPool.BACKGROUND_SEARCHES)) {
            reservation.forceResize((long) round.ids().ids().length * BYTES_PER_ROW
                    + (long) ranges.size() * ChunkRowService.BYTES_PER_CHUNK
                    + Math.min(MAX_SENT_QUERY_BYTES, (long) ranges.size() * round.queryBytes()));
            (isInteractive ? latencies.limitExtraCalls(scatter) : scatter)
                    .reportHedgesTo(() -> node.workCounters().addCount(WorkCounters.Event.MEASUREMENT_HEDGE, 1))
                    .limitConcurrency(MAX_SENT_QUERY_BYTES / round.queryBytes())
                    .abortOn(deadline.getExpiry())
                    .streamReplies(ranges, reply -> batch.acceptReply(reply.rowIndexes, reply.bytes));
        }
    }

    private void readRound(ChunkLocator locator, SortedIds ids, RowBlock destination) {
        int dimension = destination.getDimension();
        List<ChunkLocator.IdRange> ranges = locator.groupByChunk(ids.ids());
        createScatter(
                        locator,
                        ids,
                        ranges,
                        HedgePolicy.LARGE_QUERY,
                        (worker, chunks, _) -> node.tasks()
                                .forkTask(() -> node.peers()
                                        .callNode(
                                                worker,
                                                ChunkRowService.READ,
                                                new ChunkRowService.ReadRequest(dimension, chunks))))
                .streamReplies(ranges, reply -> {
                    FloatBuffer values = reply.bytes.asFloatBuffer();
                    for (int rowIndex : reply.rowIndexes) {
                        values.get(destination.getValues(), rowIndex * dimension, dimension);
                    }
                });
    }

    private Scatter<ChunkLocator.IdRange, Reply> createScatter(
            ChunkLocator locator,
            SortedIds ids,
            List<ChunkLocator.IdRange> allRanges,
            HedgePolicy hedgePolicy,
            Sender sender) {
        Scatter.CallStarter<ChunkLocator.IdRange, Reply> callStarter = (worker, ranges) -> {
            int[] rowIndexes = ids.listOriginalIndexes(ranges);
            return sender.sendRequest(worker, ids.listChunkRows(ranges), rowIndexes)
                    .thenApply(bytes -> new Reply(rowIndexes, bytes));
        };
        return new Scatter<>(callStarter, node.scheduler(), hedgePolicy, planReplicas(locator, allRanges))
                .describeItemsWith(range -> "input chunk " + range.chunk().blobName() + " (ids "
                        + range.chunk().firstId() + " to "
                        + range.chunk().getLastId() + ")");
    }

    /**
     * Returns the order in which the replicas of each of {@code ranges} are called. A version without row files reads from first replicas,
     * which keep their chunks in the page cache.
     */
    private Function<ChunkLocator.IdRange, List<String>> planReplicas(
            ChunkLocator locator, List<ChunkLocator.IdRange> ranges) {
        Map<ChunkLocator.IdRange, List<String>> replicasByRange = new LinkedHashMap<>();
        ranges.forEach(range ->
                replicasByRange.put(range, locator.getReplicas(range.chunk().blobName())));
        if (locator.usesRowFiles()) {
            ReplicaCover cover = new ReplicaCover(
                    replicasByRange.values(),
                    worker -> !node.peers().isAvoided(worker)
                            && !node.catalogClient().getSpeeds().isStarting(worker)
                            && !node.catalogClient().getSpeeds().isShedding(worker)
                            && !latencies.isStalled(worker));
            replicasByRange.replaceAll((range, replicas) -> cover.assignChunk(replicas, range.end() - range.start()));
        }
        return range -> node.peers().orderForQueries(Objects.requireNonNull(replicasByRange.get(range)));
    }

    /** A running build pins its input like a version, so a node that has missed the commit needs no coordinator. */
    private Optional<ChunkLocator> findLocalInput(BuildKey build) {
        return Optional.of(node.getCatalog())
                .filter(catalog -> catalog.blobs().containsKey(build.getManifestName())
                        || (hasBuild(catalog, build) && catalog.isOwnerActive(build.id())))
                .or(() -> recentCatalogs.findCatalog(build))
                .map(catalog -> new ChunkLocator(node, catalog, build.id()));
    }

    /** The input of a retired version stays in the catalog unless its files were removed. */
    private ChunkLocator fetchInput(BuildKey build) {
        return node.catalogClient().lookUp(catalog -> {
            if (!hasBuild(catalog, build)
                    || !Tasks.tryAction("Listing the input", () -> catalog.getInput(build.id()))) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "the input of build " + build.id() + " is not retained on " + node.getName());
            }
            return new ChunkLocator(node, catalog, build.id());
        });
    }

    private static boolean hasBuild(Catalog catalog, BuildKey build) {
        return catalog.builds().containsKey(build.id())
                && catalog.getBuildKey(build.id()).equals(build);
    }

    /** The rows whose distance {@code query} needs. */
    public record Request(Query query, long[] ids) {}

    @FunctionalInterface
    private interface Sender {
        CompletableFuture<ByteBuffer> sendRequest(
                String worker, List<ChunkRowService.ChunkRows> chunks, int[] rowIndexes);
    }

    /** A reply, with the caller's index of each of its rows. */
    private record Reply(int[] rowIndexes, ByteBuffer bytes) {}
}

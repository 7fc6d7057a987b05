package org.gngtree.cluster.tail;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.query.SearchMethods;
import org.gngtree.cluster.query.SearchReply;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.core.search.ScopedQuery;
import org.jspecify.annotations.Nullable;

/** The calls with which a receiving node has unindexed rows searched, and their messages. */
final class TailMethods {
    static final RpcMethod<Request, Reply> SEARCH = defineSearch("tail.search", RpcMethod.Purpose.QUERY);
    static final RpcMethod<Request, Reply> SEARCH_LARGE =
            defineSearch("tail.search-large", RpcMethod.Purpose.LARGE_QUERY);
    static final RpcMethod<Long, Boolean> CHECK_PROGRESS = SearchMethods.defineControl("tail.check-progress");
    static final RpcMethod<Long, Boolean> CANCEL = SearchMethods.defineControl("tail.cancel");

    private TailMethods() {}

    private static RpcMethod<Request, Reply> defineSearch(String name, RpcMethod.Purpose purpose) {
        return RpcMethod.define(name, purpose, Deadline.MAX_TIMEOUT, Request.class, Reply.class);
    }

    /**
     * A dataset within which an id always stands for the same vector.
     *
     * @param key see {@link Catalog#computeDatasetKey}
     * @param historyId see {@link Catalog#findHistoryId}
     */
    record DatasetId(String name, String key, String historyId, int dimension) {
        static DatasetId fromCatalog(Catalog catalog, Dataset dataset) {
            return new DatasetId(
                    dataset.name(),
                    catalog.computeDatasetKey(dataset.name()),
                    catalog.findHistoryId(),
                    dataset.dimension());
        }

        /** Returns the dataset if {@code catalog} has this generation of it. */
        Optional<Dataset> findDataset(Catalog catalog) {
            return Optional.ofNullable(catalog.datasets().get(name))
                    .filter(dataset -> equals(fromCatalog(catalog, dataset)));
        }
    }

    /**
     * The unindexed rows within one block of ids: those of {@code ranges} that are not deleted.
     *
     * @param index the number of the block, or the next free number
     * @param ranges ascending and disjoint
     * @param sources the last chunks of the segment, if the worker has asked for them
     */
    record Segment(long index, List<IdRange> ranges, int rowCount, List<Source> sources) {
        long findFirstId() {
            return ranges.getFirst().firstId();
        }

        long findLastId() {
            return ranges.getLast().lastId();
        }

        Segment withSources(List<Source> newSources) {
            return new Segment(index, ranges, rowCount, newSources);
        }
    }

    /** A chunk and its files. */
    record Source(Chunk chunk, Blob rowFile, @Nullable Blob columnFile) {
        long countBytes() {
            return rowFile.size() + (columnFile == null ? 0 : columnFile.size());
        }
    }

    /**
     * Queries on some segments.
     *
     * @param editRevision the last edit of the dataset in the snapshot
     * @param bounds see {@link ScopedQuery#bound}, one per query
     */
    record Request(
            DatasetId dataset,
            long editRevision,
            List<Segment> segments,
            byte[] filter,
            List<byte[]> queries,
            double[] bounds,
            long requestId,
            long timeoutNanos) {
        Request withCall(long newRequestId, List<Segment> newSegments) {
            return new Request(dataset, editRevision, newSegments, filter, queries, bounds, newRequestId, timeoutNanos);
        }
    }

    /**
     * Either the results, or a request for chunks.
     *
     * @param results a {@link SearchReply}, or empty
     * @param firstMissingIds by the index of each segment for which the worker lacks rows
     */
    record Reply(byte[] results, Map<Long, Long> firstMissingIds) {}
}

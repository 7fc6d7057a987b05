package org.gngtree.cluster.tail;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.gngtree.cluster.query.ShardQuery;
import org.gngtree.cluster.runtime.SearchScheduler;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.search.RowMask;
import org.gngtree.core.search.RowRequest;
import org.gngtree.core.search.RowStore;
import org.gngtree.core.search.ScopedQuery;
import org.gngtree.core.search.SearchResult;
import org.gngtree.core.search.SharedScan;
import org.gngtree.core.shard.ShardIndex;
import org.jspecify.annotations.Nullable;

/** Searches selected rows for a batch of queries, in the short steps of a {@link SearchScheduler.Job}. Used by one thread at a time. */
final class RunScan implements RowStore {
    private final Queue<SelectedRows> unmaskedParts;
    private final RowFilter filter;
    private final List<ShardQuery> queries;
    private final int waveSize;
    private final BooleanSupplier isExpired;
    private final List<ShardIndex> indexes = new ArrayList<>();
    private final Map<ShardIndex, TailRun> runs = new HashMap<>();
    private final Map<ShardIndex, RowMask> masks = new HashMap<>();
    private final List<SearchResult> results = new ArrayList<>();
    private @Nullable SharedScan wave;

    /** {@code waveSize} queries share a pass over the rows. A query is cancelled once {@code isExpired}. */
    RunScan(
            List<SelectedRows> parts,
            RowFilter filter,
            List<ShardQuery> queries,
            int waveSize,
            BooleanSupplier isExpired) {
        this.unmaskedParts = new ArrayDeque<>(parts);
        this.filter = filter;
        this.queries = queries;
        this.waveSize = waveSize;
        this.isExpired = isExpired;
    }

    /** Returns whether steps remain. */
    boolean runStep() {
        if (!unmaskedParts.isEmpty()) {
            addPart(unmaskedParts.remove());
        } else if (wave == null) {
            wave = new SharedScan(
                    queries.subList(results.size(), Math.min(queries.size(), results.size() + waveSize)).stream()
                            .map(query -> new ScopedQuery(
                                            indexes, query.query(), query.bound(), _ -> isExpired.getAsBoolean())
                                    .withRowMasks(masks))
                            .toList(),
                    this);
        } else if (!wave.advanceScan()) {
            List<RowRequest> requests = wave.findRowsToMeasure();
            if (requests.isEmpty()) {
                results.addAll(wave.getResults());
                wave = null;
            } else {
                wave.acceptMeasurements(measureRows(requests));
            }
        }
        return results.size() < queries.size();
    }

    /** Returns one result per query, after the last step. */
    List<SearchResult> getResults() {
        return results;
    }

    @Override
    public List<double[]> measureRows(List<RowRequest> requests) {
        return requests.stream()
                .map(request ->
                        Objects.requireNonNull(runs.get(request.shard())).measureRows(request))
                .toList();
    }

    private void addPart(SelectedRows part) {
        ShardIndex index = part.run().getIndex();
        indexes.add(index);
        runs.put(index, part.run());
        try {
            part.run().createMask(part.rows(), filter).ifPresent(mask -> masks.put(index, mask));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}

package org.gngtree.cluster.deletion;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.ChunkCorrection;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.query.FilterParser;
import org.gngtree.core.attributes.RowFilter;

/** Selects the rows that pass a filter. A repeated attempt evaluates it only on the chunks that are new or newly corrected. Not thread-safe. */
final class FilterSelector implements RowSelector {

    private final RowMatcher matcher;
    private final Function<Dataset, RowFilter> filterFunction;
    private final Map<String, List<ChunkCorrection>> filteredChunks = new HashMap<>();
    private final Map<String, byte[]> idsByChunk = new HashMap<>();

    FilterSelector(RowMatcher matcher, Function<Dataset, RowFilter> filterFunction) {
        this.matcher = matcher;
        this.filterFunction = filterFunction;
    }

    /** Refuses a {@code filter} without a condition, with the {@code advice} for that case. */
    static FilterSelector createConditional(RowMatcher matcher, Filter filter, String advice) {
        return new FilterSelector(matcher, dataset -> {
            RowFilter parsed = FilterParser.parseFilter(filter, dataset.getSchema());
            if (parsed.isUnconditional()) {
                throw new ApiException(ErrorCode.INVALID_REQUEST, "filter is empty or passes every row; " + advice);
            }
            return parsed;
        });
    }

    @Override
    public List<RowMatcher.Selection> selectRows(Catalog catalog, Dataset dataset, List<Chunk> chunks) {
        RowFilter parsed = filterFunction.apply(dataset);
        List<Chunk> changedChunks = chunks.stream()
                .filter(chunk -> !chunk.corrections().equals(filteredChunks.put(chunk.blobName(), chunk.corrections())))
                .toList();
        changedChunks.forEach(chunk -> idsByChunk.remove(chunk.blobName()));
        idsByChunk.putAll(matcher.filterChunks(catalog, changedChunks, parsed));
        List<RowMatcher.Selection> selections = chunks.stream()
                .flatMap(chunk -> Stream.ofNullable(idsByChunk.get(chunk.blobName()))
                        .map(ids -> new RowMatcher.Selection(chunk, ids)))
                .toList();
        RowMatcher.checkIdBytes(selections.stream()
                .mapToLong(selection -> selection.ids().length)
                .sum());
        return selections;
    }
}

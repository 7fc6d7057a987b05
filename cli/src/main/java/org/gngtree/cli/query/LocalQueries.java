package org.gngtree.cli.query;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.cluster.column.DatasetColumns;
import org.gngtree.cluster.query.FilterParser;
import org.gngtree.cluster.query.QueryParser;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.FilterTable;
import org.gngtree.core.attributes.PayloadDecoder;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSource;
import org.gngtree.core.local.LocalIndex;
import org.gngtree.core.search.FullScan;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.jspecify.annotations.Nullable;

/** Answers the queries of a file in this process, with the validation and the limits of a cluster. */
public final class LocalQueries {
    /** The hits whose labels and attributes are read in one pass over the ids of an index. */
    private static final int MAX_PENDING_HIT_COUNT = 100_000;
    /** Small enough for a block to stay in a core's cache while all queries scan it. */
    private static final int SCAN_BLOCK_BYTES = 512 << 10;

    private LocalQueries() {}

    /** Searches for up to {@code batchSize} consecutive kNN queries together, whose answers share the elapsed time equally. */
    public static void searchIndex(
            LocalIndex index,
            DatasetSchema schema,
            List<QueryFile.Line> lines,
            int threadCount,
            int batchSize,
            Consumer<Answer> consumer)
            throws IOException {
        List<Query> queries = translateQueries(lines, index.getDimension());
        List<RowFilter> filters = parseFilters(lines, schema, index::checkFilter);
        LocalAnswers answers = new LocalAnswers(lines, schema, index::readValues, MAX_PENDING_HIT_COUNT, consumer);
        for (int start = 0, end; start < queries.size(); start = end) {
            end = findBatchEnd(queries, filters, start, batchSize);
            long startNanos = System.nanoTime();
            List<Hits> hits = index.searchBatch(queries.subList(start, end), filters.get(start), threadCount);
            long nanosPerQuery = (System.nanoTime() - startNanos) / hits.size();
            for (int queryIndex = start; queryIndex < end; queryIndex++) {
                answers.addAnswer(queryIndex, hits.get(queryIndex - start), nanosPerQuery);
            }
        }
        answers.flushAnswers();
    }

    private static int findBatchEnd(List<Query> queries, List<RowFilter> filters, int start, int batchSize) {
        int end = start;
        long neighbourCount = 0;
        while (end < queries.size()
                && end - start < batchSize
                && neighbourCount < QueryBatchRequest.MAX_NEIGHBOUR_COUNT
                && queries.get(end) instanceof Query.Knn knn
                && filters.get(end).equals(filters.get(start))) {
            neighbourCount += knn.k();
            end++;
        }
        return Math.max(end, start + 1);
    }

    /** Evaluates all queries in one pass over the rows. An answer's elapsed time is that of its own arithmetic. Labels and attributes take a second pass. */
    public static void scanRows(
            RowSource rows,
            ValueReader values,
            DatasetSchema schema,
            List<QueryFile.Line> lines,
            Consumer<Answer> consumer)
            throws IOException {
        List<FullScan> scans = translateQueries(lines, rows.getDimension()).stream()
                .map(FullScan::new)
                .toList();
        List<RowFilter> filters = parseFilters(lines, schema, _ -> {});
        LocalAnswers answers = new LocalAnswers(lines, schema, values, Long.MAX_VALUE, consumer);
        long[] elapsedNanos = new long[scans.size()];
        rows.readBlocks(SCAN_BLOCK_BYTES / (rows.getDimension() * Float.BYTES), block -> {
            Map<RowFilter, BitSet> selectedRows =
                    selectRows(filters, DatasetColumns.listColumns(schema.attributeColumns()), block);
            IntStream.range(0, scans.size()).parallel().forEach(queryIndex -> {
                long startNanos = System.nanoTime();
                scans.get(queryIndex)
                        .addRows(block, Objects.requireNonNull(selectedRows.get(filters.get(queryIndex)))::get);
                elapsedNanos[queryIndex] += System.nanoTime() - startNanos;
            });
        });
        for (int queryIndex = 0; queryIndex < scans.size(); queryIndex++) {
            answers.addAnswer(queryIndex, scans.get(queryIndex).getHits(), elapsedNanos[queryIndex]);
        }
        answers.flushAnswers();
    }

    private static Map<RowFilter, BitSet> selectRows(
            List<RowFilter> filters, List<ColumnSelector> columns, RowBlock block) throws IOException {
        FilterTable table = FilterTable.fromColumns(
                PayloadDecoder.decodeColumns(
                        columns, block, IntStream.range(0, block.getRowCount()).toArray()),
                block.getRowCount());
        Map<RowFilter, BitSet> selectedRows = new HashMap<>();
        for (RowFilter filter : filters) {
            if (!selectedRows.containsKey(filter)) {
                selectedRows.put(filter, filter.selectRows(table));
            }
        }
        return selectedRows;
    }

    /** Lines with equal filters share one instance. */
    private static List<RowFilter> parseFilters(
            List<QueryFile.Line> lines, DatasetSchema schema, Consumer<RowFilter> checker) {
        Map<@Nullable Filter, RowFilter> parsed = new HashMap<>();
        return lines.stream()
                .map(line -> line.applyAction(request -> {
                    RowFilter filter =
                            parsed.computeIfAbsent(request.filter(), json -> FilterParser.parseFilter(json, schema));
                    checker.accept(filter);
                    return filter;
                }))
                .toList();
    }

    private static List<Query> translateQueries(List<QueryFile.Line> lines, int dimension) {
        return lines.stream()
                .map(line -> line.applyAction(request -> {
                    Query query = QueryParser.parseQuery(request);
                    query.checkDimension(dimension);
                    return query;
                }))
                .toList();
    }
}

package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gngtree.core.cells.BoxFilter;
import org.gngtree.core.cells.CellFile;
import org.gngtree.core.cells.CellFileWriter;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.shard.ColumnEncoder;
import org.gngtree.core.shard.IndexFormat;
import org.gngtree.core.shard.IndexWriter;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.TestIndex;
import org.gngtree.core.tree.Subtree;

/** The open index files of rows with consecutive ids, and a row store that checks and counts its requests. */
final class TestSearch implements RowStore {
    final List<ShardIndex> shards = new ArrayList<>();
    final List<Integer> roundRowCounts = new ArrayList<>();

    /** The exact and the decoded cell file of each shard. */
    final List<byte[]> cellFileBytes = new ArrayList<>();

    private final RowBlock rows;
    private final Map<ShardIndex, CellFile> exactCells = new HashMap<>();
    private final Map<ShardIndex, CellFile> decodedCells = new HashMap<>();
    private Map<ShardIndex, CellFile> selectedCells = Map.of();

    TestSearch(RowBlock rows, List<List<Subtree>> subtrees) throws IOException {
        this(rows, subtrees, IndexFormat.AXIS_ERRORS);
    }

    TestSearch(RowBlock rows, List<List<Subtree>> subtrees, IndexFormat format) throws IOException {
        this.rows = rows;
        for (List<Subtree> shardSubtrees : subtrees) {
            ShardContent content = ShardContent.create(format, shardSubtrees, ColumnEncoder.NONE);
            ByteArrayOutputStream indexFile = new ByteArrayOutputStream();
            IndexWriter.write(indexFile, TestIndex.INSTANCE_ID, content, _ -> {});
            ShardIndex shard = openFile(indexFile.toByteArray());
            shards.add(shard);
            ByteArrayOutputStream file = new ByteArrayOutputStream();
            TestIndex.streamRows(
                    content, CellFileWriter.createSink(file, TestIndex.INSTANCE_ID, content.computeShape()));
            exactCells.put(shard, openCells(file, shard));
            file.reset();
            CellFileWriter.writeFromCodes(file, TestIndex.INSTANCE_ID, shard);
            decodedCells.put(shard, openCells(file, shard));
        }
    }

    static TestSearch buildIndex(RowBlock rows, int leafSize, int subtreeRowLimit) throws IOException {
        return new TestSearch(
                rows, TestIndex.build(rows, leafSize, subtreeRowLimit).subtrees());
    }

    static byte[] writeFile(List<Subtree> subtrees) throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        IndexWriter.write(file, TestIndex.INSTANCE_ID, subtrees);
        return file.toByteArray();
    }

    static ShardIndex openFile(byte[] file) throws IOException {
        return ShardIndex.open(new ArrayByteSource(file), TestIndex.INSTANCE_ID);
    }

    private CellFile openCells(ByteArrayOutputStream file, ShardIndex shard) throws IOException {
        cellFileBytes.add(file.toByteArray());
        return CellFile.open(new ArrayByteSource(cellFileBytes.getLast()), TestIndex.INSTANCE_ID, shard.getSummary());
    }

    /** Returns a task on all shards, without a router or a bound. */
    ScopedQuery createTask(Query query) {
        return ScopedQuery.create(shards, query, Double.POSITIVE_INFINITY);
    }

    Hits runTask(ScopedQuery task) throws IOException {
        return Objects.requireNonNull(runWithEachCellFile(task).getLast().hits());
    }

    /** Runs a box with exact cells, with decoded cells and without any, and checks that the answers are equal. Runs another query once. */
    List<SearchResult> runWithEachCellFile(ScopedQuery task) throws IOException {
        List<Map<ShardIndex, CellFile>> variants =
                task.query() instanceof Query.Box ? List.of(exactCells, decodedCells, Map.of()) : List.of(Map.of());
        List<SearchResult> results = new ArrayList<>();
        for (Map<ShardIndex, CellFile> cells : variants) {
            selectedCells = cells;
            roundRowCounts.clear();
            results.addAll(SharedScan.run(List.of(task), this));
            assertThat(results.getLast().hits()).isEqualTo(results.getFirst().hits());
        }
        return results;
    }

    @Override
    public boolean filterRows(ShardIndex shard, BoxFilter filter) {
        CellFile file = selectedCells.get(shard);
        assertThat(file == null || file.tryFilterRows(filter)).isTrue();
        return file != null;
    }

    /** Checks the answer to {@code query}, and leaves only its rounds in {@link #roundRowCounts}. */
    SearchCounts checkQuery(Query query) throws IOException {
        SearchResult result = runWithEachCellFile(createTask(query)).getLast();
        assertThat(result.hits()).isEqualTo(IndependentScan.scanRows(rows, query));
        assertThat(result.counts().getFilteredRowCount())
                .isBetween(result.counts().getComparedRowCount(), (long) rows.getRowCount());
        return result.counts();
    }

    @Override
    public List<double[]> measureRows(List<RowRequest> requests) {
        roundRowCounts.add(
                requests.stream().mapToInt(request -> request.ids().length).sum());
        return requests.stream().map(this::measureRequest).toList();
    }

    private double[] measureRequest(RowRequest request) {
        assertThat(request.rowIndexes())
                .isNotEmpty()
                .isEqualTo(
                        Arrays.stream(request.rowIndexes()).sorted().distinct().toArray());
        assertThat(request.ids())
                .isEqualTo(Arrays.stream(request.rowIndexes())
                        .mapToLong(request.shard()::getId)
                        .toArray());
        return Arrays.stream(request.ids())
                .mapToDouble(id -> request.query()
                        .measureRow(rows.getValues(), (int) (id - rows.getIds()[0]) * rows.getDimension()))
                .toArray();
    }
}

package org.gngtree.benchmarks.shard;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.core.cells.BoxFilter;
import org.gngtree.core.cells.CellFile;
import org.gngtree.core.cells.CellFileWriter;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.FileByteSource;
import org.gngtree.core.local.LocalIndex;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.RowRequest;
import org.gngtree.core.search.RowStore;
import org.gngtree.core.search.ScopedQuery;
import org.gngtree.core.search.SearchCounts;
import org.gngtree.core.search.SearchResult;
import org.gngtree.core.search.ShardRouter;
import org.gngtree.core.search.SharedScan;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardIndex;

/** A local index that is searched on one thread, whole or in the steps of a cluster, and the work of those searches. */
final class BenchmarkIndex implements RowStore {
    private final Map<ShardIndex, CellFile> cellFiles = new HashMap<>();
    private final List<ShardIndex> shards = new ArrayList<>();
    private final Map<ShardIndex, RowFile> rowFiles = new HashMap<>();
    private final AtomicLong pageCount = new AtomicLong();
    private final ShardRouter router;
    private final int workerCount;
    private SearchCounts counts = new SearchCounts();
    private long routerNanos;
    private long seedNanos;
    private long selectedShardCount;

    /** @param workerCount the workers among which the shards are dealt in turn, or 0 to search without the router */
    BenchmarkIndex(Path directory, int workerCount, Cells cells) throws IOException {
        this.workerCount = workerCount;
        Path manifestPath = LocalIndex.getManifestPath(directory);
        Manifest manifest = Manifest.fromBytes(Files.readAllBytes(manifestPath));
        router = new ShardRouter(manifest);
        long startNanos = System.nanoTime();
        for (int shard = 0; shard < manifest.getPlan().getShardCount(); shard++) {
            try (ByteSource source = FileByteSource.open(LocalIndex.getIndexPath(directory, shard))) {
                shards.add(ShardIndex.open(source, LocalIndex.INSTANCE_ID));
            }
            ByteSource rowSource =
                    new CountingSource(FileByteSource.open(LocalIndex.getRowFilePath(directory, shard)), pageCount);
            rowFiles.put(shards.getLast(), RowFile.open(rowSource, LocalIndex.INSTANCE_ID, manifest.getSummary(shard)));
            if (cells != Cells.NONE) {
                Path path = cells == Cells.EXACT
                        ? LocalIndex.getCellFilePath(directory, shard)
                        : decodeCells(shards.getLast());
                cellFiles.put(
                        shards.getLast(),
                        CellFile.open(
                                new CountingSource(FileByteSource.openMappable(path, System::nanoTime), pageCount),
                                LocalIndex.INSTANCE_ID,
                                manifest.getSummary(shard)));
            }
        }
        System.out.printf(
                "opened %d shards of %d subtrees in %.2f s; %d rows/leaf; %.1f bytes/row in memory; manifest %d KiB%n",
                shards.size(),
                manifest.getUpperTree().getSubtreeNodeIds().length,
                (System.nanoTime() - startNanos) / 1e9,
                manifest.getRowCount() / manifest.getLeafCount(),
                (double) shards.stream().mapToLong(ShardIndex::getMemoryBytes).sum() / manifest.getRowCount(),
                Files.size(manifestPath) / 1024);
    }

    /** Returns the answers to one batch. */
    List<Hits> searchQueries(List<Query> queries) throws IOException {
        if (workerCount == 0) {
            BitSet allShards = new BitSet();
            allShards.set(0, shards.size());
            return runTasks(queries.stream()
                    .map(query -> createTask(allShards, query, Double.POSITIVE_INFINITY, -1))
                    .toList());
        }
        List<ScopedQuery> tasks = new ArrayList<>();
        List<BitSet> selections = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (Query query : queries) {
            selections.add(router.selectSeedShards(query));
            tasks.add(createTask(selections.getLast(), query, Double.POSITIVE_INFINITY, -1));
        }
        List<Hits> seedHits = runTasks(tasks);
        long routerStartNanos = System.nanoTime();
        seedNanos += routerStartNanos - startNanos;
        for (int index = 0; index < queries.size(); index++) {
            Query query = queries.get(index);
            BitSet selection = router.selectShards(query, seedHits.get(index).getBound(query));
            selectedShardCount += selection.cardinality();
            selection.andNot(selections.get(index));
            selections.set(index, selection);
        }
        routerNanos += System.nanoTime() - routerStartNanos;
        return searchWorkers(queries, seedHits, selections);
    }

    private List<Hits> searchWorkers(List<Query> queries, List<Hits> seedHits, List<BitSet> selections)
            throws IOException {
        List<List<Hits>> replies = new ArrayList<>(List.of(seedHits));
        for (int worker = 0; worker < workerCount; worker++) {
            List<ScopedQuery> tasks = new ArrayList<>();
            for (int index = 0; index < queries.size(); index++) {
                Query query = queries.get(index);
                tasks.add(createTask(
                        selections.get(index), query, seedHits.get(index).getBound(query), worker));
            }
            replies.add(runTasks(tasks));
        }
        List<Hits> answers = new ArrayList<>();
        for (Query query : queries) {
            int index = answers.size();
            answers.add(Hits.merge(
                    query, replies.stream().map(reply -> reply.get(index)).toList()));
        }
        return answers;
    }

    /** @param worker the worker whose part of {@code selection} is searched, or -1 for all of it */
    private ScopedQuery createTask(BitSet selection, Query query, double bound, int worker) {
        List<ShardIndex> selected = new ArrayList<>();
        BitSet indexes = new BitSet();
        for (int shard = Math.max(0, worker); shard < shards.size(); shard += worker < 0 ? 1 : workerCount) {
            if (selection.get(shard)) {
                selected.add(shards.get(shard));
                indexes.set(shard);
            }
        }
        return ScopedQuery.create(selected, query, bound).withRouter(router, indexes);
    }

    private List<Hits> runTasks(List<ScopedQuery> tasks) throws IOException {
        List<Hits> answers = new ArrayList<>();
        for (SearchResult result : SharedScan.run(tasks, this)) {
            counts.addCounts(result.counts());
            answers.add(Objects.requireNonNull(result.hits()));
        }
        return answers;
    }

    @Override
    public boolean filterRows(ShardIndex shard, BoxFilter filter) {
        CellFile file = cellFiles.get(shard);
        return file != null && file.tryFilterRows(filter);
    }

    private static Path decodeCells(ShardIndex shard) throws IOException {
        Path path = Files.createTempFile("gngtree-cells", null);
        path.toFile().deleteOnExit();
        try (OutputStream output = Files.newOutputStream(path)) {
            CellFileWriter.writeFromCodes(output, LocalIndex.INSTANCE_ID, shard);
        }
        return path;
    }

    @Override
    public List<double[]> measureRows(List<RowRequest> requests) throws IOException {
        List<double[]> measurements = new ArrayList<>();
        for (RowRequest request : requests) {
            measurements.add(
                    Objects.requireNonNull(rowFiles.get(request.shard())).measureRows(request));
        }
        return measurements;
    }

    void resetWork() {
        pageCount.set(0);
        counts = new SearchCounts();
        routerNanos = 0;
        seedNanos = 0;
        selectedShardCount = 0;
    }

    /** Describes the mean work of the {@code queryCount} queries since {@link #resetWork}. */
    String describeWork(int queryCount) {
        String work = "%5d requests, %5d pages; rows: %8d filtered, %6d compared"
                .formatted(
                        counts.getReadCount() / queryCount,
                        pageCount.get() / queryCount,
                        counts.getFilteredRowCount() / queryCount,
                        counts.getComparedRowCount() / queryCount);
        return workerCount == 0
                ? work
                : "%s; ms: seed %.2f, router %.2f; %d shards"
                        .formatted(
                                work,
                                seedNanos / 1e6 / queryCount,
                                routerNanos / 1e6 / queryCount,
                                selectedShardCount / queryCount);
    }

    /** The cell files of a builder, those of another replica, or none. */
    enum Cells {
        EXACT,
        DECODED,
        NONE
    }
}

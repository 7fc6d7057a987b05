package org.gngtree.core.local;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.ShardRouter;
import org.gngtree.core.shard.Manifest;

/** The directory of a single-process build, open for search: a manifest, and an index file, a row file and a cell file per shard. Thread-safe. */
public final class LocalIndex implements Closeable {
    /** The instance id of every local index file and row file. {@link #open} identifies them by their subtrees' hashes. */
    public static final String INSTANCE_ID = "local";

    /** Upper estimates of a query's tables and candidates during a scan. */
    private static final long BATCH_BYTES_PER_QUERY = 128 << 10;

    private static final long BATCH_BYTES_PER_HIT = 600;

    private final Manifest manifest;
    private final ShardRouter router;
    private final LocalShards shards;

    /** The limit of the partial answers of one search. */
    private final long hitBytes;

    /** Opens an index whose resident index files may take {@code memoryBytes}. A search takes up to half as much for its hits. */
    LocalIndex(Path directory, long memoryBytes) throws IOException {
        manifest = readManifest(directory);
        LocalMigration.convertShards(directory, manifest);
        router = new ShardRouter(manifest);
        shards = new LocalShards(directory, manifest, router, memoryBytes);
        hitBytes = memoryBytes / 2;
    }

    public static Path getManifestPath(Path directory) {
        return directory.resolve("manifest");
    }

    public static Path getIndexPath(Path directory, int shard) {
        return getNumberedPath(directory, "index", shard);
    }

    public static Path getRowFilePath(Path directory, int shard) {
        return getNumberedPath(directory, "rows", shard);
    }

    public static Path getCellFilePath(Path directory, int shard) {
        return getNumberedPath(directory, "cells", shard);
    }

    static Path getNumberedPath(Path directory, String prefix, int shard) {
        return directory.resolve(String.format(Locale.ROOT, "%s-%05d", prefix, shard));
    }

    /**
     * Opens an index, after converting it if release 0.1.0 wrote it. Its resident indexes take at most half
     * of the maximum heap size.
     */
    public static LocalIndex open(Path directory) throws IOException {
        return new LocalIndex(directory, Runtime.getRuntime().maxMemory() / 2);
    }

    private static Manifest readManifest(Path directory) throws IOException {
        Path path = getManifestPath(directory);
        if (!Files.isRegularFile(path)) {
            throw new IOException(directory + " is not an index directory: it has no file named " + path.getFileName());
        }
        return LocalShard.nameDamagedFile(path, file -> Manifest.fromBytes(Files.readAllBytes(file)));
    }

    public Manifest getManifest() {
        return manifest;
    }

    /** Throws {@link IllegalArgumentException} if {@code filter} has a condition, and the index files have no attributes. */
    public void checkFilter(RowFilter filter) {
        if (!filter.isUnconditional() && !shards.hasColumns()) {
            throw new IllegalArgumentException(
                    "the index has the format of releases before 0.5.0, which cannot be filtered; build it again");
        }
    }

    public int getDimension() {
        return manifest.getUpperTree().getDimension();
    }

    public Hits search(Query query, int threadCount) throws IOException {
        return search(query, RowFilter.All.ROWS, threadCount);
    }

    /** Returns the exact answer over the rows that pass {@code filter}. With several threads or non-resident index files, a kNN query first takes a bound from its nearest shard. */
    public Hits search(Query query, RowFilter filter, int threadCount) throws IOException {
        query.checkDimension(getDimension());
        checkFilter(filter);
        int shardCount = manifest.getPlan().getShardCount();
        if (shardCount <= 1 || (threadCount <= 1 && shards.areAllResident())) {
            BitSet allShards = new BitSet();
            allShards.set(0, shardCount);
            return shards.searchShards(allShards, query, filter, Double.POSITIVE_INFINITY);
        }
        BitSet seedShards = router.selectSeedShards(query);
        Hits seedHits = shards.searchShards(seedShards, query, filter, Double.POSITIVE_INFINITY);
        double bound = seedHits.getBound(query);
        BitSet remainingShards = router.selectShards(query, bound);
        remainingShards.andNot(seedShards);
        int[] remaining = remainingShards.stream().toArray();
        List<Hits> parts = new ArrayList<>(List.of(seedHits));
        parts.addAll(searchInParallel(remaining, query, filter, bound, chooseTaskCount(remaining, query, threadCount)));
        return Hits.merge(query, parts);
    }

    /** Returns the exact answers. If the indexes are resident and the memory suffices, each thread scans for a share of the queries at once. */
    public List<Hits> searchBatch(List<Query> queries, RowFilter filter, int threadCount) throws IOException {
        long byteCount = 0;
        for (Query query : queries) {
            query.checkDimension(getDimension());
            byteCount += BATCH_BYTES_PER_QUERY + BATCH_BYTES_PER_HIT * query.getMaxHitCount();
        }
        List<Hits> hits = new ArrayList<>();
        if (queries.size() < Math.max(2, threadCount) || !shards.areAllResident() || byteCount > hitBytes) {
            for (Query query : queries) {
                hits.add(search(query, filter, threadCount));
            }
            return hits;
        }
        checkFilter(filter);
        List<List<Query>> parts = IntStream.range(0, threadCount)
                .mapToObj(part ->
                        queries.subList(part * queries.size() / threadCount, (part + 1) * queries.size() / threadCount))
                .toList();
        try (TaskPool pool = new TaskPool(Executors.newFixedThreadPool(threadCount))) {
            pool.mapAll(parts, part -> shards.searchResidentShards(part, filter))
                    .forEach(hits::addAll);
        }
        return hits;
    }

    /** Passes the {@code columns} of the rows {@code sortedIds} to {@code consumer}, in any order. It reads the ids of all rows once. */
    public void readValues(long[] sortedIds, List<ColumnSelector> columns, ValueConsumer consumer) throws IOException {
        shards.readValues(sortedIds, columns, consumer);
    }

    /** Each task can find as many hits as the whole answer holds, so the memory limits their number. */
    private int chooseTaskCount(int[] shardIndexes, Query query, int threadCount) {
        long rowCount = Arrays.stream(shardIndexes)
                .mapToLong(manifest.getPlan()::getRowCount)
                .sum();
        long affordableHitCount = hitBytes / Hits.SORT_BYTES_PER_HIT;
        long affordableTaskCount =
                rowCount <= affordableHitCount ? threadCount : affordableHitCount / query.getMaxHitCount();
        return Math.min(shardIndexes.length, Math.clamp(affordableTaskCount, 1, Math.max(1, threadCount)));
    }

    private List<Hits> searchInParallel(int[] shardIndexes, Query query, RowFilter filter, double bound, int taskCount)
            throws IOException {
        List<BitSet> groups = new ArrayList<>();
        for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
            BitSet group = new BitSet();
            for (int index = taskIndex; index < shardIndexes.length; index += taskCount) {
                group.set(shardIndexes[index]);
            }
            groups.add(group);
        }
        try (TaskPool pool = new TaskPool(Executors.newVirtualThreadPerTaskExecutor())) {
            return pool.mapAll(groups, group -> shards.searchShards(group, query, filter, bound));
        }
    }

    @Override
    public void close() throws IOException {
        shards.close();
    }

    /** Receives the values of one column for the rows {@code ids}. */
    @FunctionalInterface
    public interface ValueConsumer {
        void acceptValues(ColumnSelector column, long[] ids, AttributeColumn values);
    }
}

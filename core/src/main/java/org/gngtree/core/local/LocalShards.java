package org.gngtree.core.local;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.cells.BoxFilter;
import org.gngtree.core.cells.CellFile;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.frames.ShardAttributes;
import org.gngtree.core.io.FileByteSource;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.RowMask;
import org.gngtree.core.search.RowRequest;
import org.gngtree.core.search.RowStore;
import org.gngtree.core.search.ScopedQuery;
import org.gngtree.core.search.ShardRouter;
import org.gngtree.core.search.SharedScan;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardIndex;

/**
 * The open shards of a local index. Indexes are resident, and their codes are paged out as far as the memory budget requires. An
 * index that does not fit even then is read for every query that needs it. Thread-safe.
 */
final class LocalShards implements Closeable {
    /** A bit set of these bits of the requested ids rejects nearly all other rows without a binary search. */
    private static final int LOW_ID_MASK = (1 << 24) - 1;

    private final Path directory;
    private final Manifest manifest;
    private final ShardRouter router;
    private final List<RowFile> rowFiles = new ArrayList<>();
    private final Map<Integer, CellFile> cellFiles = new HashMap<>();

    /** What each of {@link #latestMasks} may take for dense copies of its codes. */
    private final long maxGatheredBytes;

    /** The mask of the last filter on each shard. */
    private final Map<Integer, FilterMask> latestMasks = new ConcurrentHashMap<>();

    /** The indexes of the first shards. */
    private final List<ShardIndex> residentIndexes = new ArrayList<>();

    /** The index files of the first shards, whose codes are paged out. */
    private final List<ByteSource> pagedFiles = new ArrayList<>();
    /** Limits the index files that queries have read at once to half of the memory budget. */
    private final Semaphore readPermits;

    LocalShards(Path directory, Manifest manifest, ShardRouter router, long memoryBytes) throws IOException {
        this.directory = directory;
        this.manifest = manifest;
        this.router = router;
        maxGatheredBytes = memoryBytes / 4 / Math.max(1, manifest.getPlan().getShardCount());
        long freeBytes = memoryBytes;
        long maxIndexBytes = 1;
        try {
            for (int shard = 0; shard < manifest.getPlan().getShardCount(); shard++) {
                long indexBytes = ShardIndex.estimateMemoryBytes(
                        Files.size(LocalIndex.getIndexPath(directory, shard)),
                        manifest.getUpperTree().getDimension(),
                        manifest.getUpperTree().getParameters().leafSize());
                maxIndexBytes = Math.max(maxIndexBytes, indexBytes);
                if (residentIndexes.size() == shard) {
                    freeBytes = tryAddIndex(readIndex(shard), freeBytes);
                }
                LocalShard files = new LocalShard(directory, shard);
                rowFiles.add(files.openRowFile(manifest.getSummary(shard)));
                files.openCellFile(manifest.getSummary(shard))
                        .ifPresent(file -> cellFiles.put(files.shardIndex(), file));
            }
        } catch (IOException exception) {
            close();
            throw exception;
        }
        readPermits = new Semaphore(Math.clamp(memoryBytes / 2 / maxIndexBytes, 1, Integer.MAX_VALUE));
    }

    /** Makes the next shard's {@code index} resident if paging out codes makes it fit, and returns the remaining {@code freeBytes}. */
    private long tryAddIndex(ShardIndex index, long freeBytes) throws IOException {
        residentIndexes.add(index);
        long remainingBytes = freeBytes - index.getMemoryBytes();
        while (remainingBytes < 0 && pagedFiles.size() < residentIndexes.size()) {
            remainingBytes += pageOutNextIndex();
        }
        return remainingBytes < 0
                ? remainingBytes + residentIndexes.removeLast().getMemoryBytes()
                : remainingBytes;
    }

    private long pageOutNextIndex() throws IOException {
        int shard = pagedFiles.size();
        Path path = LocalIndex.getIndexPath(directory, shard);
        ByteSource source = FileByteSource.open(path);
        pagedFiles.add(source);
        return residentIndexes.get(shard).pageOutCodes(reader -> {
            try {
                LocalShard.nameDamagedFile(path, _ -> {
                    reader.readFrom(source);
                    return true;
                });
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
    }

    boolean hasColumns() {
        return rowFiles.isEmpty() || manifest.getSummary(0).getFormat().hasColumns();
    }

    boolean areAllResident() {
        return residentIndexes.size() == rowFiles.size();
    }

    /** Searches the resident ones of {@code shards} together, and then the others in turn, as far as the bound leaves them. */
    Hits searchShards(BitSet shards, Query query, RowFilter filter, double bound) throws IOException {
        SortedMap<Integer, ShardIndex> resident = new TreeMap<>();
        shards.stream()
                .filter(shard -> shard < residentIndexes.size())
                .forEach(shard -> resident.put(shard, residentIndexes.get(shard)));
        Hits hits = searchIndexes(resident, List.of(query), filter, bound).getFirst();
        BitSet remaining = (BitSet) shards.clone();
        resident.keySet().forEach(remaining::clear);
        for (int shard = remaining.nextSetBit(0); shard >= 0; shard = remaining.nextSetBit(shard + 1)) {
            double previousBound = Math.min(bound, hits.getBound(query));
            readPermits.acquireUninterruptibly();
            try {
                hits = Hits.merge(
                        query,
                        List.of(
                                hits,
                                searchIndexes(
                                                new TreeMap<>(Map.of(shard, readIndex(shard))),
                                                List.of(query),
                                                filter,
                                                previousBound)
                                        .getFirst()));
            } finally {
                readPermits.release();
            }
            if (hits.getBound(query) < previousBound) {
                remaining.and(router.selectShards(query, hits.getBound(query)));
            }
        }
        return hits;
    }

    /** Searches all resident shards for all {@code queries} in one scan. */
    List<Hits> searchResidentShards(List<Query> queries, RowFilter filter) throws IOException {
        SortedMap<Integer, ShardIndex> resident = new TreeMap<>();
        residentIndexes.forEach(index -> resident.put(resident.size(), index));
        return searchIndexes(resident, queries, filter, Double.POSITIVE_INFINITY);
    }

    private List<Hits> searchIndexes(
            SortedMap<Integer, ShardIndex> indexes, List<Query> queries, RowFilter filter, double bound)
            throws IOException {
        BitSet shards = new BitSet();
        IdentityHashMap<ShardIndex, Integer> shardsByIndex = new IdentityHashMap<>();
        indexes.forEach((shard, index) -> {
            shards.set(shard);
            shardsByIndex.put(index, shard);
        });
        List<ShardIndex> searched = List.copyOf(indexes.values());
        Map<ShardIndex, RowMask> masks = loadMasks(indexes, filter);
        List<ScopedQuery> tasks = queries.stream()
                .map(query -> ScopedQuery.create(searched, query, bound)
                        .withRouter(router, shards)
                        .withRowMasks(masks))
                .toList();
        try {
            return SharedScan.run(tasks, new FileStore(shardsByIndex)).stream()
                    .map(result -> Objects.requireNonNull(result.hits()))
                    .toList();
        } catch (UncheckedIOException exception) {
            throw exception.getCause();
        }
    }

    private Map<ShardIndex, RowMask> loadMasks(Map<Integer, ShardIndex> indexes, RowFilter filter) throws IOException {
        if (filter.isUnconditional()) {
            return Map.of();
        }
        Map<ShardIndex, RowMask> masks = new HashMap<>();
        for (Map.Entry<Integer, ShardIndex> entry : indexes.entrySet()) {
            ShardIndex index = entry.getValue();
            FilterMask latest = latestMasks.get(entry.getKey());
            if (latest == null || !latest.filter.equals(filter)) {
                BitSet rows = LocalShard.readFile(
                        LocalIndex.getIndexPath(directory, entry.getKey()),
                        file -> filter.selectRows(new ShardAttributes(index, name -> index.readColumn(name, file))));
                AtomicLong freeBytes = new AtomicLong(maxGatheredBytes);
                latest = new FilterMask(
                        filter,
                        new RowMask(rows, index.getRowCount())
                                .withGathering(byteCount -> freeBytes.addAndGet(-byteCount) >= 0));
                latestMasks.put(entry.getKey(), latest);
            }
            masks.put(index, latest.mask);
        }
        return masks;
    }

    /** See {@link LocalIndex#readValues}. */
    void readValues(long[] sortedIds, List<ColumnSelector> columns, LocalIndex.ValueConsumer consumer)
            throws IOException {
        BitSet lowIdBits = new BitSet();
        Arrays.stream(sortedIds).forEach(id -> lowIdBits.set((int) id & LOW_ID_MASK));
        for (int shard = 0; shard < rowFiles.size(); shard++) {
            ShardIndex index = shard < residentIndexes.size() ? residentIndexes.get(shard) : readIndex(shard);
            long[] ids = index.getIds(0, index.getRowCount());
            int[] rows = IntStream.range(0, ids.length)
                    .filter(row -> lowIdBits.get((int) ids[row] & LOW_ID_MASK)
                            && Arrays.binarySearch(sortedIds, ids[row]) >= 0)
                    .toArray();
            long[] foundIds = Arrays.stream(rows).mapToLong(row -> ids[row]).toArray();
            for (ColumnSelector column : rows.length == 0 ? List.<ColumnSelector>of() : columns) {
                consumer.acceptValues(
                        column,
                        foundIds,
                        LocalShard.readFile(
                                LocalIndex.getIndexPath(directory, shard),
                                file -> new ShardAttributes(index, name -> index.readColumn(name, file))
                                        .readValues(column, rows)));
            }
        }
    }

    private ShardIndex readIndex(int shard) throws IOException {
        return new LocalShard(directory, shard).readIndex(manifest.getSummary(shard));
    }

    @Override
    public void close() throws IOException {
        for (RowFile file : rowFiles) {
            file.close();
        }
        for (CellFile file : cellFiles.values()) {
            file.close();
        }
        for (ByteSource file : pagedFiles) {
            file.close();
        }
    }

    private record FilterMask(RowFilter filter, RowMask mask) {}

    private final class FileStore implements RowStore {
        private final IdentityHashMap<ShardIndex, Integer> shardsByIndex;

        FileStore(IdentityHashMap<ShardIndex, Integer> shardsByIndex) {
            this.shardsByIndex = shardsByIndex;
        }

        @Override
        public List<double[]> measureRows(List<RowRequest> requests) throws IOException {
            List<double[]> measurements = new ArrayList<>();
            for (RowRequest request : requests) {
                int shard = Objects.requireNonNull(shardsByIndex.get(request.shard()));
                measurements.add(LocalShard.nameDamagedFile(
                        LocalIndex.getRowFilePath(directory, shard),
                        _ -> rowFiles.get(shard).measureRows(request)));
            }
            return measurements;
        }

        @Override
        public boolean filterRows(ShardIndex shard, BoxFilter filter) {
            CellFile file = cellFiles.get(shardsByIndex.get(shard));
            return file != null && file.tryFilterRows(filter);
        }
    }
}

package org.gngtree.cluster.tail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Snapshot;
import org.gngtree.cluster.tail.TailMethods.Segment;
import org.gngtree.cluster.tail.TailMethods.Source;

/**
 * Divides the unindexed rows of a snapshot, its <i>tail</i>, into segments by id, and assigns those to workers. Every node derives the same
 * assignment from the catalog, so a segment is cached once per group of workers. Immutable. See journal/unindexed-rows.md.
 */
final class TailPlan {
    /** Each group of at least so many workers caches the whole tail. That bounds the calls of a query, and spreads the load of a large cluster. */
    private static final int MIN_GROUP_WORKER_COUNT = 50;

    private static final int MAX_SEGMENT_ID_COUNT = 1 << 18;
    private static final long MIN_CAPACITY_BYTES = 16 << 20;

    private final Snapshot snapshot;
    private final TailMethods.DatasetId datasetId;
    private final List<Chunk> chunks;
    private final List<String> workers;

    /** The workers of each zone. */
    private final List<List<String>> zones;

    private final int groupCount;

    /** Exceeds 1 if the workers cannot cache the tail. */
    private final double loadFactor;

    private final List<Segment> segments;

    /** {@code columnSizer} returns the size of the corrected labels and attributes of a chunk. */
    TailPlan(Snapshot snapshot, long defaultSubtreeBytes, ToLongFunction<Chunk> columnSizer) {
        this.snapshot = snapshot;
        Catalog catalog = snapshot.catalog();
        datasetId = TailMethods.DatasetId.fromCatalog(catalog, snapshot.dataset());
        chunks = snapshot.selectUnindexedChunks().listChunks();
        workers = catalog.listAcceptingWorkers().isEmpty() ? catalog.listWorkers() : catalog.listAcceptingWorkers();
        zones = List.copyOf(workers.stream()
                .collect(Collectors.groupingBy(
                        name -> catalog.requireMember(name).descriptor().zone(), TreeMap::new, Collectors.toList()))
                .values());
        groupCount = Math.max(1, workers.size() / MIN_GROUP_WORKER_COUNT);
        long subtreeBytes = workers.stream()
                .mapToLong(name ->
                        Objects.requireNonNullElse(catalog.requireMember(name).maxSubtreeBytes(), defaultSubtreeBytes))
                .min()
                .orElse(defaultSubtreeBytes);
        // The cache of a worker holds two of the largest subtrees, and a quarter stays free for a merged run.
        long capacityBytes = Math.max(MIN_CAPACITY_BYTES, workers.size() / groupCount * subtreeBytes * 3 / 2);
        long rowBytes = TailRun.estimateRowBytes(datasetId.dimension());
        long[] columnBytes = chunks.stream().mapToLong(columnSizer).toArray();
        long memoryBytes = chunks.stream().mapToLong(Chunk::countLiveRows).sum() * rowBytes
                + Arrays.stream(columnBytes).sum();
        segments = createSegments(
                Math.clamp(subtreeBytes / 2 / rowBytes, 1, MAX_SEGMENT_ID_COUNT), columnBytes, subtreeBytes / 2);
        // One worker caches all of a chunk.
        loadFactor = Math.max(
                (double) memoryBytes / capacityBytes,
                (double) Arrays.stream(columnBytes).max().orElse(0)
                        / Math.max(MIN_CAPACITY_BYTES, subtreeBytes * 3 / 2));
    }

    /** Returns whether {@code other} has the same rows and workers. The replicas of its chunks may differ. */
    @SuppressWarnings("ReferenceEquality") // Unchanged parts of a catalog keep their identity.
    boolean appliesTo(Snapshot other) {
        return snapshot.dataset().input() == other.dataset().input()
                && snapshot.catalog().members() == other.catalog().members()
                && datasetId.historyId().equals(other.catalog().findHistoryId())
                && snapshot.version().equals(other.version())
                && snapshot.endRowId() == other.endRowId();
    }

    TailMethods.DatasetId getDatasetId() {
        return datasetId;
    }

    /** Returns the segments in id order, without sources. */
    List<Segment> getSegments() {
        return segments;
    }

    long countRows() {
        return segments.stream().mapToLong(Segment::rowCount).sum();
    }

    /** Returns how many rows of the present size fit the memory of the workers, if the tail has more. */
    OptionalLong findExceededRowLimit() {
        return loadFactor > 1 ? OptionalLong.of((long) (countRows() / loadFactor)) : OptionalLong.empty();
    }

    /**
     * Returns the workers that {@code receiver} tries for {@code segment}: the owner in its own group, those in other groups, then their successors.
     * Those can share a zone or be down for good, so workers for which {@code isDown} is false follow, and workers of different zones.
     */
    List<String> listWorkers(Segment segment, String receiver, Predicate<String> isDown) {
        Set<String> candidates = new LinkedHashSet<>();
        long segmentPosition = datasetId.key().hashCode() + segment.index();
        for (int rank = 0; rank < Math.min(workers.size(), Catalog.MAX_REPLICA_COUNT * groupCount); rank++) {
            long group = Math.floorMod(receiver.hashCode() + (long) rank, groupCount);
            long position = segmentPosition + group * workers.size() / groupCount + rank / groupCount;
            candidates.add(workers.get(Math.floorMod(position, workers.size())));
        }
        if (candidates.stream().filter(isDown.negate()).count() < Math.min(workers.size(), Catalog.MAX_REPLICA_COUNT)) {
            candidates.addAll(
                    selectSuccessors(workers.stream().filter(isDown.negate()).toList(), segmentPosition));
        }
        for (List<String> zone : selectSuccessors(zones, segmentPosition)) {
            candidates.add(zone.get(Math.floorMod(segmentPosition, zone.size())));
        }
        return List.copyOf(candidates);
    }

    /** Returns as many elements of {@code ring} from {@code position} on as a file has replicas. */
    private static <T> List<T> selectSuccessors(List<T> ring, long position) {
        return IntStream.range(0, Math.min(ring.size(), Catalog.MAX_REPLICA_COUNT))
                .mapToObj(rank -> ring.get(Math.floorMod(position + rank, ring.size())))
                .toList();
    }

    /** Returns {@code segment} with its chunks from {@code firstId} on, and their replicas in {@code catalog}. */
    Segment attachSources(Segment segment, long firstId, Catalog catalog) {
        return segment.withSources(chunks.stream()
                .filter(chunk -> chunk.getLastId() >= firstId && chunk.firstId() <= segment.findLastId())
                .map(chunk -> new Source(
                        chunk,
                        catalog.requireBlob(chunk.blobName()),
                        chunk.labelBlobName() == null ? null : catalog.requireBlob(chunk.labelBlobName())))
                .toList());
    }

    /**
     * A chunk belongs to the block of its first id, so the catalog yields the row count of each segment.
     * A block whose {@code columnBytes} exceed {@code maxColumnBytes} has several segments, which take the next indexes and so the next workers.
     */
    private List<Segment> createSegments(int blockIdCount, long[] columnBytes, long maxColumnBytes) {
        List<Segment> created = new ArrayList<>();
        List<IdRange> ranges = new ArrayList<>();
        int rowCount = 0;
        long byteCount = 0;
        for (int index = 0; index < chunks.size(); index++) {
            Chunk chunk = chunks.get(index);
            boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().lastId() + 1 == chunk.firstId();
            ranges.add(new IdRange(isAdjacent ? ranges.removeLast().firstId() : chunk.firstId(), chunk.getLastId()));
            rowCount += chunk.countLiveRows();
            byteCount += columnBytes[index];
            long block = chunk.firstId() / blockIdCount;
            if (index + 1 == chunks.size()
                    || chunks.get(index + 1).firstId() / blockIdCount != block
                    || byteCount + columnBytes[index + 1] > maxColumnBytes) {
                created.add(new Segment(
                        created.isEmpty()
                                ? block
                                : Math.max(block, created.getLast().index() + 1),
                        List.copyOf(ranges),
                        rowCount,
                        List.of()));
                ranges.clear();
                rowCount = 0;
                byteCount = 0;
            }
        }
        return List.copyOf(created);
    }
}

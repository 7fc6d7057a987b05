package org.gngtree.cluster.build.workspace;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.column.ChunkColumnService;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.kernel.Hashes;

/**
 * Finds how many rows of a build a shard can have if it gets those with the largest labels and attributes. The mean says nothing about that,
 * because similar vectors can share long values. The methods can block. See journal/K741-uneven-attributes.md.
 */
public final class PayloadProfile {
    private static final int SAMPLED_CHUNK_COUNT = 16;
    private static final int SAMPLED_ROWS_PER_CHUNK = 1024;

    private final NodeContext node;
    private final EditCache edits;
    private final long buildId;
    private final List<ColumnSelector> columns;
    private final List<Chunk> chunks;
    private final long[] chunkBytes;

    public PayloadProfile(NodeContext node, EditCache edits, Catalog catalog, Build build) {
        this.node = node;
        this.edits = edits;
        buildId = build.id();
        columns = BuildColumns.fromCatalog(catalog, build).columns();
        chunks = catalog.getInput(buildId).stream().filter(Chunk::hasValues).toList();
        ColumnSizes sizes = new ColumnSizes(node, edits);
        chunkBytes = chunks.stream()
                .mapToLong(chunk -> sizes.estimateColumnBytes(catalog, chunk))
                .toArray();
    }

    /** Returns {@code rowLimit}, or less if the payloads of a shard could exceed the task size. A shard can have a quarter more rows than the limit. */
    public long limitRowCount(long rowLimit) {
        long maxBytes = BuildSizing.computeMaxTaskBytes(node) * 4 / 5;
        long totalBytes = Arrays.stream(chunkBytes).sum();
        if (totalBytes <= maxBytes || rowLimit * ColumnSelector.computeMaxRowBytes(columns) <= maxBytes) {
            return rowLimit;
        }
        List<SizeClass> chunkMeans = IntStream.range(0, chunks.size())
                .mapToObj(index -> new SizeClass(
                        (double) chunkBytes[index] / chunks.get(index).rowCount(), chunkBytes[index]))
                .toList();
        List<SizeClass> sample = new ArrayList<>();
        Tasks.tryAction("Sampling the attributes of build " + buildId, () -> sample.addAll(sampleRows(totalBytes)));
        return Math.min(rowLimit, Math.min(countLargestRows(chunkMeans, maxBytes), countLargestRows(sample, maxBytes)));
    }

    /** Returns how many of the largest rows take {@code maxBytes}. */
    private static long countLargestRows(List<SizeClass> classes, long maxBytes) {
        double rowCount = 0;
        double remainingBytes = maxBytes;
        for (SizeClass sizeClass : classes.stream()
                .sorted(Comparator.comparingDouble(SizeClass::rowBytes).reversed())
                .toList()) {
            if (sizeClass.totalBytes >= remainingBytes) {
                return (long) (rowCount + remainingBytes / sizeClass.rowBytes);
            }
            rowCount += sizeClass.totalBytes > 0 ? sizeClass.totalBytes / sizeClass.rowBytes : 0;
            remainingBytes -= sizeClass.totalBytes;
        }
        return Long.MAX_VALUE;
    }

    /** Draws chunks in proportion to their bytes. The sample shows the long values that the mean of a chunk hides. */
    private List<SizeClass> sampleRows(long totalBytes) {
        SortedMap<Integer, Integer> drawCounts = new TreeMap<>();
        long endBytes = 0;
        for (int index = 0, draw = 0; index < chunks.size(); index++) {
            endBytes += chunkBytes[index];
            for (; draw < SAMPLED_CHUNK_COUNT && (draw + 0.5) * totalBytes / SAMPLED_CHUNK_COUNT < endBytes; draw++) {
                drawCounts.merge(index, 1, Integer::sum);
            }
        }
        return node
                .tasks()
                .mapParallel(List.copyOf(drawCounts.entrySet()), SAMPLED_CHUNK_COUNT, draws -> {
                    int[] rowSizes = measureRows(chunks.get(draws.getKey()));
                    double chunkCount =
                            (double) totalBytes * draws.getValue() / SAMPLED_CHUNK_COUNT / chunkBytes[draws.getKey()];
                    double rowsPerSample =
                            chunkCount * chunks.get(draws.getKey()).rowCount() / rowSizes.length;
                    return Arrays.stream(rowSizes)
                            .mapToObj(size -> new SizeClass(size, size * rowsPerSample))
                            .toList();
                })
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the sizes of the corrected payloads of pseudorandom rows of {@code chunk}. */
    private int[] measureRows(Chunk chunk) {
        ChunkColumnService service = new ChunkColumnService(node);
        ChunkIds ids = chunk.hasGaps() ? service.fetchIds(chunk) : ChunkIds.createConsecutive(chunk.rowCount());
        long[] sampledIds = IntStream.range(0, SAMPLED_ROWS_PER_CHUNK)
                .mapToLong(draw -> chunk.firstId()
                        + ids.getOffset(Math.floorMod(Hashes.combine(chunk.firstId(), draw), chunk.rowCount())))
                .sorted()
                .distinct()
                .toArray();
        RowBlock rows = new RowBlock(1, sampledIds.length);
        System.arraycopy(sampledIds, 0, rows.getIds(), rows.reserveRows(sampledIds.length), sampledIds.length);
        service.attachPayloads(buildId, chunk, columns, rows);
        edits.loadCorrections(chunk).correctPayloads(rows, columns);
        return IntStream.range(0, sampledIds.length)
                .map(rows.requirePayloads()::getSize)
                .toArray();
    }

    /** Rows of {@code rowBytes} each, which take {@code totalBytes} together. */
    private record SizeClass(double rowBytes, double totalBytes) {}
}

package org.gngtree.cluster.storage;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.core.attributes.AttributeChecksum;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.kernel.Hashes;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.RowChecksum;

/**
 * Checksums of the same rows as a build has read them, which link a tree to what was imported. The checksums of
 * disjoint sets of rows add up.
 *
 * @param rowChecksum the {@link RowChecksum} with the ids of the dataset, as a manifest has it
 * @param chunkChecksum the row checksum with ids that count from the first of each chunk, as an import records it, weighted by
 *     the first id of the chunk
 * @param attributeChecksum the {@link AttributeChecksum} of the column files, if they were read
 */
public record InputChecksum(long rowChecksum, long chunkChecksum, long attributeChecksum) {
    public static final InputChecksum EMPTY = new InputChecksum(0, 0, 0);

    /** Returns the checksums of {@code rows}, which belong to {@code chunk}. */
    public static InputChecksum sumRows(Chunk chunk, RowBlock rows) {
        long[] firstIds = new long[rows.getRowCount()];
        Arrays.fill(firstIds, chunk.firstId());
        return sumRows(firstIds, rows);
    }

    /** Returns the checksums of {@code rows}. {@code firstIds} has the first id of each row's chunk. */
    public static InputChecksum sumRows(long[] firstIds, RowBlock rows) {
        int dimension = rows.getDimension();
        long rowSum = 0;
        long chunkSum = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            long hash = Hashes.hashRow(rows.getValues(), row * dimension, dimension);
            rowSum += Hashes.combine(hash, rows.getIds()[row]);
            long firstId = firstIds[row];
            chunkSum += Hashes.combine(hash, rows.getIds()[row] - firstId) * getWeight(firstId);
        }
        return new InputChecksum(rowSum, chunkSum, 0);
    }

    /** Returns what those of {@code rows} that pass {@code idFilter} add to the content hash of a chunk that starts at {@code firstId}. */
    public static long sumContents(long firstId, RowBlock rows, LongPredicate idFilter) {
        int dimension = rows.getDimension();
        long sum = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (idFilter.test(rows.getId(row))) {
                sum += Hashes.combine(
                        Hashes.hashRow(rows.getValues(), row * dimension, dimension), rows.getId(row) - firstId);
            }
        }
        return sum;
    }

    public InputChecksum addChecksum(InputChecksum other) {
        return new InputChecksum(
                rowChecksum + other.rowChecksum,
                chunkChecksum + other.chunkChecksum,
                attributeChecksum + other.attributeChecksum);
    }

    /** Returns whether these are the checksums that the imports and deletions of {@code input} have recorded. */
    public boolean matchesInput(List<Chunk> input) {
        return chunkChecksum
                == input.stream()
                        .mapToLong(chunk -> chunk.computeLiveContentHash() * getWeight(chunk.firstId()))
                        .sum();
    }

    /** Given that these are the checksums of {@code input}, describes how {@code manifest} differs from the imported rows. */
    public Optional<String> findMismatch(List<Chunk> input, Manifest manifest) {
        long inputRowCount = input.stream().mapToLong(Chunk::countLiveRows).sum();
        if (!matchesInput(input)) {
            return Optional.of("the " + inputRowCount + " input rows differ from the checksums recorded at import");
        }
        return manifest.getRowCount() == inputRowCount && manifest.getRowChecksum() == rowChecksum
                ? Optional.empty()
                : Optional.of("the " + manifest.getRowCount() + " rows of the leaves differ from the " + inputRowCount
                        + " input rows");
    }

    /** Given that the column files were read, describes how the attributes of {@code manifest} differ from them. */
    public Optional<String> findAttributeMismatch(Manifest manifest) {
        long indexed = IntStream.range(0, manifest.getPlan().getShardCount())
                .mapToLong(shard -> manifest.getSummary(shard).getAttributeChecksum())
                .sum();
        return indexed == attributeChecksum
                ? Optional.empty()
                : Optional.of("the labels and attributes of the index differ from those of the input rows");
    }

    /** An odd factor is invertible, so it loses no difference. */
    private static long getWeight(long firstId) {
        return Hashes.combine(0, firstId) | 1;
    }
}

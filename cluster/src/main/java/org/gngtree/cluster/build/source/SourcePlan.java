package org.gngtree.cluster.build.source;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.BuildSources;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that supply each row of a build exactly once, in one generation of its {@link BuildSources}. See
 * journal/row-file-sources.md. Immutable.
 *
 * <p>An index denotes the same rows in all generations. The slices of all chunks come first, and then those of all row files. Each
 * generation adds one <i>replacement</i> per chunk slice, which yields only the rows of that generation's lost shards.
 */
public final class SourcePlan {
    private final List<Partition> chunkSlices;

    /** Null if the plan reads only chunks. */
    private final @Nullable SourceVersion version;

    private final List<String> holders;
    private final BitSet lostShards;
    private final long lostRowCount;
    private final List<Integer> partitionIndexes;

    /** Creates the plan that reads all of {@code chunkSlices}. */
    SourcePlan(List<Partition> chunkSlices) {
        this.chunkSlices = chunkSlices;
        version = null;
        holders = List.of();
        lostShards = new BitSet();
        lostRowCount = 0;
        partitionIndexes = IntStream.range(0, chunkSlices.size()).boxed().toList();
    }

    SourcePlan(List<Partition> chunkSlices, SourceVersion version, BuildSources sources, int generation) {
        this.chunkSlices = chunkSlices;
        this.version = version;
        holders = sources.holders();
        lostShards = sources.findLostShards(generation);
        lostRowCount = lostShards.stream()
                .mapToLong(version.manifest().getPlan()::getRowCount)
                .sum();
        int chunkSliceCount = chunkSlices.size();
        int firstReplacementIndex =
                (generation + 1) * chunkSliceCount + version.slices().size();
        IntStream.Builder indexes = IntStream.builder();
        IntStream.range(0, chunkSliceCount)
                .filter(index -> !version.indexedPartitions().get(index))
                .forEach(indexes);
        IntStream.range(0, version.slices().size())
                .filter(index -> !lostShards.get(version.slices().get(index).shardIndex()))
                .forEach(index -> indexes.add(chunkSliceCount + index));
        if (!lostShards.isEmpty()) {
            version.indexedPartitions().stream().forEach(index -> indexes.add(firstReplacementIndex + index));
        }
        partitionIndexes = indexes.build().boxed().toList();
    }

    /** Returns whether it is cheaper to read all chunks than to route them for {@code lostRowCount} of a version's {@code rowCount} rows. */
    static boolean isMostlyLost(long lostRowCount, long rowCount) {
        return lostRowCount > rowCount / 2;
    }

    boolean isMostlyLost() {
        return version != null && isMostlyLost(lostRowCount, version.manifest().getRowCount());
    }

    public boolean hasRowFiles() {
        return version != null;
    }

    /** Returns the indexes of the partitions, ascending. */
    public List<Integer> listPartitionIndexes() {
        return partitionIndexes;
    }

    /** Returns whether a partition is a slice of a row file, in which similar rows are adjacent. */
    public boolean isClustered(int index) {
        return version != null
                && index >= chunkSlices.size()
                && index - chunkSlices.size() < version.slices().size();
    }

    boolean isReplacement(int index) {
        return index >= chunkSlices.size() && !isClustered(index);
    }

    /** Returns the number of rows that a partition reads from its file. It can yield fewer, or none. */
    public int getMaxRowCount(int index) {
        return isClustered(index)
                ? getRowFileSlice(index).rowCount()
                : chunkSlices.get(getChunkSliceIndex(index)).rowCount();
    }

    /** Returns the sum of {@link #getMaxRowCount} over {@code indexes}. */
    public long countMaxRows(List<Integer> indexes) {
        return indexes.stream().mapToLong(this::getMaxRowCount).sum();
    }

    /** Returns the index among the slices of all chunks of a partition that is not clustered. */
    public int getChunkSliceIndex(int index) {
        return index < chunkSlices.size()
                ? index
                : (index - getVersion().slices().size()) % chunkSlices.size();
    }

    /** Returns the only worker that can read a clustered partition. */
    public String getHolder(int index) {
        return holders.get(getRowFileSlice(index).shardIndex());
    }

    /** Returns the shards whose row files are read from a worker that matches {@code isSelected}. */
    List<Integer> listShards(Predicate<String> isSelected) {
        return IntStream.range(0, holders.size())
                .filter(shardIndex -> !lostShards.get(shardIndex) && isSelected.test(holders.get(shardIndex)))
                .boxed()
                .toList();
    }

    RowFileSlice getRowFileSlice(int index) {
        return getVersion().slices().get(index - chunkSlices.size());
    }

    SourceVersion getVersion() {
        return Objects.requireNonNull(version, "the plan reads no row files");
    }

    BitSet getLostShards() {
        return lostShards;
    }
}

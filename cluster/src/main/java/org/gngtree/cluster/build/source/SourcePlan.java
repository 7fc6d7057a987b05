package org.gngtree.cluster.build.source;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.BuildSources;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that supply each row of a build exactly once, in one generation of its {@link BuildSources}. See
 * journal/row-file-sources.md. Immutable.
 *
 * <p>An index denotes the same rows in all generations. The slices of all chunks come first, and then those of all row files. Each
 * generation adds one <i>replacement</i> per chunk slice, which yields only the rows of the shards that it has lost. Later generations keep it.
 */
public final class SourcePlan {
    private final List<Partition> chunkSlices;

    /** Null if the plan reads only chunks. */
    private final @Nullable SourceVersion version;

    private final List<String> holders;
    private final List<List<Integer>> losses;
    private final BitSet lostShards;
    private final Set<String> replacedHolders = new HashSet<>();
    private final List<Integer> partitionIndexes;

    /** Creates the plan that reads all of {@code chunkSlices}. */
    SourcePlan(List<Partition> chunkSlices) {
        this.chunkSlices = chunkSlices;
        version = null;
        holders = List.of();
        losses = List.of();
        lostShards = new BitSet();
        partitionIndexes = IntStream.range(0, chunkSlices.size()).boxed().toList();
    }

    SourcePlan(List<Partition> chunkSlices, SourceVersion version, BuildSources sources, int generation) {
        this.chunkSlices = chunkSlices;
        this.version = version;
        holders = sources.holders();
        losses = sources.losses().subList(0, generation + 1);
        lostShards = sources.findLostShards(generation);
        lostShards.stream().mapToObj(holders::get).forEach(replacedHolders::add);
        listShards(_ -> true).forEach(shardIndex -> replacedHolders.remove(holders.get(shardIndex)));
        int chunkSliceCount = chunkSlices.size();
        IntStream.Builder indexes = IntStream.builder();
        IntStream.range(0, chunkSliceCount)
                .filter(index -> !version.indexedPartitions().get(index))
                .forEach(indexes);
        IntStream.range(0, version.slices().size())
                .filter(index -> !lostShards.get(version.slices().get(index).shardIndex()))
                .forEach(index -> indexes.add(chunkSliceCount + index));
        for (int lossIndex = 0; lossIndex <= generation; lossIndex++) {
            int firstIndex =
                    (lossIndex + 1) * chunkSliceCount + version.slices().size();
            if (!losses.get(lossIndex).isEmpty()) {
                version.indexedPartitions().stream().forEach(index -> indexes.add(firstIndex + index));
            }
        }
        partitionIndexes = indexes.build().boxed().toList();
    }

    /** Returns whether it is cheaper to read all chunks than to route them for {@code lostRowCount} of a version's {@code rowCount} rows. */
    static boolean isMostlyLost(long lostRowCount, long rowCount) {
        return lostRowCount > rowCount / 2;
    }

    boolean isMostlyLost() {
        return version != null && isMostlyLost(countRows(lostShards::get), countRows(_ -> true));
    }

    private long countRows(IntPredicate isShardSelected) {
        return getVersion().slices().stream()
                .filter(slice -> isShardSelected.test(slice.shardIndex()))
                .mapToLong(RowFileSlice::rowCount)
                .sum();
    }

    public boolean hasRowFiles() {
        return version != null;
    }

    /** Returns whether {@code generation} has added replacements to this plan. */
    boolean hasReplacements(int generation) {
        return version != null && !getLoss(generation).isEmpty();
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

    /** Returns whether a partition is neither clustered nor a replacement. */
    public boolean isWholeChunkSlice(int index) {
        return index < chunkSlices.size();
    }

    /** Returns the generation that has added a partition as a replacement, or {@link BuildSources#NO_GENERATION} if it is none. */
    public int getLossGeneration(int index) {
        return isWholeChunkSlice(index) || isClustered(index)
                ? BuildSources.NO_GENERATION
                : (index - getVersion().slices().size()) / chunkSlices.size() - 1;
    }

    /**
     * Returns the partitions that supply at least the rows of the partitions {@code indexes} of the {@code earlier} plan, ascending. It omits
     * the replacements of other row files.
     */
    public List<Integer> listSubstitutes(SourcePlan earlier, List<Integer> indexes) {
        BitSet skipped = new BitSet();
        earlier.partitionIndexes.forEach(skipped::set);
        indexes.forEach(skipped::clear);
        BitSet neededShards = new BitSet();
        indexes.stream()
                .filter(earlier::isClustered)
                .forEach(
                        index -> neededShards.set(earlier.getRowFileSlice(index).shardIndex()));
        List<Boolean> isLossNeeded = losses.stream()
                .map(loss -> loss.stream().anyMatch(neededShards::get))
                .toList();
        return partitionIndexes.stream()
                .filter(index -> !skipped.get(index)
                        && (getLossGeneration(index) < earlier.losses.size()
                                || isLossNeeded.get(getLossGeneration(index))))
                .toList();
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

    /** Returns whether {@code worker} had row files of this build, and all of them are replaced. */
    public boolean isReplacedHolder(String worker) {
        return replacedHolders.contains(worker);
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

    /** Returns the shards whose rows the replacements of {@code generation} yield. */
    List<Integer> getLoss(int generation) {
        return losses.get(generation);
    }
}

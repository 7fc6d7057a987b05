package org.gngtree.core.search;

import java.util.Arrays;
import java.util.function.IntPredicate;

/** Rows with their distance bounds, in primitive arrays. Not thread-safe. */
final class CandidateList {
    private static final int MIN_CAPACITY = 32;

    /** For each candidate, its location and then its id. A location has the shard in its high half and the row index in its low half. */
    private long[] keys = {};

    /** For each candidate, its lower and then its upper bound. */
    private double[] bounds = {};

    private int size;

    int getSize() {
        return size;
    }

    /** Returns an index into the task's shards. */
    int getShard(int index) {
        return (int) (keys[2 * index] >>> Integer.SIZE);
    }

    int getRow(int index) {
        return (int) keys[2 * index];
    }

    long getId(int index) {
        return keys[2 * index + 1];
    }

    double getLowerBound(int index) {
        return bounds[2 * index];
    }

    /** Returns twice the middle of a candidate's bounds. */
    double computeEstimate(int index) {
        return bounds[2 * index] + bounds[2 * index + 1];
    }

    void addCandidate(int shard, int row, long id, double lowerBound, double upperBound) {
        if (2 * size == keys.length) {
            keys = Arrays.copyOf(keys, 2 * Math.max(MIN_CAPACITY, size + size / 2));
            bounds = Arrays.copyOf(bounds, keys.length);
        }
        keys[2 * size] = ((long) shard << Integer.SIZE) | row;
        keys[2 * size + 1] = id;
        bounds[2 * size] = lowerBound;
        bounds[2 * size + 1] = upperBound;
        size++;
    }

    void copyCandidate(CandidateList source, int index) {
        addCandidate(
                source.getShard(index),
                source.getRow(index),
                source.getId(index),
                source.getLowerBound(index),
                source.bounds[2 * index + 1]);
    }

    /** Keeps the order. {@code filter} is called once for each index, in ascending order, and may read only that candidate. */
    void retainCandidates(IntPredicate filter) {
        int retainedCount = 0;
        for (int index = 0; index < size; index++) {
            int increment = filter.test(index) ? 1 : 0;
            keys[2 * retainedCount] = keys[2 * index];
            keys[2 * retainedCount + 1] = keys[2 * index + 1];
            bounds[2 * retainedCount] = bounds[2 * index];
            bounds[2 * retainedCount + 1] = bounds[2 * index + 1];
            retainedCount += increment;
        }
        size = retainedCount;
    }

    /** Returns the indexes of the candidates by ascending shard and row. */
    int[] sortByLocation() {
        long[] entries = new long[size];
        Arrays.setAll(entries, index -> ((long) getRow(index) << Integer.SIZE) | index);
        Arrays.sort(entries);
        int[] indexesByRow = new int[size];
        Arrays.setAll(indexesByRow, rank -> (int) entries[rank]);
        Arrays.setAll(entries, rank -> ((long) getShard(indexesByRow[rank]) << Integer.SIZE) | rank);
        Arrays.sort(entries);
        int[] indexes = new int[size];
        Arrays.setAll(indexes, position -> indexesByRow[(int) entries[position]]);
        return indexes;
    }
}

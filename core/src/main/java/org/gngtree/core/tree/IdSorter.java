package org.gngtree.core.tree;

import java.util.Arrays;
import java.util.Comparator;
import org.gngtree.core.gng.NodeSpec;

/** Orders the row indexes of a leaf by id. */
final class IdSorter {
    /** Bounds the quadratic cost of sorting a bucket by insertion. */
    private static final int MAX_INSERTION_KEY_COUNT = 32;

    private IdSorter() {}

    /**
     * Sorts the {@code spec.rowCount()} entries from {@code rowOrder[start]}.
     *
     * @throws IllegalArgumentException if an id repeats
     */
    static void sortById(long[] ids, int[] rowOrder, int start, NodeSpec spec) {
        int end = start + (int) spec.rowCount();
        if (findDisorder(ids, rowOrder, start, end) == end) {
            return;
        }
        int[] rows = Arrays.copyOfRange(rowOrder, start, end);
        int positionBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(rows.length);
        if (Long.numberOfLeadingZeros(spec.maxId() - spec.minId()) > positionBitCount) {
            // Each key holds an id and a position.
            long[] keys = new long[rows.length];
            for (int index = 0; index < keys.length; index++) {
                keys[index] = (ids[rows[index]] - spec.minId()) << positionBitCount | index;
            }
            keys = sortKeys(
                    keys, (spec.maxId() - spec.minId()) << positionBitCount | (keys.length - 1), positionBitCount + 1);
            for (int index = 0; index < keys.length; index++) {
                rowOrder[start + index] = rows[(int) (keys[index] & ((1L << positionBitCount) - 1))];
            }
        } else {
            int[] sorted = Arrays.stream(rows)
                    .boxed()
                    .sorted(Comparator.comparingLong(row -> ids[row]))
                    .mapToInt(Integer::intValue)
                    .toArray();
            System.arraycopy(sorted, 0, rowOrder, start, sorted.length);
        }
        int position = findDisorder(ids, rowOrder, start, end);
        if (position < end) {
            throw new IllegalArgumentException("row id " + ids[rowOrder[position]] + " occurs more than once");
        }
    }

    /**
     * Returns {@code keys}, which are from 0 to {@code maxKey}, in ascending order. Evenly spread keys are nearly sorted once they are in at most
     * 2^{@code bucketBitCount} buckets. That is several times faster than {@link Arrays#sort}, which mispredicts its branches without AVX-512.
     */
    private static long[] sortKeys(long[] keys, long maxKey, int bucketBitCount) {
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maxKey) - bucketBitCount);
        int[] positions = new int[(int) (maxKey >>> shift) + 1];
        for (long key : keys) {
            positions[(int) (key >>> shift)]++;
        }
        int maxBucketSize = 0;
        for (int bucket = 0, start = 0; bucket < positions.length; bucket++) {
            int size = positions[bucket];
            maxBucketSize = Math.max(maxBucketSize, size);
            positions[bucket] = start;
            start += size;
        }
        if (maxBucketSize > MAX_INSERTION_KEY_COUNT) {
            Arrays.sort(keys);
            return keys;
        }
        long[] sorted = new long[keys.length];
        for (long key : keys) {
            sorted[positions[(int) (key >>> shift)]++] = key;
        }
        sortByInsertion(sorted);
        return sorted;
    }

    private static void sortByInsertion(long[] keys) {
        for (int index = 1; index < keys.length; index++) {
            long key = keys[index];
            int position = index;
            for (; position > 0 && keys[position - 1] > key; position--) {
                keys[position] = keys[position - 1];
            }
            keys[position] = key;
        }
    }

    /** Returns the first position whose id does not exceed the previous one, or {@code end}. */
    private static int findDisorder(long[] ids, int[] rowOrder, int start, int end) {
        int position = start + 1;
        while (position < end && ids[rowOrder[position]] > ids[rowOrder[position - 1]]) {
            position++;
        }
        return position;
    }
}

package org.gngtree.core.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RowGroups;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdSorterTest {
    /** Three positions take two bits, which leaves 61 for the ids. */
    @ParameterizedTest
    @ValueSource(longs = {9, (1L << 61) - 1, 1L << 61, Long.MAX_VALUE})
    void sortsIdsOfAnyRange(long maxId) {
        int[] rowOrder = {3, 0, 1, 2};

        IdSorter.sortById(new long[] {maxId, 0, 5, 7}, rowOrder, 1, new NodeSpec(0, 0, 3, 0, maxId, false));

        assertThat(rowOrder).containsExactly(3, 1, 2, 0);
    }

    /** One distant id puts all others into one bucket. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 33, 512, 1023})
    void ordersEvenAndClusteredIdsOfEveryMagnitude(int rowCount) {
        SplittableRandom random = new SplittableRandom(1);
        for (int bitCount = 10; bitCount < Long.SIZE - 1; bitCount++) {
            for (long idLimit : new long[] {1L << 10, 1L << bitCount}) {
                long[] ids = random.longs(0, idLimit).distinct().limit(rowCount).toArray();
                ids[0] = 1L << bitCount;
                LongSummaryStatistics range = Arrays.stream(ids).summaryStatistics();
                int[] rowOrder = RowGroups.createRange(0, rowCount);

                IdSorter.sortById(
                        ids, rowOrder, 0, new NodeSpec(0, 0, rowCount, range.getMin(), range.getMax(), false));

                assertThat(Arrays.stream(rowOrder).mapToLong(row -> ids[row]).toArray())
                        .isEqualTo(Arrays.stream(ids).sorted().toArray());
            }
        }
    }
}

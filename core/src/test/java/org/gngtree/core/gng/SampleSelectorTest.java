package org.gngtree.core.gng;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SampleSelectorTest {
    private static final TreeParameters PARAMETERS = new TreeParameters(1, TreeParameters.DEFAULT_LEAF_SIZE);

    /** A false claim would drop rows from a training sample, and change the tree. */
    @Test
    void claimsToIncludeASampleOnlyIfItContainsAllOfItsIds() {
        Random random = new Random(1);
        int includedCount = 0;
        for (int iteration = 0; iteration < 400; iteration++) {
            SampleSelector first = createSelector(random.nextInt(2), drawRowCount(random));
            SampleSelector second = createSelector(random.nextInt(2), drawRowCount(random));
            if (first.includesSample(second)) {
                includedCount++;
                assertThat(LongStream.range(0, 100_000).filter(id -> second.contains(id) && !first.contains(id)))
                        .isEmpty();
            }
        }
        assertThat(includedCount).isBetween(50, 200);
    }

    @Test
    void includesTheSamplesOfLargerNodes() {
        SampleSelector smallest = createSelector(7, 500_001);

        assertThat(LongStream.of(500_001, 500_009, 1_000_000, 30_000_000, 2_000_000_000))
                .allMatch(rowCount -> smallest.includesSample(createSelector(7, rowCount)));
    }

    private static long drawRowCount(Random random) {
        return 1100 + random.nextLong(1L << random.nextInt(10, 32));
    }

    private static SampleSelector createSelector(long key, long rowCount) {
        return SampleSelector.of(PARAMETERS, new NodeSpec(key, 1, rowCount, 0, rowCount, false));
    }
}

package org.gngtree.core.gng;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SampleSelectorTest {
    private static final TreeParameters PARAMETERS = new TreeParameters(1, TreeParameters.DEFAULT_LEAF_SIZE);

    /** Otherwise a pass would not retain the whole sample of the next level, and the rest would be read from disk. */
    @ParameterizedTest
    @ValueSource(longs = {500_009, 1_000_000, 30_000_000, 2_000_000_000})
    void includesTheSamplesOfLargerNodes(long rowCount) {
        SampleSelector smallest = createSelector(7, 500_001);

        assertThat(LongStream.range(0, 1_000_000).filter(createSelector(7, rowCount)::contains))
                .isNotEmpty()
                .allMatch(smallest::contains)
                .allMatch(SampleSelector.ALL_ROWS::contains);
    }

    private static SampleSelector createSelector(long key, long rowCount) {
        return SampleSelector.of(PARAMETERS, new NodeSpec(key, 1, rowCount, 0, rowCount, false));
    }
}

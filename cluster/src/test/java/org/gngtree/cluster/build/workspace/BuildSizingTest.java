package org.gngtree.cluster.build.workspace;

import static org.assertj.core.api.Assertions.assertThat;

import org.gngtree.core.gng.TreeParameters;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BuildSizingTest {
    private static final long SLOT_BYTES = 64 << 20;

    /** K1001: a task holds a block with a quarter more rows than its shard, the row order, and the partitioner's copy of that order. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 8, 64, 1024})
    void arraysOfATaskExceedItsSlotByAtMostAQuarter(int dimension) {
        long rowCount = SLOT_BYTES / BuildSizing.estimateSubtreeBytes(new TreeParameters(1, 1024), 1, dimension);

        long arrayBytes =
                BuildSizing.estimateRowBytes(rowCount + rowCount / 4, dimension) + 2 * rowCount * Integer.BYTES;

        assertThat(arrayBytes).isLessThanOrEqualTo(SLOT_BYTES + SLOT_BYTES / 4);
    }
}

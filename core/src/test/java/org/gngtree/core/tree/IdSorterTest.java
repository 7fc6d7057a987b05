package org.gngtree.core.tree;

import static org.assertj.core.api.Assertions.assertThat;

import org.gngtree.core.gng.NodeSpec;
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
}

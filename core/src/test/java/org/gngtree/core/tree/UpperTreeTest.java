package org.gngtree.core.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.gng.TreeParameters;
import org.junit.jupiter.api.Test;

class UpperTreeTest {
    private static final TreeParameters PARAMETERS = new TreeParameters(1, 1);

    private final RowBlock rows = RowBlock.wrap(1, 10, new float[] {0, 9, 1, 2, 8});
    private final UpperTree root = UpperTree.createRoot(PARAMETERS, 1, 5, 10, 14, 2);
    private final Level level = root.createLevel(List.of(Splitter.ofCentres(new float[] {0, 100, 9}, 1)));

    @Test
    void childrenAboveTheLimitStayOpenAndSubtreesAreInDepthFirstOrder() {
        int[] treeNodeIds = new int[5];
        level.assignRows(rows, treeNodeIds);
        assertThat(treeNodeIds).containsExactly(1, 3, 1, 1, 3);
        UpperTree tree = root.grow(level, level.countChildren(row -> 10L + row, treeNodeIds));
        assertThat(tree.getOpenNodeIds()).containsExactly(1);
        assertThat(tree.getSpec(3)).isEqualTo(root.getSpec(0).createChild(2, 2, 11, 14));

        Level second = tree.createLevel(List.of(Splitter.ofIdRanges(10, 13, 2)));
        assertThat(second.findSplitRows(IntStream.range(0, 6).toArray()).stream())
                .containsExactly(1);
        second.assignRows(rows, treeNodeIds);
        assertThat(treeNodeIds).containsExactly(4, 3, 5, 5, 3);
        tree = tree.grow(second, second.countChildren(row -> 10L + row, treeNodeIds));
        assertThat(tree.getOpenNodeIds()).isEmpty();
        assertThat(tree.getSubtreeNodeIds()).containsExactly(4, 5, 3);
        assertThat(tree.getParentNodeId(5)).isEqualTo(1);
    }

    @Test
    void statisticsThatMissOrRepeatAPartitionAreRefused() {
        ChildStatistics partial = level.countChildren(row -> 10L + row, new int[] {1, 3, 1});
        assertThatIllegalArgumentException()
                .isThrownBy(() -> root.grow(level, partial))
                .withMessageContaining("3 rows");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> root.grow(level, partial.merge(partial)))
                .withMessageContaining("6 rows");
    }

    @Test
    void forecastIncludesEveryChildThatMayExceedTheLimit() {
        UpperTree tree = UpperTree.createRoot(PARAMETERS, 1, 1_000_000, 0, 999_999, 100_000);

        OpenNodeForecast sampled = OpenNodeForecast.fromSamples(tree, List.of(new int[] {500, 950, 0, 8550}), 100_000);
        OpenNodeForecast unknown = OpenNodeForecast.fromSamples(tree, List.of(new int[3]), 100_000);

        assertThat(sampled.treeNodeIds()).containsExactly(2, 4);
        assertThat(sampled.rowCount()).isBetween(949_000L, 951_000L);
        assertThat(unknown.treeNodeIds()).containsExactly(1, 2, 3);
        assertThat(unknown.rowCount()).isEqualTo(1_000_000);
    }

    @Test
    void treeWithoutRowsHasNoSubtrees() {
        UpperTree empty = UpperTree.fromBytes(
                UpperTree.createRoot(PARAMETERS, 1, 0, 0, -1, 2).toBytes());
        assertThat(empty.getOpenNodeIds()).isEmpty();
        assertThat(empty.getSubtreeNodeIds()).isEmpty();
    }
}

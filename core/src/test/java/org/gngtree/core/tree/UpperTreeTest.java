package org.gngtree.core.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.gng.TrainingVariant;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.shuffle.NodeStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UpperTreeTest {
    private static final TreeParameters PARAMETERS = new TreeParameters(1, 1);

    private final RowBlock rows = RowBlock.wrap(1, 10, new float[] {0, 9, 1, 2, 8});
    private final UpperTree root = UpperTree.createRoot(PARAMETERS, 1, 5, 10, 14, 2);
    private final Level level = new Level(new int[] {0}, List.of(Splitter.ofCentres(new float[] {0, 100, 9}, 1)), 1);
    private final Level second = new Level(new int[] {1}, List.of(Splitter.ofIdRanges(10, 13, 2)), 4);

    @Test
    void childrenAboveTheLimitStayOpenAndSubtreesAreInDepthFirstOrder() {
        UpperTree tree = root.grow(List.of(level), TreeFixtures.countRows(rows, List.of(level)));
        assertThat(tree.getOpenNodeIds()).containsExactly(1);
        assertThat(tree.getSpec(3)).isEqualTo(root.getSpec(0).createChild(2, 2, 11, 14));

        tree = tree.grow(List.of(second), TreeFixtures.countRows(rows, List.of(level, second)));
        assertThat(tree.getOpenNodeIds()).isEmpty();
        assertThat(tree.getSubtreeNodeIds()).containsExactly(4, 5, 3);
        assertThat(tree.getParentNodeId(5)).isEqualTo(1);
    }

    @Test
    void onePassCountsSeveralLevels() {
        NodeStatistics counts = TreeFixtures.countRows(rows, List.of(level, second));
        UpperTree expected = root.grow(List.of(level), TreeFixtures.countRows(rows, List.of(level)))
                .grow(List.of(second), counts);

        assertThat(root.grow(List.of(level, second), counts).toBytes()).isEqualTo(expected.toBytes());
    }

    @Test
    void statisticsThatMissOrRepeatAPartitionAreRefused() {
        NodeStatistics partial = TreeFixtures.countRows(RowBlock.wrap(1, 10, new float[] {0, 9, 1}), List.of(level));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> root.grow(List.of(level), partial))
                .withMessageContaining("3 rows");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> root.grow(List.of(level), partial.merge(partial)))
                .withMessageContaining("6 rows");
    }

    @ParameterizedTest
    @EnumSource
    void encodingKeepsTheVariantAndOnlyTheReleasedOneHasTheFirstVersion(TrainingVariant variant) {
        TreeParameters parameters = new TreeParameters(1, 1, variant);
        byte[] bytes = UpperTree.createRoot(parameters, 1, 5, 10, 14, 2).toBytes();

        assertThat(UpperTree.fromBytes(bytes).getParameters()).isEqualTo(parameters);
        assertThat(bytes[0] == 1).isEqualTo(variant == TrainingVariant.BATCHED);
    }

    @Test
    void treeWithoutRowsHasNoSubtrees() {
        UpperTree empty = UpperTree.fromBytes(
                UpperTree.createRoot(PARAMETERS, 1, 0, 0, -1, 2).toBytes());
        assertThat(empty.getOpenNodeIds()).isEmpty();
        assertThat(empty.getSubtreeNodeIds()).isEmpty();
    }
}

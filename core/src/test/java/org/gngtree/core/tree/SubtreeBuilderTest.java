package org.gngtree.core.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.shard.InputKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks the invariants of a tree on seeded degenerate inputs, with float64 loops that share no code with the kernels. */
class SubtreeBuilderTest {
    private static final int[] ROW_COUNTS = {1, 2, 3, 33, 500, 4000};
    private static final int[] DIMENSIONS = {1, 2, 7, 17, 64, 67};
    private static final int[] LEAF_SIZES = {1, 2, 10, 100, 1024};
    private static final long[] ID_STRIDES = {1, 1000, 1L << 50};

    /** Covers float32 summation over 67 axes and the five mantissa bits that hold the centre index. */
    private static final double DISTANCE_TOLERANCE = 1e-4;

    @ParameterizedTest
    @EnumSource
    void everyRowIsInOneSmallLeafInsideAllBoxesAndUnderItsNearestCentres(InputKind kind) {
        SplittableRandom random = new SplittableRandom(kind.ordinal());
        for (int rowCount : ROW_COUNTS) {
            for (int dimension : DIMENSIONS) {
                TreeParameters parameters =
                        new TreeParameters(random.nextLong(), LEAF_SIZES[random.nextInt(LEAF_SIZES.length)]);
                RowBlock input = RowBlock.wrap(dimension, 0, kind.generateValues(random, rowCount, dimension));
                long idStride = ID_STRIDES[random.nextInt(ID_STRIDES.length)];
                Arrays.setAll(input.getIds(), row -> row * idStride);
                Subtree tree = TreeFixtures.copyInLeafOrder(
                        TreeFixtures.buildWholeTree(parameters, input, new Random(random.nextLong())));

                assertThat(LongStream.of(tree.rows().getIds())
                                .limit(rowCount)
                                .sorted()
                                .toArray())
                        .isEqualTo(input.getIds());
                RowBlock expected = new RowBlock(dimension, rowCount);
                LongStream.of(tree.rows().getIds())
                        .limit(rowCount)
                        .forEach(id -> expected.addRow(input, (int) (id / idStride)));
                assertThat(Arrays.copyOf(tree.rows().getValues(), rowCount * dimension))
                        .isEqualTo(expected.getValues());
                assertThat(checkNode(tree.root(), 0, expected, parameters.leafSize()))
                        .isEqualTo(rowCount);
            }
        }
    }

    /** Returns the end of the node's rows, which must start at {@code firstRow}. */
    private static int checkNode(TreeNode node, int firstRow, RowBlock rows, int leafSize) {
        int endRow = firstRow + node.rowCount();
        assertThat(node.firstRow()).isEqualTo(firstRow);
        assertThat(node.rowCount()).isPositive();
        assertThat(node.isLeaf()).isEqualTo(node.rowCount() <= leafSize);
        checkBox(node, rows);
        if (node.isLeaf()) {
            assertThat(Arrays.copyOfRange(rows.getIds(), firstRow, endRow)).isSorted();
            return endRow;
        }
        int nextRow = firstRow;
        for (TreeNode child : node.children()) {
            nextRow = checkNode(child, nextRow, rows, leafSize);
            if (!node.splitter().isSplitById()) {
                checkAssignment(node.splitter().getCentres(), child, rows);
            }
        }
        assertThat(nextRow).isEqualTo(endRow);
        return endRow;
    }

    private static void checkBox(TreeNode node, RowBlock rows) {
        float[] lower = new float[rows.getDimension()];
        float[] upper = new float[rows.getDimension()];
        Arrays.fill(lower, Float.POSITIVE_INFINITY);
        Arrays.fill(upper, Float.NEGATIVE_INFINITY);
        for (int index = node.firstRow() * lower.length;
                index < (node.firstRow() + node.rowCount()) * lower.length;
                index++) {
            lower[index % lower.length] = Math.min(lower[index % lower.length], rows.getValues()[index]);
            upper[index % lower.length] = Math.max(upper[index % lower.length], rows.getValues()[index]);
        }
        assertThat(node.box().lower()).isEqualTo(lower);
        assertThat(node.box().upper()).isEqualTo(upper);
    }

    private static void checkAssignment(float[] centres, TreeNode child, RowBlock rows) {
        int dimension = rows.getDimension();
        for (int row = child.firstRow(); row < child.firstRow() + child.rowCount(); row++) {
            double[] distances = new double[centres.length / dimension];
            for (int index = 0; index < centres.length; index++) {
                double difference = (double) centres[index] - rows.getValues()[row * dimension + index % dimension];
                distances[index / dimension] += difference * difference;
            }
            assertThat(distances[child.childIndex()])
                    .isFinite()
                    .isLessThanOrEqualTo(Arrays.stream(distances).min().orElseThrow() * (1 + DISTANCE_TOLERANCE));
        }
    }

    @Test
    void rowsThatContradictTheSpecAreRefused() {
        TreeParameters parameters = new TreeParameters(1, 1);
        RowBlock rows = RowBlock.wrap(1, 0, new float[] {5, 6, 7});
        assertThatIllegalArgumentException()
                .isThrownBy(() -> SubtreeBuilder.build(parameters, NodeSpec.createRoot(parameters, 4, 0, 2), rows))
                .withMessageContaining("got 3");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> SubtreeBuilder.build(parameters, NodeSpec.createRoot(parameters, 3, 0, 3), rows))
                .withMessageContaining("expected 0 to 3");
        rows.addRow(1, new float[] {6}, 0);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> SubtreeBuilder.build(parameters, NodeSpec.createRoot(parameters, 4, 0, 2), rows))
                .withMessageContaining("row id 1 occurs more than once");
    }
}

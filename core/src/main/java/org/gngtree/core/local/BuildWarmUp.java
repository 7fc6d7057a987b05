package org.gngtree.core.local;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.SplittableRandom;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.TrainingVariant;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.shard.IndexWriter;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.SubtreeBuilder;
import org.gngtree.core.tree.TreeNode;

/** Runs the steps of a build on random rows, so that the JIT compiler does not take its time from the first real build. */
public final class BuildWarmUp {
    /** A smaller build ends before {@link #encodeRandomRows} would pay. */
    static final int MIN_ENCODED_ROW_COUNT = 100_000;

    private static final int DIMENSION = 64;
    private static final int TREE_ROW_COUNT = 20_000;
    private static final int LEAF_SIZE = 256;
    private static final int TREE_COUNT = 8;
    private static final int WRITTEN_ROW_COUNT = 1001;
    private static final int WRITE_COUNT = 30;

    private BuildWarmUp() {}

    /** Runs training and partitioning. */
    public static void buildRandomTrees() {
        Kernels.warmUp();
        // Each build leaves the ids out of order for the next, as a shuffle does.
        RowBlock rows = drawRows(TREE_ROW_COUNT, 0);
        for (int seed = 0; seed < TREE_COUNT; seed++) {
            TreeParameters parameters = new TreeParameters(
                    seed, LEAF_SIZE, seed % 4 == 0 ? TrainingVariant.STABLE_MINIATURE : TrainingVariant.STABLE);
            SubtreeBuilder.build(
                    parameters, NodeSpec.createRoot(parameters, TREE_ROW_COUNT, 0, TREE_ROW_COUNT - 1), rows);
        }
    }

    /**
     * Encodes a small leaf until the JIT compiler has queued the encoding kernels. It then compiles them while the input is read,
     * instead of while every thread runs their slow versions.
     */
    static void encodeRandomRows() throws IOException {
        RowBlock rows = drawRows(WRITTEN_ROW_COUNT, 1);
        List<Subtree> subtrees = List.of(new Subtree(TreeNode.createLeaf(0, rows, 0, WRITTEN_ROW_COUNT), rows));
        for (int index = 0; index < WRITE_COUNT; index++) {
            IndexWriter.write(OutputStream.nullOutputStream(), LocalIndex.INSTANCE_ID, subtrees);
        }
    }

    private static RowBlock drawRows(int rowCount, float minValue) {
        SplittableRandom random = new SplittableRandom(1);
        float[] values = new float[rowCount * DIMENSION];
        for (int index = 0; index < values.length; index++) {
            values[index] = minValue + random.nextFloat() / (1 + index % DIMENSION);
        }
        return RowBlock.wrap(DIMENSION, 0, values);
    }
}

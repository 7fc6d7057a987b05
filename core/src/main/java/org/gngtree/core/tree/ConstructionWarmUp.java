package org.gngtree.core.tree;

import java.util.SplittableRandom;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.kernel.Kernels;

/** Has an idle worker compile training and partitioning, which otherwise takes time from its first build. */
public final class ConstructionWarmUp {
    private static final int DIMENSION = 64;
    private static final int ROW_COUNT = 20_000;
    private static final int LEAF_SIZE = 256;
    private static final int BUILD_COUNT = 8;

    private ConstructionWarmUp() {}

    public static void buildRandomTrees() {
        Kernels.warmUp();
        SplittableRandom random = new SplittableRandom(1);
        float[] values = new float[ROW_COUNT * DIMENSION];
        for (int index = 0; index < values.length; index++) {
            values[index] = random.nextFloat() / (1 + index % DIMENSION);
        }
        // Each build leaves the ids out of order for the next, as a shuffle does.
        RowBlock rows = RowBlock.wrap(DIMENSION, 0, values);
        for (int seed = 0; seed < BUILD_COUNT; seed++) {
            TreeParameters parameters = new TreeParameters(seed, LEAF_SIZE);
            SubtreeBuilder.build(parameters, NodeSpec.createRoot(parameters, ROW_COUNT, 0, ROW_COUNT - 1), rows);
        }
    }
}

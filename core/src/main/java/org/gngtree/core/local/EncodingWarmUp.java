package org.gngtree.core.local;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.SplittableRandom;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.IndexWriter;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;

/**
 * Encodes a small leaf until the JIT compiler has queued the encoding kernels. It then compiles them while the input is read,
 * instead of while every thread runs their slow versions.
 */
final class EncodingWarmUp {
    /** A smaller build ends before the compilation would pay. */
    static final int MIN_ROW_COUNT = 100_000;

    private static final int DIMENSION = 64;
    private static final int LEAF_SIZE = 1001;
    private static final int WRITE_COUNT = 30;

    private EncodingWarmUp() {}

    static void encodeRandomRows() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        float[] values = new float[LEAF_SIZE * DIMENSION];
        for (int index = 0; index < values.length; index++) {
            values[index] = 1 + random.nextFloat() / (1 + index % DIMENSION);
        }
        RowBlock rows = RowBlock.wrap(DIMENSION, 0, values);
        List<Subtree> subtrees = List.of(new Subtree(TreeNode.createLeaf(0, rows, 0, LEAF_SIZE), rows));
        for (int index = 0; index < WRITE_COUNT; index++) {
            IndexWriter.write(OutputStream.nullOutputStream(), LocalIndex.INSTANCE_ID, subtrees);
        }
    }
}

package org.gngtree.core.search;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.shard.Shard;
import org.gngtree.core.shard.ShardWriter;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;

/** Exercises shard writing and all query types on synthetic rows, for the JIT compiler. */
final class SearchWarmUp {
    private static final int DIMENSION = 64;
    private static final int LEAF_COUNT = 32;
    private static final int LEAF_SIZE = 100;
    private static final int WRITE_COUNT = 8;
    private static final int QUERY_COUNT = 400;
    private static final String INSTANCE_ID = "warm-up";
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private SearchWarmUp() {}

    static void runOnce() {
        if (STARTED.getAndSet(true)) {
            return;
        }
        SplittableRandom random = new SplittableRandom(1);
        Subtree subtree = createSubtree(random);
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try {
            for (int index = 0; index < WRITE_COUNT; index++) {
                file.reset();
                ShardWriter.write(file, INSTANCE_ID, List.of(subtree));
            }
            List<Shard> shards = List.of(Shard.open(new ArrayByteSource(file.toByteArray()), INSTANCE_ID, true));
            for (int index = 0; index < QUERY_COUNT; index++) {
                ShardSearcher.search(shards, createQuery(random, index), Double.POSITIVE_INFINITY);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("an in-memory shard cannot fail", exception);
        }
    }

    private static Subtree createSubtree(SplittableRandom random) {
        RowBlock rows = RowBlock.wrap(DIMENSION, 0, drawValues(random, LEAF_COUNT * LEAF_SIZE * DIMENSION, 0, 1));
        List<TreeNode> leaves = IntStream.range(0, LEAF_COUNT)
                .mapToObj(leaf -> TreeNode.createLeaf(leaf, rows, leaf * LEAF_SIZE, LEAF_SIZE))
                .toList();
        return new Subtree(
                TreeNode.createInnerNode(0, Splitter.ofIdRanges(0, rows.getRowCount() - 1, LEAF_COUNT), leaves), rows);
    }

    private static Query createQuery(SplittableRandom random, int index) {
        return switch (index % 8) {
            case 0 ->
                new Query.Box(drawValues(random, DIMENSION, 0, 0.1f), drawValues(random, DIMENSION, 0.9f, 1), -1, 100);
            case 1 -> new Query.Radius(drawValues(random, DIMENSION, 0, 1), 2.5, -1, 100);
            default -> new Query.Knn(drawValues(random, DIMENSION, 0, 1), 2);
        };
    }

    private static float[] drawValues(SplittableRandom random, int count, float lower, float upper) {
        float[] values = new float[count];
        for (int index = 0; index < count; index++) {
            values[index] = random.nextFloat(lower, upper);
        }
        return values;
    }
}

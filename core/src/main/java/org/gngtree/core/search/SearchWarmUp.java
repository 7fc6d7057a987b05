package org.gngtree.core.search;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.shard.IndexWriter;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;

/** Exercises index writing and all query types on synthetic rows, for the JIT compiler. */
final class SearchWarmUp {
    private static final int DIMENSION = 64;
    private static final int LEAF_COUNT = 32;
    private static final int LEAF_SIZE = 150;
    private static final int WRITE_COUNT = 4;
    private static final int BATCH_COUNT = 450;
    private static final String INSTANCE_ID = "warm-up";
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private SearchWarmUp() {}

    static void runOnce() {
        if (STARTED.getAndSet(true)) {
            return;
        }
        SplittableRandom random = new SplittableRandom(1);
        List<Subtree> subtrees =
                List.of(createSubtree(random, true), createSubtree(random, true), createSubtree(random, false));
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try {
            for (int index = 0; index < WRITE_COUNT; index++) {
                file.reset();
                IndexWriter.write(file, INSTANCE_ID, subtrees);
            }
            List<ShardIndex> shards = List.of(ShardIndex.open(new ArrayByteSource(file.toByteArray()), INSTANCE_ID));
            for (int index = 0; index < BATCH_COUNT; index++) {
                List<IndexTask> tasks = new ArrayList<>();
                while (tasks.size() <= index % 3) {
                    Query query = Query.fromBytes(createQuery(random).toBytes());
                    tasks.add(IndexTask.create(shards, query, random.nextBoolean() ? 2 : Double.POSITIVE_INFINITY));
                }
                BatchSearch.run(
                        tasks,
                        requests -> requests.stream()
                                .map(request -> measureRows(subtrees, request))
                                .toList());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("an in-memory shard cannot fail", exception);
        }
    }

    private static double[] measureRows(List<Subtree> subtrees, RowRequest request) {
        int rowCount = LEAF_COUNT * LEAF_SIZE;
        return IntStream.of(request.rowIndexes())
                .mapToDouble(row -> request.query()
                        .measureRow(subtrees.get(row / rowCount).rows().getValues(), row % rowCount * DIMENSION))
                .toArray();
    }

    /** Rows whose variance is concentrated are mostly excluded by the first stage of a scan. */
    private static Subtree createSubtree(SplittableRandom random, boolean isConcentrated) {
        RowBlock rows = new RowBlock(DIMENSION, LEAF_COUNT * LEAF_SIZE);
        for (int row = 0; row < LEAF_COUNT * LEAF_SIZE; row++) {
            boolean isNearDuplicate = !isConcentrated && row < LEAF_SIZE;
            rows.addRow(
                    row,
                    isNearDuplicate ? drawNearDuplicate(random) : drawVector(random, row / LEAF_SIZE, isConcentrated),
                    0);
        }
        List<TreeNode> leaves = IntStream.range(0, LEAF_COUNT)
                .mapToObj(leaf -> TreeNode.createLeaf(leaf, rows, leaf * LEAF_SIZE, LEAF_SIZE))
                .toList();
        return new Subtree(
                TreeNode.createInnerNode(0, Splitter.ofIdRanges(0, rows.getRowCount() - 1, LEAF_COUNT), leaves), rows);
    }

    private static Query createQuery(SplittableRandom random) {
        float[] vector = drawVector(random, random.nextInt(2 * LEAF_COUNT), random.nextInt(8) > 0);
        return switch (random.nextInt(4)) {
            case 0 -> new Query.Box(shiftVector(vector, -0.6f), shiftVector(vector, 0.6f), -1, 100);
            case 1 -> Query.Radius.fromRadius(vector, 0.8, -1, 100);
            default -> new Query.Knn(vector, 20);
        };
    }

    /** Leaves lie along axis 0 and overlap, so that every pruning test has both outcomes. */
    private static float[] drawVector(SplittableRandom random, int leaf, boolean isConcentrated) {
        float[] vector = new float[DIMENSION];
        for (int axis = 0; axis < DIMENSION; axis++) {
            vector[axis] = (float) random.nextGaussian(0, (isConcentrated && axis >= 12) ? 0.02 : 0.25);
        }
        vector[0] += (float) leaf / LEAF_COUNT * (isConcentrated ? 4 : 1);
        return vector;
    }

    private static float[] drawNearDuplicate(SplittableRandom random) {
        float[] vector = new float[DIMENSION];
        for (int axis = 0; axis < DIMENSION; axis++) {
            vector[axis] = 0.1f + random.nextInt(8) * Math.ulp(0.1f);
        }
        return vector;
    }

    private static float[] shiftVector(float[] vector, float offset) {
        float[] shifted = new float[vector.length];
        for (int axis = 0; axis < vector.length; axis++) {
            shifted[axis] = vector[axis] + offset;
        }
        return shifted;
    }
}

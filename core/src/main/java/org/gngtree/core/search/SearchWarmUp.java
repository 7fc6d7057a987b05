package org.gngtree.core.search;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.gngtree.core.cells.BoxFilter;
import org.gngtree.core.cells.CellFile;
import org.gngtree.core.cells.CellFileWriter;
import org.gngtree.core.codes.SegmentScanner;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.BoxBounds;
import org.gngtree.core.filter.Halfspace;
import org.gngtree.core.filter.QueryCells;
import org.gngtree.core.filter.SplitPlanes;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.shard.ColumnEncoder;
import org.gngtree.core.shard.IndexFormat;
import org.gngtree.core.shard.IndexSegment;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.IndexWriter;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.tree.Hyperbox;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;

/** Exercises index writing and all query types on synthetic rows, for the JIT compiler. */
final class SearchWarmUp {
    private static final int DIMENSION = 64;
    private static final int LEAF_COUNT = 32;
    private static final int LEAF_SIZE = 150;
    private static final int WRITE_COUNT = 3;
    private static final int BATCH_COUNT = 225;
    private static final int KERNEL_CALL_COUNT = 30_000;
    private static final String INSTANCE_ID = "warm-up";
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private final SplittableRandom random = new SplittableRandom(1);

    /** The deviation of a term that all axes share. Only rows with correlated axes get a rotated basis. */
    private final double sharedDeviation;

    private SearchWarmUp(double sharedDeviation) {
        this.sharedDeviation = sharedDeviation;
    }

    static void runOnce() {
        if (STARTED.getAndSet(true)) {
            return;
        }
        new SearchWarmUp(0).searchShard();
        new SearchWarmUp(0.25).searchShard();
    }

    private void searchShard() {
        List<Subtree> subtrees = List.of(createSubtree(true), createSubtree(true), createSubtree(false));
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try {
            ShardContent content = ShardContent.create(IndexFormat.AXIS_ERRORS, subtrees, ColumnEncoder.NONE);
            ByteArrayOutputStream cells = new ByteArrayOutputStream();
            for (int index = 0; index < WRITE_COUNT; index++) {
                file.reset();
                cells.reset();
                IndexWriter.write(
                        file,
                        INSTANCE_ID,
                        content,
                        CellFileWriter.createSink(cells, INSTANCE_ID, content.computeShape()));
            }
            List<ShardIndex> shards = List.of(ShardIndex.open(new ArrayByteSource(file.toByteArray()), INSTANCE_ID));
            ShardSummary summary = shards.getFirst().getSummary();
            List<Optional<CellFile>> cellFiles = new ArrayList<>(List.of(Optional.empty()));
            cellFiles.add(Optional.of(CellFile.open(new ArrayByteSource(cells.toByteArray()), INSTANCE_ID, summary)));
            file.reset();
            CellFileWriter.writeFromCodes(file, INSTANCE_ID, shards.getFirst());
            cellFiles.add(Optional.of(CellFile.open(new ArrayByteSource(file.toByteArray()), INSTANCE_ID, summary)));
            for (int index = 0; index < BATCH_COUNT; index++) {
                List<ScopedQuery> tasks = new ArrayList<>();
                while (tasks.size() <= index % 3) {
                    Query query = Query.fromBytes(createQuery().toBytes());
                    tasks.add(ScopedQuery.create(shards, query, random.nextBoolean() ? 2 : Double.POSITIVE_INFINITY));
                }
                SharedScan.run(tasks, new Store(subtrees, cellFiles.get(index / 3 % cellFiles.size())));
            }
            if (Kernels.isSimd()) {
                exerciseRareKernels(shards.getFirst().getSubtrees().getFirst());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("an in-memory shard cannot fail", exception);
        }
    }

    /** These calls take seconds until they are compiled, and milliseconds afterwards. */
    private void exerciseRareKernels(IndexSubtree subtree) {
        IndexSegment segment = subtree.getSegment(subtree.getSpan());
        SegmentScanner.exerciseKernels(Objects.requireNonNull(segment.getCodes()), KERNEL_CALL_COUNT);
        float[] vector = drawVector(0, false);
        QueryCells point = new QueryCells(DIMENSION);
        point.encodeQuery(new Hyperbox(vector, vector), subtree.getRoot().box(), subtree.getGrid());
        SplitPlanes planes = new SplitPlanes(drawVector(0, false), new double[1]);
        Halfspace unbounded = Halfspace.createUnbounded(DIMENSION);
        double sum = 0;
        for (int call = 0; call < KERNEL_CALL_COUNT; call++) {
            sum += BoxBounds.computeLowerBound(subtree.getRoot().box(), vector, sum)
                    + Long.bitCount(segment.getLeafBoxes().selectIntersecting(point, 0, call))
                    + planes.new ChildBounds(vector, unbounded).computeLowerBound(0);
        }
    }

    private static double[] measureRows(List<Subtree> subtrees, RowRequest request) {
        return IntStream.range(0, request.ids().length)
                .mapToDouble(index -> request.query()
                        .measureRow(
                                subtrees.get(request.rowIndexes()[index] / (LEAF_COUNT * LEAF_SIZE))
                                        .rows()
                                        .getValues(),
                                (int) request.ids()[index] * DIMENSION))
                .toArray();
    }

    /** Rows whose variance is concentrated are mostly excluded by the first stage of a scan. */
    private Subtree createSubtree(boolean isConcentrated) {
        RowBlock rows = new RowBlock(DIMENSION, LEAF_COUNT * LEAF_SIZE);
        for (int row = 0; row < LEAF_COUNT * LEAF_SIZE; row++) {
            boolean isNearDuplicate = !isConcentrated && row < LEAF_SIZE;
            rows.addRow(row, isNearDuplicate ? drawNearDuplicate() : drawVector(row / LEAF_SIZE, isConcentrated), 0);
        }
        List<TreeNode> leaves = IntStream.range(0, LEAF_COUNT)
                .mapToObj(leaf -> TreeNode.createLeaf(leaf, rows, leaf * LEAF_SIZE, LEAF_SIZE))
                .toList();
        return new Subtree(
                TreeNode.createInnerNode(0, Splitter.ofIdRanges(0, rows.getRowCount() - 1, LEAF_COUNT), leaves), rows);
    }

    private Query createQuery() {
        float[] vector = drawVector(random.nextInt(2 * LEAF_COUNT), random.nextInt(8) > 0);
        return switch (random.nextInt(4)) {
            case 0 -> new Query.Box(shiftVector(vector, -0.6f), shiftVector(vector, 0.6f), -1, 100);
            case 1 -> Query.Radius.fromRadius(vector, 0.8, -1, 100);
            default -> new Query.Knn(vector, 20);
        };
    }

    /** Leaves lie along axis 0 and overlap, so that every pruning test has both outcomes. */
    private float[] drawVector(int leaf, boolean isConcentrated) {
        double sharedTerm = random.nextGaussian(0, sharedDeviation);
        float[] vector = new float[DIMENSION];
        for (int axis = 0; axis < DIMENSION; axis++) {
            vector[axis] = (float) random.nextGaussian(sharedTerm, (isConcentrated && axis >= 12) ? 0.02 : 0.25);
        }
        // Correlated axes make the basis a rotation, as it is for most data.
        for (int axis = 12; isConcentrated && axis < DIMENSION; axis++) {
            vector[axis] += 0.7f * vector[axis % 12];
        }
        vector[0] += (float) leaf / LEAF_COUNT * (isConcentrated ? 4 : 1);
        return vector;
    }

    private float[] drawNearDuplicate() {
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

    private record Store(List<Subtree> subtrees, Optional<CellFile> cells) implements RowStore {
        @Override
        public List<double[]> measureRows(List<RowRequest> requests) {
            return requests.stream()
                    .map(request -> SearchWarmUp.measureRows(subtrees, request))
                    .toList();
        }

        @Override
        public boolean filterRows(ShardIndex shard, BoxFilter filter) {
            return cells.isPresent() && cells.get().tryFilterRows(filter);
        }
    }
}

package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.Halfspace;
import org.gngtree.core.filter.ReferenceDistance;
import org.gngtree.core.filter.SplitPlanes;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.TestIndex;
import org.gngtree.core.tree.Hyperbox;
import org.gngtree.core.tree.UpperTree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests the bounds from splitting hyperplanes at their worst case: the limit is exactly a row's distance. */
class RouterSoundnessTest {
    private static final int[] DIMENSIONS = {1, 2, 3, 8, 17, 64, 257};
    private static final int LEVEL_COUNT = 3;

    private final SplittableRandom random = new SplittableRandom(Long.getLong("gngtree.test.seed", 1));

    @ParameterizedTest
    @EnumSource
    void noPlaneExcludesARowBesideIt(InputKind kind) {
        checkPlanes(random, kind, 2000);
    }

    @ParameterizedTest
    @EnumSource
    void routerSelectsTheShardOfEveryMatchingRow(InputKind kind) throws IOException {
        for (int dimension : DIMENSIONS) {
            RowBlock rows = FilterSoundnessTest.generateRows(random, kind, 600, dimension, 150);
            Manifest manifest = TestIndex.build(rows, 4, 8).manifest();
            ShardRouter router = new ShardRouter(manifest);
            QueryGenerator generator = new QueryGenerator(random, kind, rows);
            for (int row = 0; row < rows.getRowCount(); row++) {
                float[] vector = generator.generateVector();
                BitSet shards =
                        router.selectShards(new Query.Knn(vector, 1), IndependentScan.measureRow(rows, row, vector));
                Hyperbox box = spanBox(vector, copyRow(rows, row));
                shards.and(router.selectShards(new Query.Box(box.lower(), box.upper(), -1, 1), 0));
                assertThat(shards.get(findShard(manifest, rows, row)))
                        .as("dimension %d, row %d", dimension, row)
                        .isTrue();
            }
        }
    }

    /** With over a thousand shards, the router selects all shards of a small inner node together. */
    @Test
    void routerOfManyShardsSelectsTheShardOfEveryMatchingRow() throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, 6000, 8);
        Manifest manifest = TestIndex.build(rows, 2, 4).manifest();
        ShardRouter router = new ShardRouter(manifest);

        assertThat(manifest.getPlan().getShardCount()).isGreaterThan(1024);
        for (int row = 0; row < rows.getRowCount(); row += 7) {
            float[] vector = copyRow(rows, row);
            vector[row % vector.length] += 0.001f;
            BitSet shards =
                    router.selectShards(new Query.Knn(vector, 1), IndependentScan.measureRow(rows, row, vector));

            assertThat(shards.get(findShard(manifest, rows, row)))
                    .as("row %d", row)
                    .isTrue();
            assertThat(shards.cardinality()).isLessThan(100);
        }
    }

    /** Only nodes of about 32,768 rows or more have planes within their subtree. Each radius passes exactly through a row. */
    @ParameterizedTest
    @EnumSource
    void planesOfALargeSubtreeKeepEveryMatchingRow(InputKind kind) throws IOException {
        for (int dimension : new int[] {3, 17}) {
            RowBlock rows = FilterSoundnessTest.generateRows(random, kind, 40_000, dimension, 150);
            TestSearch search = TestSearch.buildIndex(rows, 1024, rows.getRowCount());
            QueryGenerator generator = new QueryGenerator(random, kind, rows);
            for (int trial = 0; trial < 10; trial++) {
                Query.Knn nearest = new Query.Knn(generator.generateVector(), random.nextInt(1, 300));
                search.checkQuery(nearest);
                search.checkQuery(new Query.Radius(
                        nearest.vector(),
                        IndependentScan.scanRows(rows, nearest).getBound(nearest),
                        -1,
                        1000));
            }
        }
    }

    /**
     * Puts a row within rounding of the plane between two centres, where the assignment can choose the farther one, and
     * the query on the plane's normal through the row. Further levels with random centres combine their planes with it.
     */
    static void checkPlanes(SplittableRandom random, InputKind kind, int trialCount) {
        for (int trial = 0; trial < trialCount; trial++) {
            int dimension = DIMENSIONS[random.nextInt(DIMENSIONS.length)];
            int childCount = random.nextInt(2, 6);
            float[] centres = FilterSoundnessTest.generateRows(random, kind, LEVEL_COUNT * childCount, dimension, 150)
                    .getValues();
            float[] row = interpolateCentres(centres, dimension, 0.5 + drawStep(random) * 0x1p-16);
            float[] vector = interpolateCentres(centres, dimension, 0.5 + drawStep(random) * 4);
            double distance = ReferenceDistance.computeSquaredDistance(vector, row, 0);
            for (QueryShape shape :
                    new QueryShape[] {new QueryShape.Ball(vector), QueryShape.Box.create(spanBox(vector, row))}) {
                double limit = shape instanceof QueryShape.Ball ? distance : 0;
                Halfspace halfspace = Halfspace.createUnbounded(dimension);
                for (int offset = 0; offset < centres.length; offset += childCount * dimension) {
                    halfspace = checkLevel(
                            Arrays.copyOfRange(centres, offset, offset + childCount * dimension),
                            row,
                            shape,
                            limit,
                            halfspace);
                }
            }
        }
    }

    /** Returns the half-space of the child that {@code row} is assigned to. */
    private static Halfspace checkLevel(
            float[] centres, float[] row, QueryShape shape, double limit, Halfspace parent) {
        Splitter splitter = Splitter.ofCentres(centres, row.length);
        int child = splitter.findNearestChild(row);
        double[] radii = new double[splitter.getChildCount()];
        radii[child] = Math.sqrt(ReferenceDistance.computeSquaredDistance(row, centres, child * row.length));
        SplitPlanes.ChildBounds bounds = new SplitPlanes(centres, radii).new ChildBounds(shape.getCentre(), parent);
        Halfspace halfspace = bounds.computeHalfspace(child);
        assertThat(bounds.computeLowerBound(child)).isLessThanOrEqualTo(shape.getSquaredExtent(limit));
        assertThat(bounds.computeLowerBound(child, 0)).isLessThanOrEqualTo(shape.getSquaredExtent(limit));
        assertThat(shape.measureHalfspace(halfspace)).isBetween(0.0, limit);
        return halfspace;
    }

    private static double drawStep(SplittableRandom random) {
        return Math.scalb(random.nextDouble(-1, 1), -random.nextInt(24));
    }

    /** Returns the point at {@code fraction} of the way from the first centre to the second. */
    private static float[] interpolateCentres(float[] centres, int dimension, double fraction) {
        float[] point = new float[dimension];
        for (int axis = 0; axis < dimension; axis++) {
            point[axis] = (float) Math.clamp(
                    centres[axis] * (1 - fraction) + centres[dimension + axis] * fraction,
                    -Float.MAX_VALUE,
                    Float.MAX_VALUE);
        }
        return point;
    }

    /** Returns the box that has the two points as opposite corners. */
    private static Hyperbox spanBox(float[] first, float[] second) {
        return new Hyperbox(first, first).merge(new Hyperbox(second, second));
    }

    private static float[] copyRow(RowBlock rows, int row) {
        return Arrays.copyOfRange(rows.getValues(), row * rows.getDimension(), (row + 1) * rows.getDimension());
    }

    private static int findShard(Manifest manifest, RowBlock rows, int row) {
        UpperTree tree = manifest.getUpperTree();
        int treeNodeId = UpperTree.ROOT_NODE_ID;
        for (Splitter splitter = tree.getSplitter(treeNodeId);
                splitter != null;
                splitter = tree.getSplitter(treeNodeId)) {
            treeNodeId = tree.getChildNodeIds(treeNodeId)[splitter.assignRows(rows, row, 1)[0]];
        }
        return manifest.getPlan().getShard(treeNodeId);
    }
}

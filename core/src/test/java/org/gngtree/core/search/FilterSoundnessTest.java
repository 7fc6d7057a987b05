package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.BallFilter;
import org.gngtree.core.filter.BoxFilter;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.filter.LeafFilter;
import org.gngtree.core.filter.ProjectedCodeEncoder;
import org.gngtree.core.filter.ProjectedCodes;
import org.gngtree.core.filter.ProjectedFilter;
import org.gngtree.core.filter.Projection;
import org.gngtree.core.filter.ProjectionTrainer;
import org.gngtree.core.filter.Region;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.tree.Hyperbox;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests each filter alone at its worst case: for every row, the limit is exactly that row's distance. */
class FilterSoundnessTest {
    private static final int[] DIMENSIONS = {1, 2, 3, 5, 8, 17, 64, 257};
    private static final int[] PROJECTED_DIMENSIONS = {32, 35, 64, 257};

    @ParameterizedTest
    @EnumSource
    void noFilterDiscardsAMatchingRow(InputKind kind) {
        SplittableRandom random = new SplittableRandom(Long.getLong("gngtree.test.seed", 1));
        checkFilters(random, kind, 200);
    }

    @ParameterizedTest
    @EnumSource
    void noProjectionDiscardsAMatchingRow(InputKind kind) {
        SplittableRandom random = new SplittableRandom(Long.getLong("gngtree.test.seed", 1));
        int projectionCount = checkProjectedFilters(random, kind, 40);
        if (kind == InputKind.LOW_RANK || kind == InputKind.CLUSTERS) {
            assertThat(projectionCount).isGreaterThan(20);
        }
    }

    /** Checks leaves of {@code kind} that are scaled by a random power of two and shifted by a random offset. */
    static void checkFilters(SplittableRandom random, InputKind kind, int leafCount) {
        for (int leaf = 0; leaf < leafCount; leaf++) {
            int dimension = DIMENSIONS[random.nextInt(DIMENSIONS.length)];
            RowBlock rows =
                    generateRows(random, kind, random.nextInt(1, LeafCodes.BLOCK_ROW_COUNT + 1), dimension, 150);
            int rowCount = rows.getRowCount();
            Region region = Region.encloseRows(rows, Hyperbox.ofRows(rows, 0, rowCount));
            byte[] codes = LeafCodes.allocateCodes(rowCount * LeafCodes.getBytesPerRow(dimension));
            LeafCodes.encodeRows(rows, region.box(), codes, 0);
            QueryGenerator generator = new QueryGenerator(random, kind, rows);
            for (int trial = 0; trial < 4; trial++) {
                checkBall(rows, region, codes, generator.generateVector());
                checkBox(rows, region, codes, generator.generateBox(-1, 1));
                // A box of one point has the row on its boundary on every axis.
                int offset = random.nextInt(rowCount) * dimension;
                float[] point = Arrays.copyOfRange(rows.getValues(), offset, offset + dimension);
                checkBox(rows, region, codes, new Query.Box(point, point, -1, 1));
            }
        }
    }

    /** Checks subtrees that are scaled and shifted likewise, in leaves of 1 to 100 rows. Returns how many had a projection. */
    static int checkProjectedFilters(SplittableRandom random, InputKind kind, int subtreeCount) {
        int projectionCount = 0;
        for (int subtree = 0; subtree < subtreeCount; subtree++) {
            int rowCount = random.nextInt(128, 200);
            int dimension = PROJECTED_DIMENSIONS[random.nextInt(PROJECTED_DIMENSIONS.length)];
            RowBlock rows = generateRows(random, kind, rowCount, dimension, random.nextBoolean() ? 45 : 150);
            Region region = Region.encloseRows(rows, Hyperbox.ofRows(rows, 0, rowCount));
            Projection projection = ProjectionTrainer.trainProjection(rows, region);
            if (projection == null) {
                continue;
            }
            projectionCount++;
            int[] leafStarts = IntStream.concat(
                            IntStream.iterate(
                                    0,
                                    row -> row < rowCount,
                                    row -> row + (random.nextInt(8) > 0 ? 1 : random.nextInt(1, 101))),
                            IntStream.of(rowCount))
                    .toArray();
            ProjectedCodeEncoder encoder = new ProjectedCodeEncoder(projection, rowCount, leafStarts.length - 1);
            for (int leaf = 0; leaf < leafStarts.length - 1; leaf++) {
                RowBlock leafRows = new RowBlock(dimension, 0);
                leafRows.addRows(rows, RowGroups.createRange(0, rowCount), leafStarts[leaf], leafStarts[leaf + 1]);
                encoder.addLeaf(leafRows);
            }
            ProjectedCodes codes = new ProjectedCodes(encoder.toBytes(), region, leafStarts);
            QueryGenerator generator = new QueryGenerator(random, kind, rows);
            for (int trial = 0; trial < 4; trial++) {
                checkProjectedBall(rows, region, codes, generator.generateVector());
            }
            // The rounding error of a projection matters most beside a row.
            int offset = random.nextInt(rowCount) * dimension;
            float[] nearRow = Arrays.copyOfRange(rows.getValues(), offset, offset + dimension);
            for (int axis = 0; axis < dimension; axis += 1 + random.nextInt(dimension)) {
                nearRow[axis] = Math.nextAfter(nearRow[axis], 0);
                checkProjectedBall(rows, region, codes, nearRow);
            }
        }
        return projectionCount;
    }

    /** Returns rows of {@code kind} that are scaled by a random power of two and shifted by a random offset. */
    static RowBlock generateRows(
            SplittableRandom random, InputKind kind, int rowCount, int dimension, int maxExponent) {
        float[] values = kind.generateValues(random, rowCount, dimension);
        int exponent = random.nextBoolean() ? 0 : random.nextInt(-maxExponent, Math.min(maxExponent, 128));
        double offset =
                random.nextBoolean() ? -0.0 : Math.scalb(random.nextDouble(-1, 1), exponent + random.nextInt(26));
        for (int index = 0; index < values.length; index++) {
            values[index] = (float) Math.clamp(
                    Math.scalb((double) values[index], exponent) + offset, -Float.MAX_VALUE, Float.MAX_VALUE);
        }
        return RowBlock.wrap(dimension, 0, values);
    }

    private static void checkProjectedBall(RowBlock rows, Region region, ProjectedCodes codes, float[] vector) {
        ProjectedFilter filter = ProjectedFilter.create(codes, vector, region.estimateCentreDistance(vector));
        long[] masks = new long[2];
        for (int leaf = 0, row = 0; filter != null && leaf < codes.getLeafCount(); leaf++) {
            for (int leafRow = 0; leafRow < codes.getRowCount(leaf); leafRow++, row++) {
                filter.setLimit(IndependentScan.measureRow(rows, row, vector));
                assertThat(filter.acceptsLeaf(leaf)
                                && filter.selectRows(leaf, masks)
                                && BitSet.valueOf(masks).get(leafRow))
                        .isTrue();
            }
        }
    }

    private static void checkBall(RowBlock rows, Region region, byte[] codes, float[] vector) {
        LeafFilter filter = new BallFilter(vector);
        Region recentred = new Region(region.box(), vector, 0).extendBall(rows);
        assertThat(region.computeEnclosingRadius(vector)).isGreaterThanOrEqualTo(recentred.radius());
        double lowerBound = region.computeLowerBound(vector, region.estimateCentreDistance(vector));
        for (int row = 0; row < rows.getRowCount(); row++) {
            double distance = IndependentScan.measureRow(rows, row, vector);
            assertThat(region.tightenLowerBound(vector, lowerBound, distance)).isLessThanOrEqualTo(distance);
            long[] masks = {1L << row};
            filter.filterLeaf(region, distance, codes, 0, rows.getRowCount(), masks);
            assertThat(masks[0]).as("mask at limit %s", distance).isEqualTo(1L << row);
            assertThat(filter.measureCell(codes, row, rows.getRowCount()).lowerBound())
                    .isLessThanOrEqualTo(distance);
            filter.filterLeaf(region, Double.POSITIVE_INFINITY, codes, 0, rows.getRowCount(), masks);
            assertThat(masks[0]).as("mask without a limit").isEqualTo(1L << row);
            assertThat(filter.measureCell(codes, row, rows.getRowCount()).lowerBound())
                    .isLessThanOrEqualTo(distance);
        }
    }

    private static void checkBox(RowBlock rows, Region region, byte[] codes, Query.Box query) {
        Hyperbox box = new Hyperbox(query.lower(), query.upper());
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (IndependentScan.isInBox(rows, row, box.lower(), box.upper())) {
                assertThat(region.intersectsBox(box)).isTrue();
                long[] masks = {1L << row};
                new BoxFilter(box).filterLeaf(region, 0, codes, 0, rows.getRowCount(), masks);
                assertThat(masks[0]).isEqualTo(1L << row);
            }
        }
    }
}

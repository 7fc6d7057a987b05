package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.BoxBounds;
import org.gngtree.core.filter.Region;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.tree.Hyperbox;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests each filter of tree nodes alone at its worst case: for every row, the limit is exactly that row's distance. */
class FilterSoundnessTest {
    private static final int[] DIMENSIONS = {1, 2, 3, 5, 8, 17, 64, 257};

    @ParameterizedTest
    @EnumSource
    void noFilterDiscardsAMatchingRow(InputKind kind) {
        SplittableRandom random = new SplittableRandom(Long.getLong("gngtree.test.seed", 1));
        checkFilters(random, kind, 200);
    }

    /** Checks leaves of {@code kind} that are scaled by a random power of two and shifted by a random offset. */
    static void checkFilters(SplittableRandom random, InputKind kind, int leafCount) {
        for (int leaf = 0; leaf < leafCount; leaf++) {
            int dimension = DIMENSIONS[random.nextInt(DIMENSIONS.length)];
            RowBlock rows = generateRows(random, kind, random.nextInt(1, 65), dimension, 150);
            int rowCount = rows.getRowCount();
            Region region = Region.encloseRows(rows, Hyperbox.ofRows(rows, 0, rowCount));
            QueryGenerator generator = new QueryGenerator(random, kind, rows);
            for (int trial = 0; trial < 4; trial++) {
                checkBall(rows, region, generator.generateVector());
                checkBox(rows, region, generator.generateBox(-1, 1));
                // A box of one point has the row on its boundary on every axis.
                int offset = random.nextInt(rowCount) * dimension;
                float[] point = Arrays.copyOfRange(rows.getValues(), offset, offset + dimension);
                checkBox(rows, region, new Query.Box(point, point, -1, 1));
            }
        }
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

    private static void checkBall(RowBlock rows, Region region, float[] vector) {
        Region recentred = new Region(region.box(), vector, 0).extendBall(rows);
        assertThat(region.computeEnclosingRadius(vector)).isGreaterThanOrEqualTo(recentred.radius());
        double lowerBound = region.computeLowerBound(vector, region.estimateCentreDistance(vector));
        double boxRadius = BoxBounds.computeEnclosingRadius(region.box(), vector, 0);
        for (int row = 0; row < rows.getRowCount(); row++) {
            double distance = IndependentScan.measureRow(rows, row, vector);
            assertThat(distance).isBetween(lowerBound, boxRadius * boxRadius);
            assertThat(BoxBounds.computeLowerBound(region.box(), vector, distance))
                    .isLessThanOrEqualTo(distance);
            assertThat(BoxBounds.computeLowerBound(region.box(), vector, Double.POSITIVE_INFINITY))
                    .isLessThanOrEqualTo(distance);
        }
    }

    private static void checkBox(RowBlock rows, Region region, Query.Box query) {
        Hyperbox box = new Hyperbox(query.lower(), query.upper());
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (IndependentScan.isInBox(rows, row, box.lower(), box.upper())) {
                assertThat(region.intersectsBox(box)).isTrue();
            } else {
                assertThat(BoxBounds.containsBox(box, region.box())).isFalse();
            }
        }
    }
}

package org.gngtree.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.CodeFilter;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.filter.Region;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.tree.Hyperbox;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests each filter alone at its worst case: for every row, the limit is exactly that row's distance. */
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
            float[] values = kind.generateValues(random, random.nextInt(1, LeafCodes.BLOCK_ROW_COUNT + 1), dimension);
            int exponent = random.nextBoolean() ? 0 : random.nextInt(-150, 128);
            double offset =
                    random.nextBoolean() ? -0.0 : Math.scalb(random.nextDouble(-1, 1), exponent + random.nextInt(26));
            for (int index = 0; index < values.length; index++) {
                values[index] = (float) Math.clamp(
                        Math.scalb((double) values[index], exponent) + offset, -Float.MAX_VALUE, Float.MAX_VALUE);
            }
            RowBlock rows = RowBlock.wrap(dimension, 0, values);
            int rowCount = rows.getRowCount();
            Region region = Region.encloseRows(rows, 0, rowCount, Hyperbox.ofRows(rows, 0, rowCount));
            byte[] codes = LeafCodes.allocateCodes(rowCount * LeafCodes.getBytesPerRow(dimension));
            LeafCodes.encodeRows(rows, 0, rowCount, region.box(), codes, 0);
            QueryGenerator generator = new QueryGenerator(random, kind, rows);
            for (int trial = 0; trial < 4; trial++) {
                checkBall(rows, region, codes, generator.generateVector());
                checkBox(rows, region, codes, generator.generateBox(-1, 1));
            }
        }
    }

    private static void checkBall(RowBlock rows, Region region, byte[] codes, float[] vector) {
        CodeFilter filter = new CodeFilter(vector.length);
        Region recentred = new Region(region.box(), vector, 0).extendBall(rows, 0, rows.getRowCount());
        assertThat(region.computeEnclosingRadius(vector)).isGreaterThanOrEqualTo(recentred.radius());
        double lowerBound = region.computeLowerBound(vector, region.estimateCentreDistance(vector));
        for (int row = 0; row < rows.getRowCount(); row++) {
            double distance = IndependentScan.measureRow(rows, row, vector);
            assertThat(region.tightenLowerBound(vector, lowerBound, distance)).isLessThanOrEqualTo(distance);
            filter.prepareBall(region, vector, distance);
            assertThat(filter.filterBlock(codes, 0, rows.getRowCount(), 1L << row))
                    .as("mask at limit %s", distance)
                    .isEqualTo(1L << row);
        }
    }

    private static void checkBox(RowBlock rows, Region region, byte[] codes, Query.Box query) {
        CodeFilter filter = new CodeFilter(rows.getDimension());
        Hyperbox box = new Hyperbox(query.lower(), query.upper());
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (IndependentScan.isInBox(rows, row, box.lower(), box.upper())) {
                assertThat(region.intersectsBox(box)).isTrue();
                filter.prepareBox(region, box);
                assertThat(filter.filterBlock(codes, 0, rows.getRowCount(), 1L << row))
                        .isEqualTo(1L << row);
            }
        }
    }
}

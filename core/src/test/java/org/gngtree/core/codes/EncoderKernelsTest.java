package org.gngtree.core.codes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.core.codes.CodeBasis.GROUP_AXIS_COUNT;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;

import java.util.SplittableRandom;
import org.gngtree.core.shard.InputKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the SIMD kernels of the encoder with the scalar ones. VectorWidthTest covers the other vector widths. */
class EncoderKernelsTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final EncoderKernels simd = new SimdEncoderKernels();
    private final EncoderKernels scalar = new ScalarEncoderKernels();

    @ParameterizedTest
    @ValueSource(ints = {3, 16, 37})
    void float32NormalizationIsExactAtEveryAcceptedScale(int dimension) {
        int acceptedCount = 0;
        for (int exponent = -Normalization.MAX_SCALE_EXPONENT;
                exponent <= Normalization.MAX_SCALE_EXPONENT;
                exponent++) {
            for (InputKind centreKind : InputKind.values()) {
                var normalization =
                        new Normalization(centreKind.generateValues(random, 1, dimension), Math.scalb(1.0, exponent));
                if (normalization.isExactInFloat32()) {
                    acceptedCount++;
                    assertEqualCoordinates(normalization, dimension);
                }
            }
        }
        assertThat(acceptedCount).isGreaterThan(Normalization.MAX_SCALE_EXPONENT);
    }

    private void assertEqualCoordinates(Normalization normalization, int dimension) {
        for (InputKind kind : InputKind.values()) {
            float[] row = kind.generateValues(random, 1, dimension);
            float[] coordinates = new float[dimension];
            simd.normalizeAxes(normalization, row, 0, 0, dimension, coordinates, 0);
            assertThat(coordinates).isEqualTo(normalization.normalizeVector(row));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 16, 37, 64})
    void productsAreEqual(int axisCount) {
        float[] weights = drawValues(2 * EncoderKernels.TILE_SIZE);
        float[] values = drawValues(EncoderKernels.TILE_SIZE);
        for (int index = 0; index < weights.length; index++) {
            weights[index] = index % GROUP_AXIS_COUNT < axisCount ? weights[index] : 0;
        }
        float[] expected = new float[EncoderKernels.TILE_SIZE];
        float[] products = expected.clone();

        scalar.multiplyTile(weights, GROUP_AXIS_COUNT, axisCount, values, expected);
        simd.multiplyTile(weights, GROUP_AXIS_COUNT, axisCount, values, products);

        assertThat(products).isEqualTo(expected);
    }

    /** The scales reach every cell, and both clamps by more than the rounding bias. */
    @ParameterizedTest
    @ValueSource(floats = {0.1f, 5, 0x1p50f})
    void cellsAndOffsetsAreEqual(float scale) {
        CodeGrid grid = CodeGrid.createEmpty(2 * GROUP_AXIS_COUNT);
        for (int axis = 0; axis < 2 * GROUP_AXIS_COUNT; axis++) {
            grid.fitAxis(axis, random.nextDouble(0.5, 1), random.nextDouble(1, 8));
        }
        float[] expectedTile = drawValues(EncoderKernels.TILE_SIZE);
        for (int index = 0; index < expectedTile.length; index++) {
            expectedTile[index] *= scale;
        }
        float[] tile = expectedTile.clone();
        var expected = new EncoderKernels.Cells();
        var cells = new EncoderKernels.Cells();
        float[] expectedMagnitudes = new float[BLOCK_ROW_COUNT];
        float[] magnitudes = expectedMagnitudes.clone();

        scalar.quantizeTile(grid, GROUP_AXIS_COUNT, GROUP_AXIS_COUNT, expectedTile, expected);
        simd.quantizeTile(grid, GROUP_AXIS_COUNT, GROUP_AXIS_COUNT, tile, cells);
        scalar.raiseMagnitudes(expectedTile, expectedMagnitudes);
        simd.raiseMagnitudes(tile, magnitudes);

        assertThat(cells).usingRecursiveComparison().isEqualTo(expected);
        assertThat(tile).isEqualTo(expectedTile);
        assertThat(magnitudes).isEqualTo(expectedMagnitudes);
    }

    private float[] drawValues(int count) {
        float[] values = new float[count];
        for (int index = 0; index < count; index++) {
            values[index] = random.nextFloat(-1, 1);
        }
        return values;
    }
}

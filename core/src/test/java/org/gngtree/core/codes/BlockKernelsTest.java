package org.gngtree.core.codes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.core.codes.CodeSegment.BLOCK_ROW_COUNT;

import java.util.SplittableRandom;
import org.gngtree.core.shard.InputKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the SIMD kernels of the encoder with the scalar ones. VectorWidthTest covers the other vector widths. */
class BlockKernelsTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final BlockKernels simd = new SimdBlockKernels();
    private final BlockKernels scalar = new ScalarBlockKernels();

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
            simd.normalizeRow(normalization, row, 0, coordinates, 0);
            assertThat(coordinates).isEqualTo(normalization.normalizeVector(row));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 64, 101})
    void transposedBlocksAreEqual(int dimension) {
        float[] rows = new float[BLOCK_ROW_COUNT * dimension];
        for (int index = 0; index < rows.length; index++) {
            rows[index] = index;
        }
        float[] expected = new float[rows.length];
        float[] columns = new float[rows.length];
        scalar.transposeBlock(rows.clone(), expected);
        simd.transposeBlock(rows, columns);
        assertThat(columns).isEqualTo(expected);
    }

    @Test
    void codesAreEqualForEveryCellInEveryLane() {
        float[] cells = new float[BLOCK_ROW_COUNT];
        for (int firstCell = 0; firstCell < CodeGrid.CELL_COUNT; firstCell++) {
            for (int lane = 0; lane < cells.length; lane++) {
                cells[lane] = (firstCell + lane) % CodeGrid.CELL_COUNT + BlockKernels.ROUNDING_BIAS;
            }
            byte[] expected = new byte[BLOCK_ROW_COUNT + 2];
            byte[] codes = expected.clone();
            scalar.encodeColumn(cells, expected, 1);
            simd.encodeColumn(cells, codes, 1);
            assertThat(codes).isEqualTo(expected);
        }
    }
}

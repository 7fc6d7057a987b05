package org.gngtree.core.cells;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.gngtree.core.shard.InputKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the SIMD kernels with the scalar ones. VectorWidthTest covers the other vector widths. */
class CellKernelsTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final CellKernels simd = new SimdCellKernels();
    private final CellKernels scalar = new ScalarCellKernels();

    @Test
    void masksAreEqualForEveryInterval() {
        byte[] cells = new byte[4 * Long.SIZE];
        byte[] errors = new byte[Long.SIZE + 1];
        for (int min = 0; min <= CellGrid.MAX_CELL; min++) {
            for (int max = min; max <= CellGrid.MAX_CELL; max++) {
                random.nextBytes(cells);
                errors[random.nextInt(errors.length)] = (byte) (random.nextInt(256) >> random.nextInt(Byte.SIZE));
                int offset = random.nextInt(Long.SIZE);
                long[] mask = random.longs(4).toArray();
                long[] expectedMask = mask.clone();

                assertThat(simd.retainRows(cells, offset, min, max, mask, 1, 3))
                        .isEqualTo(scalar.retainRows(cells, offset, min, max, expectedMask, 1, 3));
                assertThat(mask).isEqualTo(expectedMask);
                assertThat(simd.findOverlappingRows(cells, offset, errors, 1, (byte) min, (byte) max))
                        .isEqualTo(scalar.findOverlappingRows(cells, offset, errors, 1, (byte) min, (byte) max));
                assertThat(simd.findContainedRows(cells, offset, errors, 1, (byte) min, (byte) max))
                        .isEqualTo(scalar.findContainedRows(cells, offset, errors, 1, (byte) min, (byte) max));
            }
        }
    }

    /** A grid is fitted to a sample, so it must also encode values of any other magnitude. */
    @ParameterizedTest
    @EnumSource
    void cellsAreEqualAndMonotonicOnEveryGrid(InputKind gridKind) {
        for (int dimension : new int[] {1, 16, 37}) {
            CellGrid grid = CellGrid.fitRows(gridKind.generateValues(random, 300, dimension), 300, dimension, false);
            for (InputKind kind : InputKind.values()) {
                float[] values = kind.generateValues(random, 5, dimension);
                int[] packed = random.ints(dimension + 2).toArray();
                int[] expected = packed.clone();

                simd.encodeFourRows(grid, values, dimension, packed, 1);
                scalar.encodeFourRows(grid, values, dimension, expected, 1);

                assertThat(packed).isEqualTo(expected);
                for (int index = 1; index < values.length; index++) {
                    assertThat(grid.findCell(0, Math.min(values[index - 1], values[index])))
                            .isBetween(0, grid.findCell(0, Math.max(values[index - 1], values[index])));
                }
            }
        }
    }
}

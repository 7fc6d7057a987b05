package org.gngtree.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gngtree.core.shard.InputKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares each SIMD kernel with the scalar one bit for bit, at sizes that leave partial vectors. */
class SimdKernelsTest {
    private static final int[] DIMENSIONS = {1, 7, 16, 17, 64, 100};
    private static final int ROW_COUNT = CentreSet.MAX_CENTRE_COUNT + KernelSet.GROUP_SIZE;

    private final KernelSet simd = new SimdKernels();
    private final KernelSet scalar = new ScalarKernels();

    @ParameterizedTest
    @EnumSource
    void distancesAndKeysAreEqual(InputKind kind) {
        for (int dimension : DIMENSIONS) {
            float[] values = kind.generateValues(new SplittableRandom(dimension), ROW_COUNT, dimension);
            for (int centreCount = 2; centreCount <= CentreSet.MAX_CENTRE_COUNT; centreCount++) {
                CentreSet centres = new CentreSet(Arrays.copyOf(values, centreCount * dimension), dimension);
                assertThat(computeDistancesAndKeys(simd, values, centres))
                        .isEqualTo(computeDistancesAndKeys(scalar, values, centres));
            }
        }
    }

    private static List<Integer> computeDistancesAndKeys(KernelSet kernels, float[] values, CentreSet centres) {
        int[] rowOffsets = IntStream.range(CentreSet.MAX_CENTRE_COUNT, ROW_COUNT)
                .map(row -> row * centres.getDimension())
                .toArray();
        float[] distances = new float[KernelSet.GROUP_SIZE * CentreSet.MAX_CENTRE_COUNT];
        kernels.computeDistances(values, rowOffsets, centres, distances);
        List<Integer> results = new ArrayList<>();
        for (int offset = 0; offset < distances.length; offset += CentreSet.MAX_CENTRE_COUNT) {
            for (int centre = 0; centre < centres.getCentreCount(); centre++) {
                results.add(Float.floatToRawIntBits(distances[offset + centre]));
            }
        }
        int[] keys = new int[KernelSet.GROUP_SIZE];
        Arrays.fill(keys, -1);
        for (int rank = 0; rank < 2; rank++) {
            kernels.findMinimumKeys(distances, centres.getCentreCount(), keys.clone(), keys, 0);
            Arrays.stream(keys).forEach(results::add);
        }
        return results;
    }

    @ParameterizedTest
    @EnumSource
    void rowKernelsAreEqual(InputKind kind) {
        for (int dimension : DIMENSIONS) {
            float[] values = kind.generateValues(new SplittableRandom(dimension), ROW_COUNT, dimension);
            assertThat(runRowKernels(simd, values.clone(), dimension))
                    .isEqualTo(runRowKernels(scalar, values.clone(), dimension));
        }
    }

    private static Object[] runRowKernels(KernelSet kernels, float[] values, int dimension) {
        float[] centre = Arrays.copyOf(values, dimension);
        int[] sums = new int[dimension];
        long[] hashes = new long[ROW_COUNT];
        int[] normal = new SplittableRandom(1).ints(dimension, -7, 8).toArray();
        int[] projections = new int[ROW_COUNT];
        for (int row = 0; row < ROW_COUNT; row++) {
            kernels.addResiduals(values, row * dimension, centre, Math.scalb(1f, 6 * row - 110), sums);
            projections[row] =
                    kernels.projectResidual(values, row * dimension, centre, Math.scalb(1f, 6 * row - 110), normal);
            hashes[row] = kernels.hashRow(values, row * dimension, dimension);
        }
        float[] lower = centre.clone();
        float[] upper = centre.clone();
        kernels.extendBounds(values, 1, ROW_COUNT - 1, lower, upper);
        return new Object[] {sums, projections, hashes, values, lower, upper};
    }

    @ParameterizedTest
    @EnumSource
    void packedPlanesAreEqual(InputKind kind) {
        for (int planeLength : DIMENSIONS) {
            float[] values =
                    kind.generateValues(new SplittableRandom(planeLength), PlanePacking.PLANE_COUNT, planeLength);
            assertThat(packAndUnpackPlanes(simd, values, planeLength))
                    .isEqualTo(packAndUnpackPlanes(scalar, values, planeLength));
        }
    }

    private static Object[] packAndUnpackPlanes(KernelSet kernels, float[] values, int planeLength) {
        int base = PlanePacking.toWord(0x1p-10f, 0);
        int[] words = new int[values.length];
        int[] exponents = new int[planeLength];
        int[] highBits = new int[planeLength];
        float[] unpacked = new float[values.length];
        boolean hasLostBits = kernels.packPlanes(values, 0, planeLength, base, words, exponents, highBits);
        kernels.unpackPlanes(words, exponents, planeLength, base, unpacked, 0);
        return new Object[] {hasLostBits, words, exponents, highBits, unpacked};
    }

    @Test
    void residualsAreRoundedAndSaturate() {
        float[] row = {0.4f, -2.6f, 70_000, -70_000, -1e8f, Float.MAX_VALUE, -Float.MAX_VALUE};
        float[] centre = {0, 0, 0, 0, 0, -Float.MAX_VALUE, Float.MAX_VALUE};
        int[] sums = new int[row.length];
        scalar.addResiduals(row, 0, centre, 1, sums);
        int limit = Kernels.MAX_RESIDUAL;
        assertThat(sums).containsExactly(0, -3, limit, -limit, -limit, limit, -limit);
    }

    @Test
    void rowHashDependsOnEveryBitAndOnTheOrderOfValues() {
        float[] row = InputKind.CLUSTERS.generateValues(new SplittableRandom(1), 1, 20);
        List<Long> hashes = new ArrayList<>(List.of(Hashes.hashRow(row, 0, row.length)));
        for (int axis = 0; axis < row.length; axis++) {
            for (int bit = 0; bit < Float.SIZE; bit++) {
                float[] changed = row.clone();
                changed[axis] = Float.intBitsToFloat(Float.floatToRawIntBits(row[axis]) ^ (1 << bit));
                hashes.add(Hashes.hashRow(changed, 0, row.length));
            }
            float[] swapped = row.clone();
            swapped[axis] = row[(axis + 1) % row.length];
            swapped[(axis + 1) % row.length] = row[axis];
            hashes.add(Hashes.hashRow(swapped, 0, row.length));
        }
        assertThat(hashes).doesNotHaveDuplicates();
    }
}

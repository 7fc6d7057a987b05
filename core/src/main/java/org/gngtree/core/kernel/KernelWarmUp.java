package org.gngtree.core.kernel;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Calls each kernel on random rows often enough for the JIT compiler to optimize it. */
final class KernelWarmUp {
    private static final int DIMENSION = 64;
    private static final int ITERATION_COUNT = 20_000;

    private KernelWarmUp() {}

    static void runKernels() {
        SplittableRandom random = new SplittableRandom(0);
        float[] values = new float[(CentreSet.MAX_CENTRE_COUNT + KernelSet.GROUP_SIZE) * DIMENSION];
        for (int index = 0; index < values.length; index++) {
            values[index] = random.nextFloat();
        }
        NearestCentreFinder[] finders = new NearestCentreFinder[CentreSet.MAX_CENTRE_COUNT - 1];
        Arrays.setAll(
                finders,
                index -> new NearestCentreFinder(
                        new CentreSet(Arrays.copyOf(values, (index + 2) * DIMENSION), DIMENSION)));
        int[] rowIndexes = IntStream.range(CentreSet.MAX_CENTRE_COUNT, values.length / DIMENSION)
                .toArray();
        float[] lower = new float[DIMENSION];
        float[] upper = new float[DIMENSION];
        int[] sums = new int[DIMENSION];
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            finders[iteration % finders.length].matchRows(
                    values, rowIndexes, 0, 1 + iteration % rowIndexes.length, iteration % 3 == 0);
            Kernels.addResiduals(values, 0, lower, 1, sums);
            sums[1] ^= Kernels.projectResidual(values, 0, lower, 1, sums);
            Kernels.extendBounds(values, 0, 1 + iteration % rowIndexes.length, lower, upper);

            sums[0] ^= (int) Hashes.hashRow(values, 0, DIMENSION);
        }
    }
}

package org.gngtree.benchmarks.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Draws groups of related probes: those in a pool of unused draws that are nearest to a random one. Every probe is
 * therefore a draw from the distribution of the rows, and is used once. Not thread-safe.
 */
final class BurstSampler {
    private static final int POOL_SIZE = 16_384;

    private final ProbeSource source;
    private final SplittableRandom random;
    private final float[][] pool = new float[POOL_SIZE][];

    BurstSampler(ProbeSource source, SplittableRandom random) {
        this.source = source;
        this.random = random;
        Arrays.setAll(pool, _ -> drawProbe());
    }

    List<float[]> drawBurst(int probeCount) {
        float[] anchor = drawProbe();
        // Non-negative floats order as their bits do, so these keys order by (distance, pool index).
        long[] keys = new long[POOL_SIZE];
        Arrays.setAll(
                keys, index -> (long) Float.floatToIntBits(computeSquaredDistance(anchor, pool[index])) << 32 | index);
        Arrays.sort(keys);
        List<float[]> burst = new ArrayList<>();
        for (int rank = 0; rank < probeCount; rank++) {
            int index = (int) keys[rank];
            burst.add(pool[index]);
            pool[index] = drawProbe();
        }
        return burst;
    }

    private float[] drawProbe() {
        return source.generateProbe(ProbeSampler.drawUniqueIndex(random), 1);
    }

    private static float computeSquaredDistance(float[] first, float[] second) {
        float sum = 0;
        for (int axis = 0; axis < first.length; axis++) {
            float difference = first[axis] - second[axis];
            sum += difference * difference;
        }
        return sum;
    }
}

package org.gngtree.benchmarks.load;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Chooses repeated, ordinary and distant probes in the proportions of a profile. Not thread-safe. */
final class ProbeSampler {
    static final int REPEATED_PROBE_COUNT = 1000;
    static final double DISTANT_DEVIATION_SCALE = 2;
    private static final double[] CUMULATIVE_ZIPF_WEIGHTS = computeCumulativeZipfWeights();

    /** The identity of a probe. */
    record Probe(ProbeKind kind, long index) {
        float[] generateVector(ProbeSource source) {
            return source.generateProbe(index, kind == ProbeKind.DISTANT ? DISTANT_DEVIATION_SCALE : 1);
        }
    }

    private final LoadProfile profile;
    private final SplittableRandom random;

    ProbeSampler(LoadProfile profile, SplittableRandom random) {
        this.profile = profile;
        this.random = random;
    }

    /** Returns a random 63-bit index outside the repeated set, so that independent samplers do not share probes. */
    static long drawUniqueIndex(SplittableRandom random) {
        return random.nextLong(REPEATED_PROBE_COUNT, Long.MAX_VALUE);
    }

    Probe drawProbe() {
        double value = random.nextDouble();
        if (value < profile.repeatedShare()) {
            return new Probe(ProbeKind.REPEATED, drawZipfIndex());
        }
        boolean distant = value < profile.repeatedShare() + profile.distantShare();
        return new Probe(distant ? ProbeKind.DISTANT : ProbeKind.ORDINARY, drawUniqueIndex(random));
    }

    private int drawZipfIndex() {
        double weight = random.nextDouble(CUMULATIVE_ZIPF_WEIGHTS[REPEATED_PROBE_COUNT - 1]);
        int index = Arrays.binarySearch(CUMULATIVE_ZIPF_WEIGHTS, weight);
        return index >= 0 ? index : -index - 1;
    }

    private static double[] computeCumulativeZipfWeights() {
        double[] weights = new double[REPEATED_PROBE_COUNT];
        double sum = 0;
        for (int index = 0; index < weights.length; index++) {
            sum += 1.0 / (index + 1);
            weights[index] = sum;
        }
        return weights;
    }
}

package org.gngtree.cluster.profile;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.gngtree.api.BuildProfile;

/** The cumulative resource usage of a node at one instant. */
record UsageSample(long nanoTime, double cpuSeconds, double idleSeconds, long sentBytes, long receivedBytes) {
    /** Returns the usage between two instants, interpolated linearly in the ascending, non-empty {@code samples}. */
    static BuildProfile.Usage measureUsage(List<UsageSample> samples, long startNanoTime, long endNanoTime) {
        ToDoubleFunction<ToDoubleFunction<UsageSample>> difference =
                field -> interpolate(samples, endNanoTime, field) - interpolate(samples, startNanoTime, field);
        return new BuildProfile.Usage(
                difference.applyAsDouble(UsageSample::cpuSeconds),
                difference.applyAsDouble(UsageSample::idleSeconds),
                Math.round(difference.applyAsDouble(sample -> (double) sample.sentBytes())),
                Math.round(difference.applyAsDouble(sample -> (double) sample.receivedBytes())));
    }

    private static double interpolate(List<UsageSample> samples, long nanoTime, ToDoubleFunction<UsageSample> field) {
        UsageSample before = samples.getFirst();
        for (UsageSample after : samples) {
            if (after.nanoTime > nanoTime) {
                double weight = after.nanoTime == before.nanoTime
                        ? 0
                        : (double) (nanoTime - before.nanoTime) / (after.nanoTime - before.nanoTime);
                return field.applyAsDouble(before)
                        + weight * (field.applyAsDouble(after) - field.applyAsDouble(before));
            }
            before = after;
        }
        return field.applyAsDouble(before);
    }
}

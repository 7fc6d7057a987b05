package org.gngtree.simulation.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A seeded generator with the distributions that the simulation draws from. */
public final class SimulationRandom implements RandomGenerator {
    private final SplittableRandom generator;

    public SimulationRandom(long seed) {
        this.generator = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
        return generator.nextLong();
    }

    /** Returns true with the given probability. */
    public boolean drawChance(double probability) {
        return nextDouble() < probability;
    }

    /** Returns a value from {@code min} to {@code max} inclusive whose logarithm is uniform. */
    public long drawLogUniform(long min, long max) {
        return Math.min(max, (long) (min * StrictMath.exp(nextDouble() * StrictMath.log((max + 1.0) / min))));
    }

    /** Returns a log-uniform duration in nanoseconds. */
    public long drawNanos(Duration min, Duration max) {
        return drawLogUniform(min.toNanos(), max.toNanos());
    }

    /** Returns a duration from a fifth of {@code typicalNanos} to twice as much, and in 1% of the calls far more. */
    public long drawDelay(long typicalNanos) {
        long delayNanos = typicalNanos / 5 + nextLong(typicalNanos * 2 + 1);
        return nextInt(100) == 0 ? delayNanos * 10 : delayNanos;
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(nextInt(elements.size()));
    }

    /** Returns up to {@code count} distinct elements in random order. */
    public <T> List<T> drawElements(List<T> elements, int count) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, this);
        return List.copyOf(shuffled.subList(0, Math.min(count, shuffled.size())));
    }
}

package org.gngtree.benchmarks.load;

/** Draws probes from the distribution of the rows. Equal arguments give equal probes. Thread-safe. */
@FunctionalInterface
public interface ProbeSource {
    float[] generateProbe(long probeIndex, double deviationScale);
}

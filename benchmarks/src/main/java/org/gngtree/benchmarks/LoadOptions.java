package org.gngtree.benchmarks;

import org.gngtree.benchmarks.load.LoadProfile;
import picocli.CommandLine.Option;

/** The options that define the load. Their defaults are the standard load. */
final class LoadOptions {
    @Option(names = "--clients", description = "Clients, each with its own connections and failover state.")
    private int clientCount = 60;

    @Option(names = "--rate", description = "Queries per second of all clients together, without the bursts.")
    private double queriesPerSecond = 50;

    @Option(names = "--radius-share", description = "Fraction of radius queries.")
    private double radiusShare = 0.1;

    @Option(names = "--cube-share", description = "Fraction of boxes that bound every axis.")
    private double cubeShare = 0.08;

    @Option(
            names = "--partial-box-share",
            description = "Fraction of boxes that bound 2 to 16 axes. The remaining queries are kNN.")
    private double partialBoxShare = 0.02;

    @Option(names = "--k", description = "Neighbours of a kNN query.")
    private int k = 100;

    @Option(names = "--max-hits", description = "Upper limit of the hits of a radius or box query.")
    private int maxHitCount = 1000;

    @Option(names = "--repeated-share", description = "Fraction of probes from a set of 1,000 with Zipf frequencies.")
    private double repeatedShare = 0.3;

    @Option(names = "--distant-share", description = "Fraction of probes drawn at twice the deviation.")
    private double distantShare = 0.1;

    @Option(names = "--burst-size", description = "Related kNN queries that one client sends at once; 0 for none.")
    private int burstSize = 40;

    @Option(names = "--burst-period-seconds", description = "Time between bursts.")
    private double burstPeriodSeconds = 10;

    @Option(names = "--load-seed", description = "Seed of the arrival times and the probes.")
    private long seed = 1;

    LoadProfile createProfile() {
        return new LoadProfile(
                clientCount,
                queriesPerSecond,
                radiusShare,
                cubeShare,
                partialBoxShare,
                k,
                maxHitCount,
                repeatedShare,
                distantShare,
                burstSize,
                burstPeriodSeconds,
                seed);
    }
}

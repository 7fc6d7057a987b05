package org.gngtree.benchmarks.load;

/**
 * The parameters of a load.
 *
 * @param queriesPerSecond the mean total rate of all clients, without the bursts
 * @param radiusShare the fraction of radius queries; kNN queries make up what radius and box queries leave
 * @param maxHitCount the upper limit of the hits of a radius or box query
 * @param burstSize the number of kNN queries in a burst, or 0 for no bursts
 */
public record LoadProfile(
        int clientCount,
        double queriesPerSecond,
        double radiusShare,
        double cubeShare,
        double partialBoxShare,
        int k,
        int maxHitCount,
        double repeatedShare,
        double distantShare,
        int burstSize,
        double burstPeriodSeconds,
        long seed) {
    public LoadProfile {
        requireRange("clients", clientCount, 1, 10_000);
        requireRange("rate", queriesPerSecond, 0, 100_000);
        requireRange("radius share", radiusShare, 0, 1);
        requireRange("cube share", cubeShare, 0, 1);
        requireRange("partial box share", partialBoxShare, 0, 1);
        requireRange("radius share + cube share + partial box share", radiusShare + cubeShare + partialBoxShare, 0, 1);
        requireRange("k", k, 1, 10_000);
        requireRange("max hits", maxHitCount, 1, 9_999);
        requireRange("repeated share", repeatedShare, 0, 1);
        requireRange("distant share", distantShare, 0, 1);
        requireRange("repeated share + distant share", repeatedShare + distantShare, 0, 1);
        requireRange("burst size", burstSize, 0, 1_000);
        requireRange("burst period", burstPeriodSeconds, 0.01, 86_400);
    }

    public LoadProfile withRate(double newQueriesPerSecond) {
        return new LoadProfile(
                clientCount,
                newQueriesPerSecond,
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

    public LoadProfile withK(int newK) {
        return new LoadProfile(
                clientCount,
                queriesPerSecond,
                radiusShare,
                cubeShare,
                partialBoxShare,
                newK,
                maxHitCount,
                repeatedShare,
                distantShare,
                burstSize,
                burstPeriodSeconds,
                seed);
    }

    double getShare(QueryType type) {
        return switch (type) {
            case KNN -> 1 - radiusShare - cubeShare - partialBoxShare;
            case RADIUS -> radiusShare;
            case CUBE -> cubeShare;
            case PARTIAL_BOX -> partialBoxShare;
        };
    }

    private static void requireRange(String name, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException(
                    "%s is %s, but must be between %s and %s".formatted(name, value, min, max));
        }
    }
}

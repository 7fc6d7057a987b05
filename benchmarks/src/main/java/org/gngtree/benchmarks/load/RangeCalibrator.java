package org.gngtree.benchmarks.load;

import java.util.Objects;
import org.gngtree.api.Answer;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryRequest;

/**
 * Sizes radius and box queries by querying the cluster. A hit count grows with a high power of the size, so one size
 * for all probes would give either no hits or millions.
 */
final class RangeCalibrator {
    private static final int MAX_BOX_ATTEMPT_COUNT = 8;
    /** A box is accepted if it has at least the target hit count divided by this value. */
    private static final int BOX_TOLERANCE = 4;
    /** A trial box counts hits up to this multiple of the limit, which shows how far it is too large. */
    private static final int TRIAL_LIMIT_FACTOR = 16;
    /** The first trial's half-width, in root mean square coordinate differences of the farthest target neighbour. */
    private static final double INITIAL_HALF_WIDTH_FACTOR = 2.4;
    /** The assumed exponent of the hit count as a function of the half-width. */
    private static final double GROWTH_EXPONENT = 16;

    private final ClusterApi api;
    private final String dataset;
    private final int maxHitCount;

    RangeCalibrator(ClusterApi api, String dataset, int maxHitCount) {
        this.api = api;
        this.dataset = dataset;
        this.maxHitCount = maxHitCount;
    }

    /** Returns a query with {@code targetHitCount} hits, or fewer if distances tie. Costs one kNN query. */
    QueryRequest calibrateRadius(float[] probe, int targetHitCount) {
        return QueryRequest.createRadius(probe, findRadius(probe, targetHitCount));
    }

    /** Returns a cube around the probe with about {@code targetHitCount} hits, and at most {@code maxHitCount}. */
    QueryRequest calibrateBox(float[] probe, int targetHitCount) {
        // The cube inscribed in the calibrated ball is within the limit without a trial.
        double validHalfWidth = findRadius(probe, targetHitCount) / Math.sqrt(probe.length);
        double excessiveHalfWidth = Double.POSITIVE_INFINITY;
        double halfWidth = INITIAL_HALF_WIDTH_FACTOR * validHalfWidth;
        for (int attempt = 0; attempt < MAX_BOX_ATTEMPT_COUNT; attempt++) {
            QueryRequest trial = createCube(probe, halfWidth).withPage(null, TRIAL_LIMIT_FACTOR * maxHitCount);
            int hitCount = api.runQuery(dataset, trial).ids().length;
            if (hitCount > maxHitCount) {
                excessiveHalfWidth = halfWidth;
            } else {
                validHalfWidth = halfWidth;
                if (hitCount * BOX_TOLERANCE >= targetHitCount) {
                    break;
                }
            }
            // Aiming below the target keeps the next trial within the limit when the target is close to it.
            halfWidth *= Math.pow(0.75 * targetHitCount / Math.max(hitCount, 0.5), 1 / GROWTH_EXPONENT);
            if (halfWidth <= validHalfWidth || halfWidth >= excessiveHalfWidth) {
                halfWidth = (validHalfWidth + excessiveHalfWidth) / 2;
            }
        }
        return createCube(probe, validHalfWidth);
    }

    /** Returns a radius just below the distance of the first row that must not be a hit. */
    private double findRadius(float[] probe, int targetHitCount) {
        Answer answer = api.runQuery(dataset, QueryRequest.createKnn(probe, targetHitCount + 1));
        double[] distances = Objects.requireNonNull(answer.squaredDistances());
        return distances.length == 0 ? 0 : Math.sqrt(distances[distances.length - 1]) * (1 - 1e-12);
    }

    private static QueryRequest createCube(float[] centre, double halfWidth) {
        float[] lower = new float[centre.length];
        float[] upper = new float[centre.length];
        for (int axis = 0; axis < centre.length; axis++) {
            lower[axis] = (float) (centre[axis] - halfWidth);
            upper[axis] = (float) (centre[axis] + halfWidth);
        }
        return QueryRequest.createBox(lower, upper);
    }
}

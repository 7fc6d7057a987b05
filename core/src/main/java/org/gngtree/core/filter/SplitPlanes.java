package org.gngtree.core.filter;

import java.util.Arrays;

/**
 * The hyperplanes between the centres of one tree node. A row lies on its own centre's side of each, up to the rounding of
 * the assignment, so every non-negative combination of a child's and its ancestors' planes is a {@link Halfspace} that
 * contains the child's rows. Immutable.
 *
 * <p>The weights come from Hildreth's coordinate ascent over the parent's half-space and a child's planes with the few nearest
 * centres, on the distances between the centres. They only make the bound tight, which holds for any weights. See journal/prints-at-scale.md.
 */
public final class SplitPlanes {
    /** Sixteen planes in three sweeps would exclude only 5% more rows. */
    private static final int PLANE_COUNT = 4;
    /** Further planes seldom multiply the squared distance by more than this. */
    private static final double MAX_EXPECTED_GROWTH = 4;
    /** Rounds a difference of two estimates, and a short sum of products, toward the safe side. */
    private static final double MARGIN = 4 * RegionKernels.RELATIVE_ERROR;
    /** Exceeds what underflow can remove from the squared length of a normal. Distinct float32 vectors are much farther apart. */
    private static final double MIN_SQUARED_LENGTH = 0x1p-500;
    /** With longer terms, the squared length of a normal could overflow. */
    private static final double MAX_TERM_LENGTH_SUM = 0x1p300;

    private final float[] centres;
    private final int dimension;
    private final int childCount;

    /** The squared distances between the centres, as the rows of a lower triangular matrix. */
    private final double[] separations;

    /** How much farther, in squared distance, a row of each child can be from its centre than from another. */
    private final double[] assignmentErrors;

    /**
     * @param centres row-major
     * @param radii for each centre, at least the distance to every row assigned to it
     */
    public SplitPlanes(float[] centres, double[] radii) {
        this.centres = centres;
        childCount = radii.length;
        dimension = centres.length / childCount;
        separations = new double[getRowOffset(childCount)];
        assignmentErrors = new double[childCount];
        // Two float32 sums of squares err by (dimension + 2) * 2^-24 each, and comparing them drops five more bits.
        double relativeError = (dimension + 64) * 0x1p-21;
        for (int child = 0; child < childCount; child++) {
            assignmentErrors[child] = relativeError * radii[child] * radii[child];
            float[] centre = Arrays.copyOfRange(centres, child * dimension, (child + 1) * dimension);
            for (int other = 0; other < child; other++) {
                separations[getRowOffset(child) + other] =
                        RegionKernels.SELECTED.estimateSquaredDistance(centre, centres, other * dimension);
            }
        }
    }

    /** Returns whether further planes may raise the squared distance {@code lowerBound} to {@code limit}. */
    public static boolean isWorthRefining(double lowerBound, double limit) {
        return lowerBound * MAX_EXPECTED_GROWTH >= limit;
    }

    /** Returns the heap size of the arrays. */
    public long getMemoryBytes() {
        return childCount * estimateChildBytes(dimension, childCount);
    }

    /** Returns one child's part of {@link #getMemoryBytes}. */
    public static long estimateChildBytes(int dimension, int childCount) {
        return (long) dimension * Float.BYTES + (childCount + 3L) * Double.BYTES / 2;
    }

    private static int getRowOffset(int child) {
        return child * (child + 1) / 2;
    }

    private double getSeparation(int child, int sibling) {
        return separations[getRowOffset(Math.max(child, sibling)) + Math.min(child, sibling)];
    }

    /** The bounds of the children for one query. Not thread-safe. */
    public final class ChildBounds {
        private final Halfspace parent;
        /** The inverse of the squared length of the parent's normal, or 0 if the parent contains the origin. */
        private final double inverseParentLength;
        /** The weight that makes the parent's normal end on its boundary. */
        private final double initialParentWeight;
        /** The squared distance of each centre from the origin. */
        private final double[] distances = new double[childCount];
        /** The dot product of the parent's normal with each centre's difference from the origin. */
        private final double[] products = new double[childCount];
        /** The centres that are nearest to the end of the weighted parent's normal, nearest first. Missing ones are centre 0. */
        private final int[] siblings = new int[PLANE_COUNT];

        private final double[] siblingSeparations = new double[PLANE_COUNT * PLANE_COUNT];
        private final double maxSiblingDistance;

        // The results of computeLowerBound.
        private final double[] weights = new double[PLANE_COUNT];
        /** For each sibling, the weighted sum of its separations from the nearer ones. */
        private final double[] siblingSums = new double[PLANE_COUNT];

        private double parentWeight;
        private double offset;

        /** @param parent contains all rows of the node, and has the origin {@code vector} */
        public ChildBounds(float[] vector, Halfspace parent) {
            this.parent = parent;
            inverseParentLength = parent.offset() > 0 ? 1 / parent.squaredLength() : 0;
            initialParentWeight = parent.offset() * inverseParentLength;
            double[] origin = new double[dimension];
            for (int axis = 0; axis < dimension; axis++) {
                origin[axis] = vector[axis];
            }
            RegionKernels.SELECTED.estimateDifferences(origin, parent.normal(), centres, distances, products);
            selectSiblings();
            double maxDistance = 0;
            for (int first = 0; first < PLANE_COUNT; first++) {
                maxDistance = Math.max(maxDistance, distances[siblings[first]]);
                for (int second = 0; second < first; second++) {
                    siblingSeparations[first * PLANE_COUNT + second] = getSeparation(siblings[first], siblings[second]);
                }
            }
            maxSiblingDistance = maxDistance;
        }

        private void selectSiblings() {
            double[] keys = new double[PLANE_COUNT];
            for (int child = 0; child < childCount; child++) {
                double key = distances[child] - 2 * initialParentWeight * products[child];
                int rank = Math.min(child, PLANE_COUNT - 1);
                if (rank == child || key < keys[rank]) {
                    for (; rank > 0 && key < keys[rank - 1]; rank--) {
                        keys[rank] = keys[rank - 1];
                        siblings[rank] = siblings[rank - 1];
                    }
                    keys[rank] = key;
                    siblings[rank] = child;
                }
            }
        }

        /** Like {@link #computeLowerBound(int)}, but uses only the nearest centre's plane if that exceeds {@code limit}. */
        public double computeLowerBound(int child, double limit) {
            double planeOffset = computeOffset(child, siblings[0]);
            double separation = getSeparation(child, siblings[0]);
            double squaredOffset = planeOffset * Math.abs(planeOffset) * (1 - MARGIN);
            return squaredOffset > limit * separation && separation > 0
                    ? squaredOffset / separation
                    : computeLowerBound(child);
        }

        /** Returns a half-space that contains the rows of {@code child}. */
        public Halfspace computeHalfspace(int child) {
            if (computeLowerBound(child) == 0) {
                return parent;
            }
            double[] normal = new double[dimension];
            for (int axis = 0; axis < dimension; axis++) {
                normal[axis] = parentWeight * parent.normal()[axis];
            }
            double termLengthSum = parentWeight * parent.termLengthSum();
            for (int rank = 0; rank < PLANE_COUNT; rank++) {
                if (weights[rank] > 0) {
                    addPlane(child, siblings[rank], weights[rank], normal);
                    termLengthSum += weights[rank] * Math.sqrt(getSeparation(child, siblings[rank]));
                }
            }
            return termLengthSum <= MAX_TERM_LENGTH_SUM
                    ? new Halfspace(normal, sumSquares(normal) + MIN_SQUARED_LENGTH, offset, termLengthSum)
                    : parent;
        }

        /**
         * Returns at most the squared distance of every row of {@code child}, in a time that is independent of the dimension. The squared
         * length of the combined normal is expanded into the estimates, so its margin is relative to the square of all terms' lengths.
         * A sum that overflows gives the bound 0.
         */
        public double computeLowerBound(int child) {
            parentWeight = initialParentWeight;
            Arrays.fill(siblingSums, 0);
            double weightSum = 0;
            double separationSum = 0;
            double productSum = 0;
            double offsetSum = 0;
            double crossSum = 0;
            for (int rank = 0; rank < PLANE_COUNT; rank++) {
                int sibling = siblings[rank];
                double separation = getSeparation(child, sibling);
                double product = products[child] - products[sibling];
                double planeOffset = computeOffset(child, sibling);
                double violation = planeOffset
                        - parentWeight * product
                        - (weightSum * separation + separationSum - siblingSums[rank]) / 2;
                double weight = clampAtZero(violation) * (separation > 0 ? 1 / separation : 0);
                weights[rank] = weight;
                weightSum += weight;
                separationSum += weight * separation;
                productSum += weight * product;
                offsetSum += weight * planeOffset;
                crossSum += weight * siblingSums[rank];
                for (int later = rank + 1; later < PLANE_COUNT; later++) {
                    siblingSums[later] += weight * siblingSeparations[later * PLANE_COUNT + rank];
                }
                parentWeight = clampAtZero(initialParentWeight - productSum * inverseParentLength);
            }
            double parentLength = parentWeight * parent.termLengthSum();
            double squaredTermLengths =
                    parentLength * parentLength + 4 * weightSum * (weightSum * (distances[child] + maxSiblingDistance));
            double squaredLength = parentWeight * (parentWeight * parent.squaredLength() + 2 * productSum)
                    + weightSum * separationSum
                    - crossSum
                    + 2 * MARGIN * squaredTermLengths
                    + MIN_SQUARED_LENGTH;
            offset = parentWeight * parent.offset() * (1 - MARGIN) + offsetSum;
            double bound = offset * (offset / squaredLength) * (1 - MARGIN);
            return offset > 0 && bound < Double.POSITIVE_INFINITY ? bound : 0;
        }

        /** Has no branch, which would be unpredictable. */
        private static double clampAtZero(double value) {
            return (value + Math.abs(value)) / 2;
        }

        private static double sumSquares(double[] values) {
            double sum = 0;
            for (double value : values) {
                sum += value * value;
            }
            return sum;
        }

        private void addPlane(int child, int sibling, double weight, double[] normal) {
            for (int axis = 0; axis < dimension; axis++) {
                normal[axis] +=
                        weight * ((double) centres[child * dimension + axis] - centres[sibling * dimension + axis]);
            }
        }

        /** Returns the offset of the half-space whose normal is the centre of {@code child} minus that of {@code sibling}. */
        private double computeOffset(int child, int sibling) {
            return (distances[child] * (1 - MARGIN) - distances[sibling] * (1 + MARGIN) - assignmentErrors[child]) / 2;
        }
    }
}

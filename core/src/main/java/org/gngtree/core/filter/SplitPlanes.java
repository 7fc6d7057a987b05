package org.gngtree.core.filter;

import java.util.Arrays;

/**
 * The hyperplanes between the centres of one tree node. A row lies on its own centre's side of each, up to the rounding of
 * the assignment, so every non-negative combination of a child's and its ancestors' planes is a {@link Halfspace} that
 * contains the child's rows. Immutable.
 *
 * <p>The weights come from a few steps of Haugazeau's projection onto the child's cell, on the distances between the
 * centres. They only make the bound tight: the normal and the offset are summed explicitly, and hold for any weights.
 */
public final class SplitPlanes {
    /** journal/search-speed.md compares one step with four. */
    private static final int MAX_STEP_COUNT = 4;

    /** Further steps seldom multiply the squared distance by more than this, so a smaller bound is left as it is. */
    private static final double MAX_EXPECTED_GROWTH = 4;

    /** Rounds a difference of two estimates, and a short sum of products, toward the safe side. */
    private static final double MARGIN = 4 * RegionKernels.RELATIVE_ERROR;

    /** Normals at a smaller squared sine are treated as parallel. */
    private static final double MIN_SQUARED_SINE = 0x1p-20;

    /** With smaller weights, the squares of a normal's elements could underflow. */
    private static final double MIN_WEIGHT = 0x1p-100;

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
            System.arraycopy(measureCentres(centre), 0, separations, getRowOffset(child), child + 1);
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

    private void copySeparations(int child, double[] destination) {
        System.arraycopy(separations, getRowOffset(child), destination, 0, child + 1);
        for (int other = child + 1, index = getRowOffset(other) + child; other < childCount; index += ++other) {
            destination[other] = separations[index];
        }
    }

    private double[] measureCentres(float[] vector) {
        double[] distances = new double[childCount];
        for (int child = 0; child < childCount; child++) {
            distances[child] = RegionKernels.SELECTED.estimateSquaredDistance(vector, centres, child * dimension);
        }
        return distances;
    }

    /** The bounds of the children for one query. Not thread-safe. */
    public final class ChildBounds {
        private final Halfspace parent;
        private final double[] distances;
        private final int nearestChild;

        /** For each centre, minus twice its dot product with the parent's normal, plus a constant. */
        private final double[] parentShifts = new double[childCount];

        private final double[] shifts = new double[childCount];
        private final double[] childSeparations = new double[childCount];
        private final double[] siblingSeparations = new double[childCount];

        /** @param parent contains all rows of the node, and has the origin {@code vector} */
        public ChildBounds(float[] vector, Halfspace parent) {
            this.parent = parent;
            distances = measureCentres(vector);
            int nearest = 0;
            for (int child = 1; child < childCount; child++) {
                nearest = distances[child] < distances[nearest] ? child : nearest;
            }
            nearestChild = nearest;
            if (parent.offset() > 0) {
                computeParentShifts(vector);
            }
        }

        private void computeParentShifts(float[] vector) {
            float[] point = new float[dimension];
            for (int axis = 0; axis < dimension; axis++) {
                point[axis] = (float) (vector[axis] + parent.normal()[axis]);
            }
            double[] pointDistances = measureCentres(point);
            for (int child = 0; child < childCount; child++) {
                parentShifts[child] = pointDistances[child] - distances[child];
            }
        }

        /** Returns a lower bound for the rows of {@code child} in constant time, from its plane with the nearest centre. */
        public double computeLowerBound(int child) {
            double offset = computeOffset(child, nearestChild);
            double separation = getSeparation(child, nearestChild);
            return offset > 0 && separation > 0 ? offset * offset / separation * (1 - MARGIN) : 0;
        }

        /** Returns a half-space that contains the rows of {@code child}. It stops improving at the squared distance {@code limit}. */
        public Halfspace computeHalfspace(int child, double limit) {
            System.arraycopy(parentShifts, 0, shifts, 0, childCount);
            copySeparations(child, childSeparations);
            double[] normal = parent.normal().clone();
            double squaredLength = parent.squaredLength();
            double offset = parent.offset();
            double termLengthSum = parent.termLengthSum();
            for (int step = 0; step < MAX_STEP_COUNT && squaredLength <= limit; step++) {
                int sibling = findMostViolatedPlane(child);
                if (sibling < 0) {
                    break;
                }
                double separation = getSeparation(child, sibling);
                double planeOffset = computeOffset(child, sibling);
                double product = (shifts[sibling] - shifts[child]) / 2;
                double determinant = squaredLength * separation - product * product;
                double keptWeight = (offset * separation - planeOffset * product) / determinant;
                double planeWeight = (planeOffset * squaredLength - offset * product) / determinant;
                if (!(determinant > MIN_SQUARED_SINE * squaredLength * separation && keptWeight >= 0)) {
                    keptWeight = 0;
                    planeWeight = planeOffset / separation;
                }
                double newOffset = keptWeight * offset * (1 - MARGIN)
                        + planeWeight * (planeOffset - Math.abs(planeOffset) * MARGIN);
                double newTermLengthSum = keptWeight * termLengthSum + planeWeight * Math.sqrt(separation);
                if (!(planeWeight >= MIN_WEIGHT && newTermLengthSum <= MAX_TERM_LENGTH_SUM && newOffset > offset)) {
                    break;
                }
                addPlane(child, sibling, keptWeight, planeWeight, normal);
                termLengthSum = newTermLengthSum;
                offset = newOffset;
                // The normal ends on the boundary of the half-space, so these are equal up to rounding.
                squaredLength = offset;
                if (!isWorthRefining(squaredLength, limit)) {
                    break;
                }
            }
            return new Halfspace(normal, sumSquares(normal), offset, termLengthSum);
        }

        private static double sumSquares(double[] values) {
            double sum = 0;
            for (double value : values) {
                sum += value * value;
            }
            return sum;
        }

        /** Returns the sibling whose plane is farthest beyond the end of the normal, or -1 if that point is in the cell. */
        private int findMostViolatedPlane(int child) {
            double childDistance = distances[child] + shifts[child] - 2 * assignmentErrors[child];
            double maxViolation = 0;
            int farthest = -1;
            for (int sibling = 0; sibling < childCount; sibling++) {
                double excess = childDistance - distances[sibling] - shifts[sibling];
                double separation = childSeparations[sibling];
                if (excess * Math.abs(excess) > maxViolation * separation && separation > 0) {
                    maxViolation = excess * excess / separation;
                    farthest = sibling;
                }
            }
            return farthest;
        }

        private void addPlane(int child, int sibling, double keptWeight, double planeWeight, double[] normal) {
            for (int axis = 0; axis < dimension; axis++) {
                normal[axis] = keptWeight * normal[axis]
                        + planeWeight
                                * ((double) centres[child * dimension + axis] - centres[sibling * dimension + axis]);
            }
            copySeparations(sibling, siblingSeparations);
            for (int other = 0; other < childCount; other++) {
                shifts[other] = keptWeight * shifts[other]
                        + planeWeight * (childSeparations[other] - siblingSeparations[other]);
            }
        }

        /** Returns the offset of the half-space whose normal is the centre of {@code child} minus that of {@code sibling}. */
        private double computeOffset(int child, int sibling) {
            return (distances[child] * (1 - MARGIN) - distances[sibling] * (1 + MARGIN) - assignmentErrors[child]) / 2;
        }
    }
}

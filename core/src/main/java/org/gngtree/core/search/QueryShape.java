package org.gngtree.core.search;

import org.gngtree.core.codes.CodeProbe;
import org.gngtree.core.filter.BoxBounds;
import org.gngtree.core.filter.Halfspace;
import org.gngtree.core.filter.ReferenceDistance;
import org.gngtree.core.filter.Region;
import org.gngtree.core.shard.ExactRows;
import org.gngtree.core.tree.Hyperbox;

/**
 * The geometry of a query. A box is treated as a distance function that is 0 inside and +infinity outside, so that one
 * traversal serves all query types.
 */
sealed interface QueryShape extends ExactRows.AxisTerm {
    static QueryShape of(Query query) {
        return switch (query) {
            case Query.Knn knn -> new Ball(knn.vector());
            case Query.Radius radius -> new Ball(radius.vector());
            case Query.Box box -> Box.create(new Hyperbox(box.lower(), box.upper()));
        };
    }

    RegionDistance measureRegion(Region region);

    /** Returns the origin of the half-spaces that {@link #measureHalfspace} takes. */
    float[] getCentre();

    /** Returns at least the squared distance from the centre to every row whose distance is at most {@code limit}. */
    double getSquaredExtent(double limit);

    /** Returns at most the distance of every row in {@code halfspace}. */
    double measureHalfspace(Halfspace halfspace);

    /** Returns at most the distance of every row in {@code nodeBox}, without a rounding margin near {@code limit}. */
    double measureBox(Hyperbox nodeBox, double limit);

    CodeProbe createProbe();

    /**
     * The squared distances from a query to a region.
     *
     * @param lowerBound at most the distance of every row in the region
     * @param centreDistance predicts how near the region's rows are
     */
    record RegionDistance(double lowerBound, double centreDistance) {}

    /** The shape of kNN and radius queries. */
    record Ball(float[] vector) implements QueryShape {
        @Override
        public float[] getCentre() {
            return vector;
        }

        @Override
        public double getSquaredExtent(double limit) {
            return limit;
        }

        @Override
        public double measureHalfspace(Halfspace halfspace) {
            return halfspace.computeLowerBound();
        }

        @Override
        public RegionDistance measureRegion(Region region) {
            double centreDistance = region.estimateCentreDistance(vector);
            return new RegionDistance(region.computeLowerBound(vector, centreDistance), centreDistance);
        }

        @Override
        public double measureBox(Hyperbox nodeBox, double limit) {
            return BoxBounds.computeLowerBound(nodeBox, vector, limit);
        }

        /** The sum of these terms in axis order is the {@link ReferenceDistance}, bit for bit. */
        @Override
        public double computeTerm(int axis, float value) {
            double difference = (double) vector[axis] - value;
            return difference * difference;
        }

        @Override
        public CodeProbe createProbe() {
            return CodeProbe.createForVector(vector);
        }
    }

    /** The shape of box queries. */
    record Box(Hyperbox box, float[] centre, double[] halfWidths, double halfDiagonal) implements QueryShape {
        /** Covers the float64 rounding of the half-widths and of their sum. */
        private static final double ROUND_UP = 1 + 0x1p-36;

        static Box create(Hyperbox box) {
            float[] centre = new float[box.lower().length];
            double[] halfWidths = new double[centre.length];
            double sum = 0;
            for (int axis = 0; axis < centre.length; axis++) {
                double lower = box.lower()[axis];
                double upper = box.upper()[axis];
                centre[axis] = (float) ((lower + upper) / 2);
                halfWidths[axis] = Math.max(upper - centre[axis], centre[axis] - lower) * ROUND_UP;
                sum += halfWidths[axis] * halfWidths[axis];
            }
            return new Box(box, centre, halfWidths, Math.sqrt(sum));
        }

        @Override
        public float[] getCentre() {
            return centre;
        }

        @Override
        public double getSquaredExtent(double limit) {
            return halfDiagonal * halfDiagonal;
        }

        @Override
        public double measureHalfspace(Halfspace halfspace) {
            return halfspace.intersectsBox(halfWidths, halfDiagonal) ? 0 : Double.POSITIVE_INFINITY;
        }

        @Override
        public RegionDistance measureRegion(Region region) {
            return new RegionDistance(region.intersectsBox(box) ? 0 : Double.POSITIVE_INFINITY, 0);
        }

        @Override
        public double measureBox(Hyperbox nodeBox, double limit) {
            return BoxBounds.intersectsBox(box, nodeBox) ? 0 : Double.POSITIVE_INFINITY;
        }

        @Override
        public double computeTerm(int axis, float value) {
            return (value < box.lower()[axis] || value > box.upper()[axis]) ? Double.POSITIVE_INFINITY : 0;
        }

        @Override
        public CodeProbe createProbe() {
            return CodeProbe.createForBox(box.lower(), box.upper());
        }
    }
}

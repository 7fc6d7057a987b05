package org.gngtree.core.search;

import org.gngtree.core.filter.BallFilter;
import org.gngtree.core.filter.BoxFilter;
import org.gngtree.core.filter.LeafFilter;
import org.gngtree.core.filter.ReferenceDistance;
import org.gngtree.core.filter.Region;
import org.gngtree.core.tree.Hyperbox;

/**
 * The geometry of a query. A box is treated as a distance function that is 0 inside and +infinity outside, so that one
 * traversal serves all query types.
 */
sealed interface QueryShape {
    static QueryShape of(Query query) {
        return switch (query) {
            case Query.Knn knn -> new Ball(knn.vector());
            case Query.Radius radius -> new Ball(radius.vector());
            case Query.Box box -> new Box(new Hyperbox(box.lower(), box.upper()));
        };
    }

    /** Returns the reference distance of the row at {@code values[offset]}. */
    double measureRow(float[] values, int offset);

    RegionDistance measureRegion(Region region);

    /** See {@link Region#tightenLowerBound}. */
    double tightenLowerBound(Region region, double lowerBound, double limit);

    LeafFilter createFilter();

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
        public double measureRow(float[] values, int offset) {
            return ReferenceDistance.computeSquaredDistance(vector, values, offset);
        }

        @Override
        public RegionDistance measureRegion(Region region) {
            double centreDistance = region.estimateCentreDistance(vector);
            return new RegionDistance(region.computeLowerBound(vector, centreDistance), centreDistance);
        }

        @Override
        public double tightenLowerBound(Region region, double lowerBound, double limit) {
            return region.tightenLowerBound(vector, lowerBound, limit);
        }

        @Override
        public LeafFilter createFilter() {
            return new BallFilter(vector);
        }
    }

    /** The shape of box queries. */
    record Box(Hyperbox box) implements QueryShape {
        @Override
        public double measureRow(float[] values, int offset) {
            for (int axis = 0; axis < box.lower().length; axis++) {
                float value = values[offset + axis];
                if (value < box.lower()[axis] || value > box.upper()[axis]) {
                    return Double.POSITIVE_INFINITY;
                }
            }
            return 0;
        }

        @Override
        public RegionDistance measureRegion(Region region) {
            return new RegionDistance(region.intersectsBox(box) ? 0 : Double.POSITIVE_INFINITY, 0);
        }

        @Override
        public double tightenLowerBound(Region region, double lowerBound, double limit) {
            return lowerBound;
        }

        @Override
        public LeafFilter createFilter() {
            return new BoxFilter(box);
        }
    }
}

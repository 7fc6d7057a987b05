package org.gngtree.core.search;

/** Selects a query's answer from the rows offered to it, in any order, in memory proportional to the answer. */
final class HitCollector {
    private final Query query;
    private final int maxHitCount;
    private final long afterId;
    private final double maxDistance;
    private final HitHeap heap;

    HitCollector(Query query) {
        this(query, Double.POSITIVE_INFINITY);
    }

    /** For a kNN query, rows with a squared distance above {@code bound} are rejected. Other queries ignore it. */
    HitCollector(Query query, double bound) {
        this.query = query;
        this.maxHitCount = query.getMaxHitCount();
        this.heap = new HitHeap(query instanceof Query.Knn);
        this.afterId = query.getAfterId();
        this.maxDistance = switch (query) {
            case Query.Knn _ -> bound;
            case Query.Radius radius -> radius.squaredRadius();
            case Query.Box _ -> 0;
        };
    }

    /** Adds the row if it belongs to the answer over the rows offered so far. */
    void offerHit(long id, double distance) {
        if (!canAccept(id, id, distance)) {
            return;
        }
        if (heap.getSize() < maxHitCount) {
            heap.addHit(id, distance);
        } else {
            heap.replaceMax(id, distance);
        }
    }

    /** Returns whether a row with an id in the inclusive range and at least {@code minDistance} could be added. */
    boolean canAccept(long minId, long maxId, double minDistance) {
        return minDistance <= maxDistance
                && maxId > afterId
                && (heap.getSize() < maxHitCount || heap.precedesMax(minId, minDistance));
    }

    /** Returns the squared distance above which every row is rejected. It never increases. */
    double getDistanceLimit() {
        return (query instanceof Query.Knn && heap.getSize() == maxHitCount) ? heap.getMaxDistance() : maxDistance;
    }

    int getHitCount() {
        return heap.getSize();
    }

    Hits toHits() {
        return query instanceof Query.Box ? new Hits(heap.sortIds(), null) : heap.sortByDistance();
    }
}

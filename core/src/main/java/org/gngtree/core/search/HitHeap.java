package org.gngtree.core.search;

import java.util.Arrays;

/** A growable binary max-heap of hits in primitive arrays, ordered by (squared distance, id) or by id alone. */
final class HitHeap {
    private static final int INITIAL_CAPACITY = 16;

    private final boolean orderedByDistance;
    private long[] ids = new long[INITIAL_CAPACITY];
    private double[] distances = new double[INITIAL_CAPACITY];
    private int size;

    HitHeap(boolean orderedByDistance) {
        this.orderedByDistance = orderedByDistance;
    }

    int getSize() {
        return size;
    }

    double getMaxDistance() {
        return distances[0];
    }

    /** Returns whether the hit sorts before the maximum of this heap, which must not be empty. */
    boolean precedesMax(long id, double distance) {
        return precedesHit(id, distance, ids[0], distances[0]);
    }

    void addHit(long id, double distance) {
        if (size == ids.length) {
            ids = Arrays.copyOf(ids, 2 * size);
            distances = Arrays.copyOf(distances, 2 * size);
        }
        int index = size++;
        while (index > 0 && precedesHit(ids[(index - 1) / 2], distances[(index - 1) / 2], id, distance)) {
            int parent = (index - 1) / 2;
            setHit(index, ids[parent], distances[parent]);
            index = parent;
        }
        setHit(index, id, distance);
    }

    void replaceMax(long id, double distance) {
        int index = 0;
        for (int child = 1; child < size; child = 2 * index + 1) {
            if (child + 1 < size && precedesHit(ids[child], distances[child], ids[child + 1], distances[child + 1])) {
                child++;
            }
            if (!precedesHit(id, distance, ids[child], distances[child])) {
                break;
            }
            setHit(index, ids[child], distances[child]);
            index = child;
        }
        setHit(index, id, distance);
    }

    long[] sortIds() {
        long[] sortedIds = Arrays.copyOf(ids, size);
        Arrays.sort(sortedIds);
        return sortedIds;
    }

    /** Returns the hits in ascending (squared distance, id) order, by heapsort of a copy. */
    Hits sortByDistance() {
        HitHeap heap = new HitHeap(true);
        for (int index = 0; index < size; index++) {
            heap.addHit(ids[index], distances[index]);
        }
        long[] sortedIds = new long[size];
        double[] sortedDistances = new double[size];
        while (heap.size > 0) {
            int last = --heap.size;
            sortedIds[last] = heap.ids[0];
            sortedDistances[last] = heap.distances[0];
            heap.replaceMax(heap.ids[last], heap.distances[last]);
        }
        return new Hits(sortedIds, sortedDistances);
    }

    private boolean precedesHit(long id, double distance, long otherId, double otherDistance) {
        return (orderedByDistance && distance != otherDistance) ? distance < otherDistance : id < otherId;
    }

    private void setHit(int index, long id, double distance) {
        ids[index] = id;
        distances[index] = distance;
    }
}

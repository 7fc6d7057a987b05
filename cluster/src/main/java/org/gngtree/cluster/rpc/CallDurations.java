package org.gngtree.cluster.rpc;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The durations of finished calls. They stay sorted, because a {@link HedgePolicy} needs their median at every check. Not thread-safe. */
public final class CallDurations {
    private final List<Long> ascendingNanos = new ArrayList<>();

    public void addNanos(long nanos) {
        int index = Collections.binarySearch(ascendingNanos, nanos);
        ascendingNanos.add(index < 0 ? -index - 1 : index, nanos);
    }

    int getCount() {
        return ascendingNanos.size();
    }

    /** There must be at least one duration. */
    long getMedianNanos() {
        return ascendingNanos.get(ascendingNanos.size() / 2);
    }
}

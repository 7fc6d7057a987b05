package org.gngtree.cluster.lease;

import org.gngtree.cluster.catalog.HistoryPosition;

/**
 * States that a catalog which includes {@code position} was current {@code ageNanos} before the sender replied. Only ages
 * travel between nodes, so their clocks need not agree.
 *
 * @param ageNanos {@link ReadLease#LOCAL_DURATION} or more if the sender has no lease, and only states its position
 */
public record LeaseGrant(HistoryPosition position, long ageNanos) {}

package org.gngtree.cluster.speed;

import java.util.Set;

/**
 * What a node tells the leader about its own speed, and about that of its peers since its previous report.
 *
 * @param isStarting whether {@code sender} is still loading its indexes or warming up
 * @param overdueNodes the nodes on which a call took far longer than its siblings
 * @param stragglers the nodes that lost a race against a hedged call
 */
public record SpeedReport(String sender, boolean isStarting, Set<String> overdueNodes, Set<String> stragglers) {}

package org.gngtree.cluster.speed;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells the leader about its own speed, and about that of its peers since its previous report.
 *
 * @param isStarting whether {@code sender} is still loading its indexes or warming up
 * @param overdueNodes the nodes on which a call took far longer than its siblings
 * @param stragglers the nodes that lost a race against a hedged call
 * @param lateSearchNodes the nodes on which a search was late or refused
 * @param isRefusingQueries null instead of false, and below feature level 2
 */
public record SpeedReport(
        String sender,
        boolean isStarting,
        Set<String> overdueNodes,
        Set<String> stragglers,
        Set<String> lateSearchNodes,
        @Nullable Boolean isRefusingQueries) {
    /** Returns this report without the peers that match {@code filter}. */
    SpeedReport removeNodes(Predicate<String> filter) {
        return new SpeedReport(
                sender,
                isStarting,
                removeNames(overdueNodes, filter),
                removeNames(stragglers, filter),
                lateSearchNodes,
                isRefusingQueries);
    }

    private static Set<String> removeNames(Set<String> names, Predicate<String> filter) {
        return names.stream().filter(filter.negate()).collect(Collectors.toCollection(LinkedHashSet::new));
    }
}

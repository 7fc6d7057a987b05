package org.gngtree.cluster.lease;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.gngtree.cluster.catalog.Catalog;

/** Decides whether enough workers have applied a revision for {@link ReadLease#DURATION} to bound the reads below it. */
public final class WorkerMajority {
    private WorkerMajority() {}

    /**
     * Returns whether {@code hasApplied} holds for a majority of the workers of {@code catalog}, which must include the revision.
     * A node that has missed an addition counts only the earlier workers, so each unconfirmed addition needs a majority of those too.
     */
    public static boolean isReached(Catalog catalog, Predicate<String> hasApplied) {
        Map<String, Long> joinRevisions = catalog.memberChanges().joinRevisions();
        SortedMap<Long, List<String>> workersByJoin = catalog.listWorkers().stream()
                .collect(Collectors.groupingBy(
                        name -> joinRevisions.getOrDefault(name, 0L), TreeMap::new, Collectors.toList()));
        long workerCount = 0;
        long appliedCount = 0;
        for (List<String> workers : workersByJoin.values()) {
            workerCount += workers.size();
            appliedCount += workers.stream().filter(hasApplied).count();
            if (2 * appliedCount <= workerCount) {
                return false;
            }
        }
        return true;
    }
}

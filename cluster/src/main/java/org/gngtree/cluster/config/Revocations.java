package org.gngtree.cluster.config;

import java.util.Optional;
import java.util.SortedMap;
import org.gngtree.api.NodeRole;
import org.pcollections.TreePMap;

/**
 * The nodes that were removed, and whose keys and registrations are therefore refused. See journal/K31-removed-node-key.md.
 *
 * @param revision the catalog revision of the last change
 * @param removals the last removal of each name
 */
public record Revocations(long revision, SortedMap<String, Removal> removals) {
    public static final Revocations NONE = new Revocations(0, TreePMap.empty());

    /** Returns the reason to refuse the node {@code name} of {@code generation}. A later generation has a new key. */
    public Optional<String> checkNode(String name, long generation) {
        Removal removal = removals.get(name);
        if (removal == null || generation > removal.generation) {
            return Optional.empty();
        }
        if (generation < removal.generation) {
            return Optional.of(NodeDescriptor.describeReplacement(name, generation, removal.generation));
        }
        return removal.readmitted
                ? Optional.empty()
                : Optional.of(
                        "%s has been removed from the cluster. To readmit it, run 'gngtree node add %1$s' and start it again"
                                .formatted(name));
    }

    public Revocations withRemoval(long newRevision, String name, Removal removal) {
        return new Revocations(newRevision, TreePMap.fromSortedMap(removals).plus(name, removal));
    }

    /** The role and generation that a node had at its removal, and whether an operator has readmitted it since. */
    public record Removal(NodeRole role, long generation, boolean readmitted) {}
}

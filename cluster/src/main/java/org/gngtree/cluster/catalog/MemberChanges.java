package org.gngtree.cluster.catalog;

import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.config.Revocations;
import org.pcollections.TreePMap;

/**
 * What the catalog keeps of the additions and removals of nodes.
 *
 * @param joinRevisions when each worker was added or replaced, until a majority of the earlier workers is known to have applied that
 */
public record MemberChanges(SortedMap<String, Long> joinRevisions, Revocations revocations) {
    static final MemberChanges NONE = new MemberChanges(TreePMap.empty(), Revocations.NONE);

    boolean isRevoked(NodeDescriptor node) {
        return revocations.checkNode(node.name(), node.resolveGeneration()).isPresent();
    }

    MemberChanges withJoin(String worker, long revision) {
        return new MemberChanges(TreePMap.fromSortedMap(joinRevisions).plus(worker, revision), revocations);
    }

    MemberChanges withJoinsAfter(long revision) {
        SortedMap<String, Long> later = new TreeMap<>(joinRevisions);
        later.values().removeIf(joinRevision -> joinRevision <= revision);
        return new MemberChanges(TreePMap.fromSortedMap(later), revocations);
    }

    MemberChanges withRevocations(Revocations changed) {
        return new MemberChanges(joinRevisions, changed);
    }
}

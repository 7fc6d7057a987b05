package org.gngtree.cluster.build.shuffle;

import java.util.Collections;
import java.util.List;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.membership.NodeContext;

/**
 * The relays of {@link ExecutionPlan.Shuffle#TWO_HOP}. The workers form a square grid in name order, and the relay
 * shares a row with the source and a column with this worker.
 */
final class RelayGrid {
    private final NodeContext node;
    private final List<String> workers;
    private final int sideLength;
    private final int ownColumn;

    RelayGrid(NodeContext node) {
        this.node = node;
        this.workers = node.getCatalog().members().values().stream()
                .filter(Member::acceptsData)
                .map(member -> member.descriptor().name())
                .toList();
        this.sideLength = Math.max(1, (int) Math.ceil(Math.sqrt(workers.size())));
        this.ownColumn = Math.max(0, workers.indexOf(node.getName())) % sideLength;
    }

    /** Returns the relay for the first of {@code sources} unless it is suspected, and then this worker as the fallback. */
    List<String> listRelays(List<String> sources) {
        int sourceIndex = sources.isEmpty() ? -1 : Collections.binarySearch(workers, sources.getFirst());
        if (sourceIndex >= 0) {
            String relay = workers.get(Math.min(workers.size() - 1, sourceIndex / sideLength * sideLength + ownColumn));
            if (!node.peers().isSuspected(relay)) {
                return List.of(relay, node.getName());
            }
        }
        return List.of(node.getName());
    }
}

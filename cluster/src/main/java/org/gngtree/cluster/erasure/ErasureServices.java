package org.gngtree.cluster.erasure;

import java.time.Duration;
import java.util.function.Predicate;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.orphan.OrphanService;

/** The erasure components of a node. Every node has them: workers rewrite chunks and list their files, and the leader directs them. */
public record ErasureServices(NodeContext node, ErasureMonitor monitor, OrphanService orphans, EditCache edits) {
    private static final Duration COMPACTION_INTERVAL = Duration.ofSeconds(2);

    /**
     * Compacts chunks and confirms erasures until {@code leadership} ends. See {@link Compactor} for {@code isUnrestorable}. The result accepts
     * the name of a dataset whose lost chunks are still being recovered.
     */
    public Predicate<String> startErasure(Leadership leadership, Predicate<String> isUnrestorable) {
        Compactor compactor = new Compactor(node, leadership, new ChunkRecovery(node, orphans, edits), isUnrestorable);
        node.tasks()
                .repeatWhile(
                        "Compacting chunks", leadership::isCurrent, COMPACTION_INTERVAL, compactor::compactDatasets);
        node.tasks()
                .repeatWhile(
                        "Confirming erasures",
                        leadership::isCurrent,
                        ErasureMonitor.INTERVAL,
                        () -> monitor.advanceErasures(leadership));
        return compactor::isRecovering;
    }
}

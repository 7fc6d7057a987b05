package org.gngtree.cluster.ingest;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;

/** Aborts the imports that their clients have abandoned, which frees their chunks. It runs on the leader. */
public final class ImportExpiry {
    private static final Duration IDLE_TIMEOUT = Duration.ofHours(6);

    private final NodeContext node;
    private final Leadership leadership;
    private Map<Long, Activity> activities = Map.of();

    public ImportExpiry(NodeContext node, Leadership leadership) {
        this.node = node;
        this.leadership = leadership;
    }

    /** Aborts every open import that has gained no chunk within the idle timeout. */
    public void abortIdleImports() {
        Map<Long, Activity> current = new HashMap<>();
        for (Import candidate : leadership.getCatalog().imports().values()) {
            if (candidate.state() != Import.State.OPEN) {
                continue;
            }
            Activity activity = activities.get(candidate.id());
            if (activity == null || activity.chunkCount() != candidate.chunks().size()) {
                activity =
                        new Activity(candidate.chunks().size(), node.scheduler().getNanoTime());
            } else if (node.tasks().hasElapsed(activity.nanoTime(), IDLE_TIMEOUT)) {
                leadership.commitCommand(new ImportCommands.AbortImport(candidate.id()));
            }
            current.put(candidate.id(), activity);
        }
        activities = current;
    }

    private record Activity(int chunkCount, long nanoTime) {}
}

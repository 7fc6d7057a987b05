package org.gngtree.cluster.build.shuffle;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.tree.Level;

/** Finds the {@link RunStore} of a build on this worker. Sorting for a deeper upper tree discards the runs of the previous one. */
final class RunStores {
    private final NodeContext node;
    private final BlobStore store;

    RunStores(NodeContext node, BlobStore store) {
        this.node = node;
        this.store = store;
    }

    /** Returns the store for the first {@code levelCount} levels, which it fetches if necessary. */
    RunStore getStore(Workspace workspace, BuildJob job, int levelCount) {
        List<Level> levels = workspace.getValues().getLevels(job, levelCount);
        State state = workspace.getStageState(State.class, State::new);
        RunStore runs = state.getStore(levelCount, () -> new RunStore(node, store, workspace, levels));
        state.removeStoresBelow(levelCount).forEach(RunStore::close);
        return runs;
    }

    private static final class State implements Workspace.StageState {
        private final SortedMap<Integer, RunStore> storesByLevelCount = new TreeMap<>();

        synchronized RunStore getStore(int levelCount, Supplier<RunStore> factory) {
            return storesByLevelCount.computeIfAbsent(levelCount, _ -> factory.get());
        }

        synchronized List<RunStore> removeStoresBelow(int levelCount) {
            List<RunStore> removed =
                    List.copyOf(storesByLevelCount.headMap(levelCount).values());
            storesByLevelCount.headMap(levelCount).clear();
            return removed;
        }

        @Override
        public void discardState() {
            removeStoresBelow(Integer.MAX_VALUE).forEach(RunStore::close);
        }
    }
}

package org.gngtree.cluster.build.workspace;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.storage.BlobStore;

/** The state of one build on one node. All of it can be recomputed, so losing it costs time only. Thread-safe. */
public final class Workspace {
    private final BuildInput input;
    private final SharedValues values;
    private final PartitionCache partitions;
    private final PartitionOwners owners;
    private final Map<Class<?>, StageState> stageStates = new LinkedHashMap<>();

    Workspace(NodeContext node, BlobStore store, EditCache edits, BuildInput input) {
        this.input = input;
        this.values = new SharedValues(node);
        this.partitions = new PartitionCache(node, store, edits, input, values);
        this.owners = new PartitionOwners(node, input, values);
    }

    public PartitionOwners getOwners() {
        return owners;
    }

    public BuildInput getInput() {
        return input;
    }

    public SharedValues getValues() {
        return values;
    }

    public PartitionCache getPartitions() {
        return partitions;
    }

    /** Returns this workspace's instance of {@code type}, which {@code factory} creates on first use. */
    public synchronized <S extends StageState> S getStageState(Class<S> type, Supplier<S> factory) {
        return type.cast(stageStates.computeIfAbsent(type, _ -> factory.get()));
    }

    /** Frees the resources of a workspace that no thread uses. */
    void discardState() {
        partitions.budget.close();
        stageStates.values().forEach(StageState::discardState);
    }

    /** What one stage of a build keeps on a node. */
    public interface StageState {
        /** Frees what the garbage collector does not. */
        default void discardState() {}
    }
}

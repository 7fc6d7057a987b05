package org.gngtree.cluster.build.workspace;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.gngtree.cluster.build.source.PartitionReader;
import org.gngtree.cluster.build.source.RowSources;
import org.gngtree.cluster.build.source.SourceFiles;
import org.gngtree.cluster.build.source.SourceInput;
import org.gngtree.cluster.build.source.SourcePlan;
import org.gngtree.cluster.membership.NodeContext;

/** The state of one build on one node. All of it can be recomputed, so losing it costs time only. Thread-safe. */
public final class Workspace {
    private final BuildInput input;
    private final SharedValues values;
    private final PartitionOwners owners;
    private final RowSources rowSources;
    private final Map<Class<?>, StageState> stageStates = new LinkedHashMap<>();

    Workspace(SourceFiles files, long buildId, BuildInput input) {
        NodeContext node = files.node();
        this.rowSources = new RowSources(
                files,
                new SourceInput(
                        buildId,
                        input.dimension(),
                        input.partitions(),
                        input.partitions().stream()
                                        .anyMatch(partition -> partition.chunk().hasValues())
                                ? input.columns().columns()
                                : List.of()));
        this.input = input;
        this.values = new SharedValues(node);
        this.owners = new PartitionOwners(node, input, values, rowSources);
    }

    public RowSources getRowSources() {
        return rowSources;
    }

    /** Returns the partitions that {@code job} reads. The first call can block. */
    public SourcePlan getSources(BuildJob job) {
        return rowSources.getPlan(job.sourceGeneration());
    }

    /** Returns the reader of one of the partitions of {@code job}. The first call can block. */
    public PartitionReader openPartition(BuildJob job, int partitionIndex) {
        return rowSources.openPartition(job.sourceGeneration(), partitionIndex);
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

    /** Returns this workspace's instance of {@code type}, which {@code factory} creates on first use. */
    public synchronized <S extends StageState> S getStageState(Class<S> type, Supplier<S> factory) {
        return type.cast(stageStates.computeIfAbsent(type, _ -> factory.get()));
    }

    /** Frees the instance of {@code type}, if there is one. */
    public synchronized void discardStageState(Class<? extends StageState> type) {
        StageState state = stageStates.remove(type);
        if (state != null) {
            state.discardState();
        }
    }

    /** Frees the resources of a workspace that no thread uses. */
    void discardState() {
        stageStates.values().forEach(StageState::discardState);
    }

    /** What one stage of a build keeps on a node. */
    public interface StageState {
        /** Frees what the garbage collector does not. */
        default void discardState() {}
    }
}

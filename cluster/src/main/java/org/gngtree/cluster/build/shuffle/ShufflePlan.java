package org.gngtree.cluster.build.shuffle;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.shuffle.RowSegments;

/** A way to move rows from their partitions to the worker that needs them; see {@link ExecutionPlan.Shuffle}. */
interface ShufflePlan {
    /** Prepares this worker for a build that has just started. Does not block. */
    void prepareWorker();

    /** Returns whether the builder of each shard is chosen before the rows are sorted, and cannot give it away. */
    boolean fixesBuilders();

    /**
     * Sorts a partition by shard, makes its rows available to the builders, and returns their checksums.
     */
    InputChecksum distributePartition(
            Workspace workspace, BuildJob job, SortTask.Arguments arguments, int partitionIndex);

    /** Passes the requested {@link RowSegments} to {@code sink}. */
    void pullRows(Workspace workspace, PullKind kind, PullRequest request, Consumer<ByteBuffer> sink);
}

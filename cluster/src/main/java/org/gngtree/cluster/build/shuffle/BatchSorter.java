package org.gngtree.cluster.build.shuffle;

import java.util.List;
import org.gngtree.cluster.build.train.SampleStore;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.PartitionBatches;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.profile.BuildRecorder;
import org.gngtree.cluster.runtime.Tasks;

/** Sorts many partitions on this worker for one request, in batches that fit its memory. */
record BatchSorter(NodeContext node, RunStores stores, BuildRecorder recorder) {
    /** Returns once each of {@code partitions} has a run. */
    void sortPartitions(Workspace workspace, BuildJob job, int levelCount, List<Integer> partitions) {
        SampleStore.discardSamples(workspace);
        RunStore store = stores.getStore(workspace, job, levelCount);
        node.tasks()
                .mapParallel(
                        PartitionBatches.cutLocalBatches(node, workspace, job, partitions),
                        node.getTaskSlotCount(),
                        batch -> recorder.recordSpan(job.key().id(), SortTask.NAME, () -> {
                            store.startBatch(job, batch).forEach(Tasks::joinUnwrapped);
                            return true;
                        }));
    }
}

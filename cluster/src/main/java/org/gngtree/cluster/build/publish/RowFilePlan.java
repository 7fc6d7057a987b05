package org.gngtree.cluster.build.publish;

import java.util.List;
import java.util.Objects;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.rows.RowFileWriter;
import org.gngtree.core.tree.Subtree;

/** What the builder of a shard does with its rows once the index file is stored. */
public sealed interface RowFilePlan {
    static RowFilePlan fromExecutionPlan(ExecutionPlan plan) {
        return switch (Objects.requireNonNullElse(plan.rowFiles(), ExecutionPlan.RowFiles.ON_BUILDER)) {
            case ON_BUILDER -> new OnBuilder();
            case NONE -> new None();
        };
    }

    /** Returns an upper bound of the disk space that {@link #storeRows} takes. */
    long estimateDiskBytes(long rowCount, int dimension);

    /** Stores the row file {@code name} if this plan has one. A failure is ignored, since no answer needs the file. */
    void storeRows(BlobStore store, String name, List<Subtree> subtrees);

    /** See {@link ExecutionPlan.RowFiles#ON_BUILDER}. */
    record OnBuilder() implements RowFilePlan {
        @Override
        public long estimateDiskBytes(long rowCount, int dimension) {
            return BuildSizing.estimateRowBytes(rowCount, dimension);
        }

        @Override
        public void storeRows(BlobStore store, String name, List<Subtree> subtrees) {
            long expectedBytes = subtrees.stream()
                    .mapToLong(subtree -> estimateDiskBytes(
                            subtree.root().rowCount(), subtree.rows().getDimension()))
                    .sum();
            Tasks.tryAction(
                    "Storing " + name,
                    () -> store.storeContents(
                            name,
                            expectedBytes,
                            Scheduler.WorkClass.BACKGROUND,
                            output -> RowFileWriter.write(output, name, subtrees)));
        }
    }

    /** See {@link ExecutionPlan.RowFiles#NONE}. */
    record None() implements RowFilePlan {
        @Override
        public long estimateDiskBytes(long rowCount, int dimension) {
            return 0;
        }

        @Override
        public void storeRows(BlobStore store, String name, List<Subtree> subtrees) {}
    }
}

package org.gngtree.cluster.build.publish;

import java.util.Objects;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.core.rows.RowFileWriter;

/** Whether the builder of a shard keeps its rows. */
public sealed interface RowFilePlan {
    static RowFilePlan fromExecutionPlan(ExecutionPlan plan) {
        return switch (Objects.requireNonNullElse(plan.rowFiles(), ExecutionPlan.RowFiles.ON_BUILDER)) {
            case ON_BUILDER -> new OnBuilder();
            case NONE -> new None();
        };
    }

    /** Returns an upper bound of the disk space that the row file takes. */
    long estimateDiskBytes(long rowCount, int dimension);

    boolean storesRows();

    /** See {@link ExecutionPlan.RowFiles#ON_BUILDER}. */
    record OnBuilder() implements RowFilePlan {
        @Override
        public long estimateDiskBytes(long rowCount, int dimension) {
            return RowFileWriter.estimateFileSize(rowCount, dimension);
        }

        @Override
        public boolean storesRows() {
            return true;
        }
    }

    /** See {@link ExecutionPlan.RowFiles#NONE}. */
    record None() implements RowFilePlan {
        @Override
        public long estimateDiskBytes(long rowCount, int dimension) {
            return 0;
        }

        @Override
        public boolean storesRows() {
            return false;
        }
    }
}

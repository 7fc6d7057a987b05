package org.gngtree.system.workload;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a {@link Workload}.
 *
 * @param appendRowCount the mean size of each later import or generate request
 * @param interval the mean pause between appends and between rounds of builds
 * @param extended whether the workload also uses labels, file removal, batches, pages, row reads and a schedule
 * @param workerFile a path on every worker with the first {@code appendRowCount} initial rows, for the workers to import
 */
public record WriteOptions(
        int appendRowCount,
        int leafSize,
        Duration interval,
        boolean extended,
        @Nullable String workerFile) {
    public WriteOptions {
        if (workerFile != null && !extended) {
            throw new IllegalArgumentException("the worker file " + workerFile + " requires the extended workload");
        }
    }
}

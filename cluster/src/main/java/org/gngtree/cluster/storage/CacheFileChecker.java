package org.gngtree.cluster.storage;

import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.cells.CellFile;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.shard.ShardSummary;

/** Rereads row files and cell files, which carry their own checksums because the catalog does not list them. */
public final class CacheFileChecker {
    private CacheFileChecker() {}

    /** Throws, and marks file {@code name} as damaged, unless it is an intact file of the shard with {@code summary}. */
    public static void checkFile(BlobStore store, String name, ShardSummary summary, Scheduler.WorkClass workClass) {
        store.streamBlob(name, workClass, source -> {
            if (BlobKind.ROWS.matchesName(name)) {
                RowFile.open(source, name, summary).checkRows();
            } else {
                CellFile.open(source, name, summary).checkCells();
            }
            return true;
        });
    }
}

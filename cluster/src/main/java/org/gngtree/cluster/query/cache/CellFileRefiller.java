package org.gngtree.cluster.query.cache;

import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.rows.RowServices;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.cells.CellFileWriter;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.ShardSummary;

/**
 * Writes the cell files that this worker lacks for the shards that it answers for: exact ones from a row file, and otherwise looser ones
 * from the index. Neither needs the network. Boxes scan the codes meanwhile. Thread-safe.
 */
public final class CellFileRefiller {
    private final BlobStore store;
    private final ShardCache shards;
    private final ShardRoles roles;
    private final RowServices rows;

    /** The index files whose codes test a box as well as decoded cells would. */
    private final Set<String> unrotatedNames = ConcurrentHashMap.newKeySet();

    public CellFileRefiller(BlobStore store, ShardCache shards, ShardRoles roles, RowServices rows) {
        this.rows = rows;
        this.store = store;
        this.shards = shards;
        this.roles = roles;
    }

    public void refillCellFiles() {
        SortedSet<String> names = store.listIntactNames();
        unrotatedNames.retainAll(names);
        for (String name : names) {
            if (BlobKind.INDEX.matchesName(name)
                    && !unrotatedNames.contains(name)
                    && roles.isPublished(name)
                    && !store.isIntact(BlobNames.getSiblingName(name, BlobKind.CELLS))
                    && roles.isPreferred(name)) {
                writeCellFile(name);
            }
        }
    }

    /** Writes or replaces the cell file of index {@code indexName}, and ignores a failure. */
    void writeCellFile(String indexName) {
        String name = BlobNames.getSiblingName(indexName, BlobKind.CELLS);
        String rowsName = BlobNames.getSiblingName(indexName, BlobKind.ROWS);
        Tasks.tryAction("Refilling " + name, () -> {
            // The index holds six bits per value, and the cell file eight.
            long expectedBytes = store.getSize(indexName) * 4 / 3;
            store.checkSpace(expectedBytes);
            if (store.isIntact(rowsName)) {
                ShardSummary summary = shards.useShard(indexName, ShardIndex::getSummary);
                store.storeContents(
                        name,
                        expectedBytes,
                        Scheduler.WorkClass.BACKGROUND,
                        output -> CellFileWriter.writeFromRows(
                                output, name, summary, rows.createRowReader(rowsName, summary)));
            } else if (!shards.useShard(indexName, shard -> decodeCells(name, expectedBytes, shard))) {
                unrotatedNames.add(indexName);
            }
        });
    }

    /** Returns false if the file would be of no use. It does not queue behind build tasks, because it holds the index. */
    private boolean decodeCells(String name, long expectedBytes, ShardIndex shard) {
        if (shard.getBasis().isPermutation()) {
            return false;
        }
        store.storeContents(
                name,
                expectedBytes,
                Scheduler.WorkClass.EXPENSIVE_QUERY,
                output -> CellFileWriter.writeFromCodes(output, name, shard));
        return true;
    }
}

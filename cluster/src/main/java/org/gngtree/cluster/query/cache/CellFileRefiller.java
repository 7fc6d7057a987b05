package org.gngtree.cluster.query.cache;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rows.RowServices;
import org.gngtree.cluster.runtime.Backoff;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.core.cells.CellFileWriter;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.ShardSummary;

/**
 * Writes the cell files that this worker lacks for the shards that it answers for: exact ones from a row file, and otherwise looser ones
 * from the index. Neither needs the network. Boxes scan the codes meanwhile. Thread-safe.
 */
public final class CellFileRefiller {
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);

    private final NodeContext node;
    private final BlobStore store;
    private final ManifestCache manifests;
    private final ShardCache shards;
    private final ShardRoles roles;
    private final RowServices rows;

    /** The index files whose codes test a box as well as decoded cells would. */
    private final Set<String> unrotatedNames = ConcurrentHashMap.newKeySet();

    /** A success keeps the entry of its index file, because a failing disk can accept a file and then fail its reads. */
    private final Map<String, Backoff> backoffsByName = new ConcurrentHashMap<>();

    public CellFileRefiller(
            NodeContext node,
            BlobStore store,
            ManifestCache manifests,
            ShardCache shards,
            ShardRoles roles,
            RowServices rows) {
        this.node = node;
        this.store = store;
        this.manifests = manifests;
        this.shards = shards;
        this.roles = roles;
        this.rows = rows;
    }

    public void refillCellFiles() {
        SortedSet<String> names = store.listIntactNames(BlobKind.INDEX);
        unrotatedNames.retainAll(names);
        backoffsByName.keySet().retainAll(names);
        for (String name : names) {
            if (!unrotatedNames.contains(name)
                    && !store.isIntact(BlobNames.getSiblingName(name, BlobKind.CELLS))
                    && roles.needsCellFile(name)) {
                Backoff backoff =
                        backoffsByName.computeIfAbsent(name, _ -> new Backoff(node.scheduler(), MAX_RETRY_DELAY));
                if (backoff.hasExpired()) {
                    writeCellFile(name);
                    backoff.startDelay();
                }
            }
        }
    }

    /** Writes or replaces the cell file of index {@code indexName}, and ignores a failure. */
    void writeCellFile(String indexName) {
        String name = BlobNames.getSiblingName(indexName, BlobKind.CELLS);
        String rowsName = BlobNames.getSiblingName(indexName, BlobKind.ROWS);
        Tasks.tryAction("Refilling " + name, () -> {
            Manifest manifest = manifests
                    .getManifest(node.getCatalog(), BlobNames.getOwnerId(name))
                    .manifest();
            ShardSummary summary = manifest.getSummary(BlobNames.getIndex(name));
            long expectedBytes = CellFileWriter.estimateFileSize(
                    summary.getRowCount(), manifest.getUpperTree().getDimension());
            store.checkSpace(expectedBytes);
            if (store.isIntact(rowsName)) {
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
        if (!shard.hasRotatedCodes()) {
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

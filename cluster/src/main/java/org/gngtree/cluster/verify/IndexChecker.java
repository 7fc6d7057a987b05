package org.gngtree.cluster.verify;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.build.workspace.BuildColumns;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.build.workspace.TaskSlots;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rows.InputRows;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowReader;
import org.gngtree.core.frames.ShardAttributes;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.shard.IndexNode;
import org.gngtree.core.shard.IndexSubtree;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.shard.ShardVerifier;

/** Runs the {@link ShardVerifier} on an index file of this worker, with the rows of its row file or else of the input. */
record IndexChecker(NodeContext node, BlobStore store, InputRows inputRows) {
    /** Returns the problems of the index file {@code name}, or throws if only this replica is damaged. */
    List<String> checkIndex(Manifest manifest, BuildKey key, String name) {
        List<String> problems = TaskSlots.runInSlot(
                node,
                MemoryPool.BUILD_TASKS,
                estimateTaskBytes(manifest, name),
                () -> findProblems(manifest, key, name));
        if (!problems.isEmpty()
                && !store.checkBlob(
                        node.catalogClient().lookUp(catalog -> catalog.requireBlob(name)),
                        Scheduler.WorkClass.BACKGROUND)) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "file " + name + " on " + node.getName() + " is damaged");
        }
        return problems;
    }

    /**
     * Counts the rows with their recomputed tree, the opened index, and the labels and attributes. A shard can exceed a slot by far if an
     * earlier release or a worker with a larger heap has sized it.
     */
    private long estimateTaskBytes(Manifest manifest, String name) {
        TreeParameters parameters = manifest.getUpperTree().getParameters();
        int dimension = manifest.getUpperTree().getDimension();
        long rowCount = manifest.getSummary(BlobNames.getIndex(name)).getRowCount();
        long indexBytes = BuildSizing.estimateIndexBytes(parameters, rowCount, dimension);
        Blob blob = node.getCatalog().blobs().get(name);
        long payloadBytes = blob == null ? 0 : Math.max(0, blob.size() - indexBytes);
        return BuildSizing.estimateSubtreeBytes(parameters, rowCount, dimension)
                + indexBytes
                + BuildColumns.estimateMemoryBytes(rowCount, payloadBytes);
    }

    /** Reads all rows first, because a unit of work must not wait for the network. */
    private List<String> findProblems(Manifest manifest, BuildKey key, String name) {
        int shardIndex = BlobNames.getIndex(name);
        Map<Integer, RowBlock> rows;
        try {
            rows = readRows(key, shardIndex);
        } catch (ApiException error) {
            if (error.getCode() != ErrorCode.NOT_FOUND) {
                throw error;
            }
            return List.of("shard " + shardIndex + ": " + error.getMessage());
        }
        RowReader reader = (firstRow, _) -> Objects.requireNonNull(rows.get(firstRow));
        return store.streamBlob(name, Scheduler.WorkClass.BACKGROUND, source -> {
            List<String> problems = ShardVerifier.verify(manifest, shardIndex, source, name, reader);
            return !problems.isEmpty()
                            || hasAttributeChecksum(
                                    ShardIndex.open(source, name), source, manifest.getSummary(shardIndex))
                    ? problems
                    : List.of(
                            "shard " + shardIndex + ": the labels and attributes differ from the manifest's checksum");
        });
    }

    private static boolean hasAttributeChecksum(ShardIndex index, ByteSource file, ShardSummary expected)
            throws IOException {
        if (!index.getFormat().hasColumns()) {
            return true;
        }
        ShardAttributes attributes = new ShardAttributes(index, column -> index.readColumn(column, file));
        long checksum = 0;
        for (int subtree = 0; subtree < index.getSubtrees().size(); subtree++) {
            checksum += attributes.computeChecksum(subtree);
        }
        return checksum == expected.getAttributeChecksum();
    }

    /** Returns the rows of each subtree by its first row index. */
    private Map<Integer, RowBlock> readRows(BuildKey key, int shardIndex) {
        String indexName = key.getIndexName(shardIndex);
        String rowsName = key.getRowsName(shardIndex);
        ShardIndex index = store.streamBlob(
                indexName, Scheduler.WorkClass.BACKGROUND, source -> ShardIndex.open(source, indexName));
        Map<Integer, long[]> ids = new TreeMap<>();
        for (IndexSubtree subtree : index.getSubtrees()) {
            IndexNode root = subtree.getRoot();
            ids.put(root.firstRow(), index.getIds(root.firstRow(), root.rowCount()));
        }
        Map<Integer, RowBlock> rows = new TreeMap<>();
        if (store.isIntact(rowsName)) {
            Tasks.tryAction(
                    "Reading " + rowsName,
                    () -> store.streamBlob(rowsName, Scheduler.WorkClass.BACKGROUND, source -> {
                        RowFile file = RowFile.open(source, rowsName, index.getSummary());
                        for (Map.Entry<Integer, long[]> subtree : ids.entrySet()) {
                            rows.put(subtree.getKey(), file.readRows(subtree.getKey(), subtree.getValue()));
                        }
                        return true;
                    }));
        }
        ids.forEach((firstRow, subtreeIds) -> rows.computeIfAbsent(firstRow, _ -> inputRows.readRows(key, subtreeIds)));
        return rows;
    }
}

package org.gngtree.core.local;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shuffle.RowSegments;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.GroupedRows;
import org.gngtree.core.tree.UpperTree;

/**
 * Collects the rows of each shard's subtrees from one pass over the input. Resident input stays in its blocks. Other input is
 * appended to one temporary file per shard, as {@link RowSegments}.
 */
final class ShardRowStore {

    private final UpperTree tree;
    private final ShardPlan plan;
    private final Path directory;

    private final ThreadBuffers buffers;

    private List<GroupedRows> residentRows = List.of();
    private long spillNanos;

    ShardRowStore(UpperTree tree, ShardPlan plan, Path directory, ThreadBuffers buffers) {
        this.tree = tree;
        this.plan = plan;
        this.directory = directory;
        this.buffers = buffers;
    }

    List<Integer> getShards() {
        return IntStream.range(0, plan.getShardCount()).boxed().toList();
    }

    /** Returns the time that {@link #addInput} spent writing temporary files. */
    long getSpillNanos() {
        return spillNanos;
    }

    void addInput(InputScanner input, TaskPool pool) throws IOException {
        input.scanBatches(tree.getLevels(), batch -> {
            if (input.isResident()) {
                residentRows = pool.mapAll(batch, this::sortBlock);
            } else if (!batch.isEmpty()) {
                long startNanos = System.nanoTime();
                List<GroupedRows> groups = pool.mapAll(batch, block -> block.groupByNode(tree.getTreeNodeCount()));
                pool.mapAll(getShards(), shard -> spillShard(batch, groups, shard));
                spillNanos += System.nanoTime() - startNanos;
            }
        });
    }

    /** Reorders {@code block} by tree node while it fits the processor's cache, so that a subtree's rows are later read in runs. */
    private GroupedRows sortBlock(AssignedRows block) {
        GroupedRows grouped = block.groupByNode(tree.getTreeNodeCount());
        RowBlock rows = block.rows();
        RowBlock copy = buffers.takeBlock(rows.getRowCount());
        copy.addRows(rows);
        int[] rowIndexes = grouped.groups().getRowIndexes();
        rows.clear();
        Kernels.gatherRows(copy, rowIndexes, 0, rowIndexes.length, rows);
        Arrays.setAll(rowIndexes, position -> position);
        return grouped;
    }

    private Path spillShard(List<AssignedRows> blocks, List<GroupedRows> groups, int shard) throws IOException {
        Path path = getSpillPath(shard);
        try (OutputStream output = new BufferedOutputStream(
                Files.newOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND))) {
            RowSegments.Encoder encoder = new RowSegments.Encoder(tree.getDimension());
            int[] treeNodeIds = plan.getTreeNodeIds(shard);
            for (int index = 0; index < blocks.size(); index++) {
                RowGroups rows = groups.get(index).groups();
                for (int treeNodeId : treeNodeIds) {
                    encoder.addRows(
                            blocks.get(index),
                            rows.getRowIndexes(),
                            rows.getStart(treeNodeId),
                            rows.getStart(treeNodeId + 1));
                }
                ByteBuffer segment = encoder.finishSegment();
                output.write(segment.array(), segment.arrayOffset() + segment.position(), segment.remaining());
            }
        }
        return path;
    }

    /**
     * Returns a function from the position of a subtree in {@code shard} to a block that ends with its rows, to be called once per position.
     * The rows stay valid until this thread takes another shard. Deletes the shard's temporary file. Thread-safe across shards.
     */
    IntFunction<RowBlock> takeSubtreeRows(int shard) throws IOException {
        int[] treeNodeIds = plan.getTreeNodeIds(shard);
        Path path = getSpillPath(shard);
        int[] rowCounts = Arrays.stream(treeNodeIds)
                .map(treeNodeId -> Math.toIntExact(tree.getSpec(treeNodeId).rowCount()))
                .toArray();
        if (!Files.exists(path)) {
            RowBlock block = buffers.takeBlock(Arrays.stream(rowCounts).sum());
            // Rows that are gathered directly before their subtree is built are still in the processor's caches.
            return index -> {
                residentRows.forEach(rows -> rows.appendRows(treeNodeIds[index], block));
                return block;
            };
        }
        List<RowBlock> subtrees = Arrays.stream(rowCounts)
                .mapToObj(rowCount -> new RowBlock(tree.getDimension(), rowCount))
                .toList();
        new RowSegments.Collector(treeNodeIds, subtrees).addSegments(Buffers.wrap(Files.readAllBytes(path)));
        Files.delete(path);
        return subtrees::get;
    }

    private Path getSpillPath(int shard) {
        return directory.resolve("tmp-rows-" + shard);
    }
}

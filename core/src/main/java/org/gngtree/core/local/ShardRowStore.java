package org.gngtree.core.local;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shuffle.RowSegments;
import org.gngtree.core.shuffle.ShardRows;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.GroupedRows;
import org.gngtree.core.tree.Subtree;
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

    /** Returns subtrees whose rows stay valid until this thread builds another shard. Deletes the shard's temporary file. Thread-safe across shards. */
    List<Subtree> buildSubtrees(int shard) throws IOException {
        int[] treeNodeIds = plan.getTreeNodeIds(shard);
        List<NodeSpec> specs =
                Arrays.stream(treeNodeIds).mapToObj(tree::getSpec).toList();
        ShardRows rows = new ShardRows(treeNodeIds, specs, buffers.takeBlock(ShardRows.countRows(specs)));
        Path path = getSpillPath(shard);
        if (Files.exists(path)) {
            rows.addSegments(Buffers.wrap(Files.readAllBytes(path)));
            Files.delete(path);
        }
        List<Subtree> subtrees = new ArrayList<>();
        for (int treeNodeId : treeNodeIds) {
            // Rows that are gathered directly before their subtree is built are still in the processor's caches.
            for (GroupedRows block : residentRows) {
                rows.addRange(
                        block.rows(),
                        block.groups().getStart(treeNodeId),
                        block.groups().getStart(treeNodeId + 1),
                        treeNodeId);
            }
            subtrees.add(rows.buildSubtree(tree.getParameters(), subtrees.size()));
        }
        return subtrees;
    }

    private Path getSpillPath(int shard) {
        return directory.resolve("tmp-rows-" + shard);
    }
}

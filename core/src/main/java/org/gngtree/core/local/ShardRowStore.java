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
import java.util.stream.IntStream;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shuffle.RowSegments;
import org.gngtree.core.shuffle.ShardMap;
import org.gngtree.core.shuffle.SortedRows;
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

    private List<GroupedRows> residentRows = List.of();
    private long spillNanos;

    ShardRowStore(UpperTree tree, ShardPlan plan, Path directory) {
        this.tree = tree;
        this.plan = plan;
        this.directory = directory;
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
                residentRows = pool.mapAll(batch, block -> block.groupByNode(tree.getTreeNodeCount()));
            } else if (!batch.isEmpty()) {
                long startNanos = System.nanoTime();
                SortedRows rows = new SortedRows(batch, ShardMap.fromPlan(tree, plan));
                pool.mapAll(getShards(), shard -> spillShard(rows.createView(), batch.size(), shard));
                spillNanos += System.nanoTime() - startNanos;
            }
        });
    }

    private Path spillShard(SortedRows rows, int blockCount, int shard) throws IOException {
        Path path = getSpillPath(shard);
        try (OutputStream output = new BufferedOutputStream(
                Files.newOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND))) {
            for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
                ByteBuffer segment = rows.encodeSegment(SortedRows.getSegmentIndex(shard, blockIndex, blockCount));
                output.write(segment.array(), segment.arrayOffset() + segment.position(), segment.remaining());
            }
        }
        return path;
    }

    /** Returns the rows of each subtree of {@code shard}, and deletes its temporary file. Thread-safe across shards. */
    List<RowBlock> takeSubtreeRows(int shard) throws IOException {
        int[] treeNodeIds = plan.getTreeNodeIds(shard);
        List<RowBlock> subtrees = Arrays.stream(treeNodeIds)
                .mapToObj(treeNodeId -> new RowBlock(
                        tree.getDimension(),
                        Math.toIntExact(tree.getSpec(treeNodeId).rowCount())))
                .toList();
        Path path = getSpillPath(shard);
        if (Files.exists(path)) {
            new RowSegments.Collector(treeNodeIds, subtrees).addSegments(Buffers.wrap(Files.readAllBytes(path)));
            Files.delete(path);
        }
        for (int index = 0; index < treeNodeIds.length; index++) {
            for (GroupedRows rows : residentRows) {
                rows.appendRows(treeNodeIds[index], subtrees.get(index));
            }
        }
        return subtrees;
    }

    private Path getSpillPath(int shard) {
        return directory.resolve("tmp-rows-" + shard);
    }
}

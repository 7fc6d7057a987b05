package org.gngtree.core.local;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.tree.PartitionedBlock;
import org.gngtree.core.tree.UpperTree;

/**
 * Collects the rows of each shard's subtrees from one pass over the input. Resident input stays in its blocks. Other input is
 * appended to one temporary file per shard: per batch and subtree, an int32 size and an encoded {@link RowBlock}.
 */
final class ShardRowStore {

    private final UpperTree tree;
    private final ShardPlan plan;
    private final Path directory;

    private final ThreadBuffers buffers;

    private List<PartitionedBlock> residentRows = List.of();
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
                residentRows = batch;
                return;
            }
            long startNanos = System.nanoTime();
            pool.mapAll(getShards(), shard -> spillShard(batch, shard));
            spillNanos += System.nanoTime() - startNanos;
        });
    }

    private Path spillShard(List<PartitionedBlock> batch, int shard) throws IOException {
        Path path = getSpillPath(shard);
        try (DataOutputStream output = new DataOutputStream(new BufferedOutputStream(
                Files.newOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)))) {
            for (int treeNodeId : plan.getTreeNodeIds(shard)) {
                RowBlock rows = copySubtreeRows(batch, treeNodeId);
                output.writeInt(rows.getSerializedSize());
                output.write(Buffers.encode(rows.getSerializedSize(), rows::writeTo));
            }
        }
        return path;
    }

    private RowBlock copySubtreeRows(List<PartitionedBlock> blocks, int treeNodeId) {
        int rowCount = 0;
        for (PartitionedBlock block : blocks) {
            rowCount += block.countRows(treeNodeId);
        }
        RowBlock rows = buffers.getEmptyBlock(rowCount);
        for (PartitionedBlock block : blocks) {
            block.appendRows(treeNodeId, rows);
        }
        return rows;
    }

    /**
     * Returns a function from the position of a subtree in {@code shard} to its rows, which stay valid until the next call
     * of that function. Deletes the shard's temporary file. Thread-safe across shards.
     */
    IntFunction<RowBlock> takeSubtreeRows(int shard) throws IOException {
        int[] treeNodeIds = plan.getTreeNodeIds(shard);
        Path path = getSpillPath(shard);
        if (!Files.exists(path)) {
            return index -> copySubtreeRows(residentRows, treeNodeIds[index]);
        }
        List<RowBlock> subtrees = Arrays.stream(treeNodeIds)
                .mapToObj(treeNodeId -> new RowBlock(
                        tree.getDimension(),
                        Math.toIntExact(tree.getSpec(treeNodeId).rowCount())))
                .toList();
        long remainingBytes = Files.size(path);
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
            for (int index = 0; remainingBytes > 0; index = (index + 1) % subtrees.size()) {
                byte[] bytes = new byte[input.readInt()];
                input.readFully(bytes);
                subtrees.get(index).addRowsFrom(Buffers.wrap(bytes));
                remainingBytes -= Integer.BYTES + bytes.length;
            }
        }
        Files.delete(path);
        return subtrees::get;
    }

    private Path getSpillPath(int shard) {
        return directory.resolve("tmp-rows-" + shard);
    }
}

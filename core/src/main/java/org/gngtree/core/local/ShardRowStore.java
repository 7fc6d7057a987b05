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
import java.util.stream.IntStream;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.tree.UpperTree;

/**
 * Collects the rows of each shard's subtrees from one pass over the input. Resident input is only indexed. Other input is
 * appended to one temporary file per shard: per batch and subtree, an int32 size and an encoded {@link RowBlock}.
 */
final class ShardRowStore {

    private final UpperTree tree;
    private final ShardPlan plan;
    private final Path directory;

    /** The position of each subtree label in its shard. */
    private final int[] subtreeIndexes;

    private List<IndexedBlock> blocks = List.of();
    private long spillNanos;

    ShardRowStore(UpperTree tree, ShardPlan plan, Path directory) {
        this.tree = tree;
        this.plan = plan;
        this.directory = directory;
        this.subtreeIndexes = new int[tree.getLabelCount()];
        for (int shard = 0; shard < plan.getShardCount(); shard++) {
            int[] labels = plan.getLabels(shard);
            for (int index = 0; index < labels.length; index++) {
                subtreeIndexes[labels[index]] = index;
            }
        }
    }

    List<Integer> getShards() {
        return IntStream.range(0, plan.getShardCount()).boxed().toList();
    }

    /** Returns the time that {@link #addInput} spent writing temporary files. */
    long getSpillNanos() {
        return spillNanos;
    }

    void addInput(InputScanner input, TaskPool pool) throws IOException {
        input.scanBatches(batch -> {
            blocks = pool.mapAll(batch, this::indexBlock);
            if (!input.isResident()) {
                long startNanos = System.nanoTime();
                pool.mapAll(getShards(), this::spillShard);
                spillNanos += System.nanoTime() - startNanos;
                blocks = List.of();
            }
        });
    }

    private IndexedBlock indexBlock(LabelledBlock block) {
        int[] labels = block.advanceLabels(tree.getLevels());
        int[] shards = new int[labels.length];
        Arrays.setAll(shards, row -> plan.getShard(labels[row]));
        return new IndexedBlock(block.getRows(), labels, RowGroups.sort(shards, plan.getShardCount(), 0));
    }

    private Path spillShard(int shard) throws IOException {
        List<RowBlock> subtrees = Arrays.stream(plan.getLabels(shard))
                .mapToObj(_ -> new RowBlock(tree.getDimension(), 0))
                .toList();
        copyResidentRows(shard, subtrees);
        Path path = getSpillPath(shard);
        try (DataOutputStream output = new DataOutputStream(new BufferedOutputStream(
                Files.newOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)))) {
            for (RowBlock rows : subtrees) {
                output.writeInt(rows.getSerializedSize());
                output.write(Buffers.encode(rows.getSerializedSize(), rows::writeTo));
            }
        }
        return path;
    }

    /** Returns the rows of each subtree of {@code shard}, and deletes its temporary file. Thread-safe across shards. */
    List<RowBlock> takeSubtreeRows(int shard) throws IOException {
        List<RowBlock> subtrees = Arrays.stream(plan.getLabels(shard))
                .mapToObj(label -> new RowBlock(
                        tree.getDimension(), Math.toIntExact(tree.getSpec(label).rowCount())))
                .toList();
        copyResidentRows(shard, subtrees);
        Path path = getSpillPath(shard);
        if (Files.exists(path)) {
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
        }
        return subtrees;
    }

    private void copyResidentRows(int shard, List<RowBlock> subtrees) {
        for (IndexedBlock block : blocks) {
            int[] rowIndexes = block.shards().getRowIndexes();
            for (int index = block.shards().getStart(shard);
                    index < block.shards().getStart(shard + 1);
                    index++) {
                int row = rowIndexes[index];
                subtrees.get(subtreeIndexes[block.labels()[row]]).addRow(block.rows(), row);
            }
        }
    }

    private Path getSpillPath(int shard) {
        return directory.resolve("tmp-rows-" + shard);
    }

    private record IndexedBlock(RowBlock rows, int[] labels, RowGroups shards) {}
}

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
import org.gngtree.core.tree.UpperTree;

/**
 * Collects the rows of each shard's subtrees from one pass over the input. Resident input is only indexed. Other input is
 * appended to one temporary file per shard: per batch and subtree, an int32 size and an encoded {@link RowBlock}.
 */
final class ShardRowStore {

    private final UpperTree tree;
    private final ShardPlan plan;
    private final Path directory;

    private final ThreadBuffers buffers;
    /** The position of each subtree label in depth-first order, which is its group in {@link GroupedRows}. */
    private final int[] groups;

    private GroupedRows residentRows = new GroupedRows(List.of());
    private long spillNanos;

    ShardRowStore(UpperTree tree, ShardPlan plan, Path directory, ThreadBuffers buffers) {
        this.tree = tree;
        this.plan = plan;
        this.directory = directory;
        this.buffers = buffers;
        this.groups = new int[tree.getLabelCount()];
        int[] labels = tree.getSubtreeLabels();
        for (int group = 0; group < labels.length; group++) {
            groups[labels[group]] = group;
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
        residentRows = input.groupRows(pool, tree.getSubtreeLabels().length, this::findGroups, batch -> {
            long startNanos = System.nanoTime();
            List<Path> paths = pool.mapAll(getShards(), shard -> spillShard(batch, shard));
            spillNanos += System.nanoTime() - startNanos;
            return paths;
        });
    }

    private int[] findGroups(LabelledBlock block) {
        int[] labels = block.advanceLabels(tree.getLevels());
        int[] rowGroups = new int[labels.length];
        for (int row = 0; row < labels.length; row++) {
            rowGroups[row] = groups[labels[row]];
        }
        return rowGroups;
    }

    private Path spillShard(GroupedRows batch, int shard) throws IOException {
        Path path = getSpillPath(shard);
        try (DataOutputStream output = new DataOutputStream(new BufferedOutputStream(
                Files.newOutputStream(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)))) {
            for (int label : plan.getLabels(shard)) {
                RowBlock rows = copySubtreeRows(batch, label);
                output.writeInt(rows.getSerializedSize());
                output.write(Buffers.encode(rows.getSerializedSize(), rows::writeTo));
            }
        }
        return path;
    }

    private RowBlock copySubtreeRows(GroupedRows source, int label) {
        return source.appendGroup(groups[label], buffers.getEmptyBlock(source.countRows(groups[label])));
    }

    /**
     * Returns a function from the position of a subtree in {@code shard} to its rows, which stay valid until the next call
     * of that function. Deletes the shard's temporary file. Thread-safe across shards.
     */
    IntFunction<RowBlock> takeSubtreeRows(int shard) throws IOException {
        int[] labels = plan.getLabels(shard);
        Path path = getSpillPath(shard);
        if (!Files.exists(path)) {
            return index -> copySubtreeRows(residentRows, labels[index]);
        }
        List<RowBlock> subtrees = Arrays.stream(labels)
                .mapToObj(label -> new RowBlock(
                        tree.getDimension(), Math.toIntExact(tree.getSpec(label).rowCount())))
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

package org.gngtree.core.shard;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSink;
import org.gngtree.core.gng.GngState;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.rows.RowFileFormat;
import org.gngtree.core.rows.RowFileWriter;
import org.gngtree.core.tree.Level;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.SubtreeBuilder;
import org.gngtree.core.tree.UpperTree;

/** An index in memory, built from the same steps as a cluster build. */
public record TestIndex(Manifest manifest, List<byte[]> files, List<List<Subtree>> subtrees) {
    public static final String INSTANCE_ID = "test";

    /** @param rows rows with ascending ids */
    public static TestIndex build(RowBlock rows, int leafSize, int subtreeRowLimit) throws IOException {
        TreeParameters parameters = new TreeParameters(1, leafSize);
        int rowCount = rows.getRowCount();
        long firstId = rowCount == 0 ? 0 : rows.getIds()[0];
        UpperTree tree = UpperTree.createRoot(
                parameters,
                rows.getDimension(),
                rowCount,
                firstId,
                rowCount == 0 ? -1 : rows.getId(rowCount - 1),
                subtreeRowLimit);
        int[] treeNodeIds = new int[rowCount];
        while (tree.getOpenNodeIds().length > 0) {
            List<Splitter> splitters = new ArrayList<>();
            for (int treeNodeId : tree.getOpenNodeIds()) {
                splitters.add(GngState.train(
                        parameters, tree.getSpec(treeNodeId), selectRows(rows, treeNodeIds, treeNodeId)));
            }
            Level level = tree.createLevel(splitters);
            level.assignRows(rows, treeNodeIds);
            tree = tree.grow(level, level.countChildren(rows::getId, treeNodeIds));
        }
        ShardPlan plan = ShardPlan.pack(tree, subtreeRowLimit);
        List<List<Subtree>> subtrees = new ArrayList<>();
        for (int shard = 0; shard < plan.getShardCount(); shard++) {
            subtrees.add(new ArrayList<>());
            for (int treeNodeId : plan.getTreeNodeIds(shard)) {
                subtrees.getLast()
                        .add(SubtreeBuilder.build(
                                parameters, tree.getSpec(treeNodeId), selectRows(rows, treeNodeIds, treeNodeId)));
            }
        }
        return writeShards(tree, subtreeRowLimit, subtrees);
    }

    static TestIndex writeShards(UpperTree tree, int targetRowCount, List<List<Subtree>> subtrees) throws IOException {
        List<byte[]> files = new ArrayList<>();
        List<ShardSummary> summaries = new ArrayList<>();
        for (List<Subtree> shardSubtrees : subtrees) {
            ByteArrayOutputStream file = new ByteArrayOutputStream();
            summaries.add(ShardSummary.fromBytes(
                    IndexWriter.write(file, INSTANCE_ID, shardSubtrees).toBytes()));
            files.add(file.toByteArray());
        }
        return new TestIndex(
                Manifest.fromBytes(
                        Manifest.create(tree, targetRowCount, summaries).toBytes()),
                files,
                subtrees);
    }

    public static RowBlock generateRows(InputKind kind, int rowCount, int dimension) {
        return RowBlock.wrap(dimension, 0, kind.generateValues(new SplittableRandom(1), rowCount, dimension));
    }

    public List<String> verifyShards() throws IOException {
        List<String> problems = new ArrayList<>();
        for (int shard = 0; shard < files.size(); shard++) {
            RowFile rows = RowFile.open(
                    new ArrayByteSource(writeRowFile(subtrees.get(shard))),
                    INSTANCE_ID,
                    streamRows(createContent(subtrees.get(shard)), _ -> {}));
            problems.addAll(
                    ShardVerifier.verify(manifest, shard, new ArrayByteSource(files.get(shard)), INSTANCE_ID, rows));
        }
        return problems;
    }

    public static byte[] writeRowFile(List<Subtree> shardSubtrees) throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        ShardContent content = createContent(shardSubtrees);
        streamRows(content, RowFileWriter.createSink(file, INSTANCE_ID, RowFileFormat.WITHOUT_IDS, content));
        return file.toByteArray();
    }

    public static ShardContent createContent(List<Subtree> shardSubtrees) {
        return ShardContent.create(IndexFormat.RELOCATABLE, shardSubtrees, ColumnEncoder.NONE);
    }

    /** Passes the rows to {@code sink} in the order of the index. */
    public static ShardSummary streamRows(ShardContent content, RowSink sink) throws IOException {
        return IndexWriter.write(OutputStream.nullOutputStream(), INSTANCE_ID, content, sink);
    }

    private static RowBlock selectRows(RowBlock rows, int[] treeNodeIds, int treeNodeId) {
        RowBlock selected = new RowBlock(rows.getDimension(), 0);
        IntStream.range(0, treeNodeIds.length)
                .filter(row -> treeNodeIds[row] == treeNodeId)
                .forEach(row -> selected.addRow(rows, row));
        return selected;
    }
}

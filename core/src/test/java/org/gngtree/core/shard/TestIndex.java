package org.gngtree.core.shard;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSink;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.rows.RowFileFormat;
import org.gngtree.core.rows.RowFileWriter;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeFixtures;
import org.gngtree.core.tree.UpperTree;

/** An index in memory, built from the same steps as a cluster build. */
public record TestIndex(Manifest manifest, List<byte[]> files, List<List<Subtree>> subtrees) {
    public static final String INSTANCE_ID = "test";

    /** @param rows rows with ascending ids */
    public static TestIndex build(RowBlock rows, int leafSize, int subtreeRowLimit) throws IOException {
        UpperTree tree =
                TreeFixtures.growUpperTree(new TreeParameters(1, leafSize), rows, subtreeRowLimit, 0, new Random(0));
        IntFunction<Subtree> builder = TreeFixtures.createSubtreeBuilder(tree, rows);
        ShardPlan plan = ShardPlan.pack(tree, subtreeRowLimit);
        List<List<Subtree>> subtrees = new ArrayList<>();
        for (int shard = 0; shard < plan.getShardCount(); shard++) {
            subtrees.add(new ArrayList<>());
            for (int treeNodeId : plan.getTreeNodeIds(shard)) {
                subtrees.getLast().add(builder.apply(treeNodeId));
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
        return ShardContent.create(IndexFormat.AXIS_ERRORS, shardSubtrees, ColumnEncoder.NONE);
    }

    /** Passes the rows to {@code sink} in the order of the index. */
    public static ShardSummary streamRows(ShardContent content, RowSink sink) throws IOException {
        return IndexWriter.write(OutputStream.nullOutputStream(), INSTANCE_ID, content, sink);
    }
}

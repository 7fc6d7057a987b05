package org.gngtree.benchmarks.construction;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSource;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.SubtreeBuilder;
import org.gngtree.core.tree.TreeNode;
import org.gngtree.formats.VectorFiles;

/** Builds the tree of a vector file in memory and writes each row's leaf index as int32. Arguments: the file, the seed, the output file. */
public final class LeafExport {
    private static final int BLOCK_ROW_COUNT = 4096;

    private LeafExport() {}

    public static void main(String[] arguments) throws IOException {
        RowSource source = VectorFiles.open(List.of(Path.of(arguments[0])));
        int rowCount = Math.toIntExact(source.getRowCount());
        RowBlock rows = new RowBlock(source.getDimension(), rowCount);
        source.readBlocks(BLOCK_ROW_COUNT, rows::addRows);
        TreeParameters parameters = new TreeParameters(Long.parseLong(arguments[1]), TreeParameters.DEFAULT_LEAF_SIZE);
        Subtree tree =
                SubtreeBuilder.build(parameters, NodeSpec.createRoot(parameters, rowCount, 0, rowCount - 1), rows);
        byte[] bytes = new byte[rowCount * Integer.BYTES];
        ByteBuffer leafIndexes = Buffers.wrap(bytes);
        List<TreeNode> leaves = tree.root().getLeaves();
        for (int leafIndex = 0; leafIndex < leaves.size(); leafIndex++) {
            TreeNode leaf = leaves.get(leafIndex);
            for (int position = leaf.firstRow(); position < leaf.firstRow() + leaf.rowCount(); position++) {
                leafIndexes.putInt((int) rows.getIds()[tree.rowOrder()[position]] * Integer.BYTES, leafIndex);
            }
        }
        Files.write(Path.of(arguments[2]), bytes);
    }
}

package org.gngtree.core.shard;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowReader;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.UpperTree;

/**
 * Rereads the index file of a shard and checks it against its rows and the manifest. Like a build, it holds all rows of the
 * shard in memory.
 */
public final class ShardVerifier {
    private static final int MAX_PROBLEM_COUNT = 20;
    private static final int READ_SIZE = 256 * 1024;

    private ShardVerifier() {}

    /**
     * Returns up to 20 problems, or none if the shard is valid. Damaged bytes are a problem, and not an exception. See
     * {@link SubtreeVerifier} for the checks of the tree. The file must also equal the one that {@link IndexWriter} writes for
     * the rows, which covers the codes. Does not close {@code source}.
     *
     * @param rows is called once for each subtree
     * @throws IOException if a read fails for another reason
     */
    public static List<String> verify(
            Manifest manifest, int shardIndex, ByteSource source, String instanceId, RowReader rows)
            throws IOException {
        Set<String> problems = new LinkedHashSet<>();
        Consumer<String> reporter = problem -> {
            if (problems.size() < MAX_PROBLEM_COUNT) {
                problems.add("shard " + shardIndex + ": " + problem);
            }
        };
        try {
            ShardIndex shard = ShardIndex.open(source, instanceId);

            List<Subtree> subtrees = verifySubtrees(manifest, shardIndex, shard, rows, reporter);
            if (!subtrees.isEmpty()) {
                OutputStream output = new BufferedOutputStream(new ComparingStream(source), READ_SIZE);
                IndexWriter.write(output, instanceId, restoreContent(shard, subtrees, source), _ -> {});
                output.flush();
            }
        } catch (CorruptDataException exception) {
            reporter.accept(String.valueOf(exception.getMessage()));
        }
        return List.copyOf(problems);
    }

    /** Takes the codebooks and the attributes from the file, because the rows do not determine them. */
    private static ShardContent restoreContent(ShardIndex shard, List<Subtree> subtrees, ByteSource source) {
        Iterator<IndexSubtree> storedSubtrees = shard.getSubtrees().iterator();
        ColumnEncoder storedColumns = (_, _, _) -> {
            IndexSubtree subtree = storedSubtrees.next();
            List<ColumnFrames> columns = new ArrayList<>();
            for (IndexDirectory.Column column : subtree.getColumns()) {
                columns.add(column.readFrames(source));
            }
            return new SubtreeColumns(columns, subtree.getAttributeChecksum());
        };
        return new ShardContent(
                shard.getFormat(),
                subtrees,
                shard.getSubtrees().stream().map(IndexSubtree::getCodebook).toList(),
                storedColumns);
    }

    /** Returns the subtrees as recomputed from the rows, or none if the file does not have the shape of the shard. */
    private static List<Subtree> verifySubtrees(
            Manifest manifest, int shardIndex, ShardIndex shard, RowReader rows, Consumer<String> reporter)
            throws IOException {
        ShardSummary summary = manifest.getSummary(shardIndex);
        if (!shard.getSummary().hasSameSubtrees(summary)) {
            reporter.accept("the file's summary differs from the manifest's");
        }
        int[] treeNodeIds = manifest.getPlan().getTreeNodeIds(shardIndex);
        UpperTree upperTree = manifest.getUpperTree();
        if (shard.getSubtrees().size() != treeNodeIds.length || shard.getDimension() != upperTree.getDimension()) {
            reporter.accept("the file has %d subtrees of dimension %d, expected %d of dimension %d"
                    .formatted(
                            shard.getSubtrees().size(),
                            shard.getDimension(),
                            treeNodeIds.length,
                            upperTree.getDimension()));
            return List.of();
        }
        if (shard.getRowCount() != summary.getRowCount()) {
            reporter.accept("the file has %d rows, expected %d".formatted(shard.getRowCount(), summary.getRowCount()));
            return List.of();
        }
        List<SubtreeSummary> subtreeSummaries = summary.decodeSubtrees();
        List<Subtree> subtrees = new ArrayList<>();
        long rowChecksum = 0;
        for (int index = 0; index < treeNodeIds.length; index++) {
            int treeNodeId = treeNodeIds[index];
            IndexSubtree subtree = shard.getSubtrees().get(index);
            IndexNode root = subtree.getRoot();
            RowBlock subtreeRows = rows.readRows(root.firstRow(), shard.getIds(root.firstRow(), root.rowCount()));
            SubtreeVerifier verifier = new SubtreeVerifier(
                    upperTree,
                    subtree,
                    subtreeRows,
                    problem -> reporter.accept("subtree " + treeNodeId + ": " + problem));
            subtrees.add(verifier.verifySubtree(treeNodeId, subtreeSummaries.get(index)));
            rowChecksum += RowChecksum.sumRows(subtreeRows);
        }
        if (rowChecksum != summary.getRowChecksum()) {
            reporter.accept(
                    "the row checksum is %016x, expected %016x".formatted(rowChecksum, summary.getRowChecksum()));
        }
        return subtrees;
    }

    /** Compares what is written with a file. An index file that opens has no bytes after its last frame. */
    private static final class ComparingStream extends OutputStream {
        private final ByteSource source;
        private long position;

        ComparingStream(ByteSource source) {
            this.source = source;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            byte[] actual = new byte[Math.clamp(source.getSize() - position, 0, length)];
            SectionReader.readBytes(source, position, actual, actual.length);
            int mismatch = Arrays.mismatch(actual, 0, actual.length, bytes, offset, offset + length);
            if (mismatch >= 0) {
                throw new CorruptDataException(
                        "the file differs from the encoding of its rows at position " + (position + mismatch));
            }
            position += length;
        }
    }
}

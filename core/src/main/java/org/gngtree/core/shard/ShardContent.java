package org.gngtree.core.shard;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.codes.CodeSegment;
import org.gngtree.core.codes.Codebook;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;

/**
 * Everything that determines the bytes of a shard's files.
 *
 * @param codebooks one for each subtree; {@link IndexFormat#MONOLITHIC} uses only the basis of the first
 */
public record ShardContent(
        IndexFormat format, List<Subtree> subtrees, List<Codebook> codebooks, ColumnEncoder columnEncoder) {
    static final int SAMPLE_ROW_COUNT = 2048;
    private static final int GRID_SAMPLE_ROW_COUNT = 512;

    /** A codebook takes the space of 360 codes, and twice that in memory. The segments of smaller subtrees can still have their own grids. */
    private static final int MIN_GRID_ROW_COUNT = 8192;

    /** Trains the codebooks of at least one subtree. */
    public static ShardContent create(IndexFormat format, List<Subtree> subtrees, ColumnEncoder columnEncoder) {
        return new ShardContent(format, subtrees, trainCodebooks(subtrees), columnEncoder);
    }

    /**
     * Returns one codebook for each subtree. They share one, because a probe fills new tables for each. Only a subtree for which that is too coarse
     * gets another grid.
     */
    public static List<Codebook> trainCodebooks(List<Subtree> subtrees) {
        Codebook common = trainCodebook(subtrees);
        List<Codebook> codebooks = new ArrayList<>();
        for (Subtree subtree : subtrees) {
            RowBlock sample = subtree.sampleRows(subtree.root(), CodeSegment.BLOCK_ROW_COUNT);
            boolean isShared = subtree.root().rowCount() < MIN_GRID_ROW_COUNT || common.fitsRows(sample);
            codebooks.add(
                    isShared ? common : common.refitGrid(subtree.sampleRows(subtree.root(), GRID_SAMPLE_ROW_COUNT)));
        }
        return codebooks;
    }

    /** Trains one codebook for {@code subtrees}, on a sample of each in proportion to its rows. */
    public static Codebook trainCodebook(List<Subtree> subtrees) {
        int rowCount =
                subtrees.stream().mapToInt(subtree -> subtree.root().rowCount()).sum();
        int stride = Math.ceilDiv(rowCount, SAMPLE_ROW_COUNT);
        RowBlock sample = new RowBlock(subtrees.getFirst().rows().getDimension(), rowCount / stride + subtrees.size());
        for (Subtree subtree : subtrees) {
            sample.addRows(subtree.sampleRows(
                    subtree.root(), Math.ceilDiv(subtree.root().rowCount(), stride)));
        }
        return Codebook.trainCodebook(sample);
    }

    public ShardShape computeShape() {
        List<ShardShape.Section> sections = new ArrayList<>();
        for (int index = 0; index < subtrees.size(); index++) {
            TreeNode root = subtrees.get(index).root();
            long codebookHash =
                    format == IndexFormat.MONOLITHIC ? 0 : codebooks.get(index).getHash();
            sections.add(new ShardShape.Section(root.hash(), codebookHash, root.rowCount()));
        }
        return new ShardShape(subtrees.getFirst().rows().getDimension(), sections);
    }
}

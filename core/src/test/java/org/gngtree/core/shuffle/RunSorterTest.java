package org.gngtree.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.core.shard.TestIndex;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.NodeOrder;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunSorterTest {
    private static final int DIMENSION = 4;
    private static final int BLOCK_ROW_COUNT = 700;

    private final RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, 70_000, DIMENSION);
    private final RowBlock buffer = new RowBlock(DIMENSION, 0);

    /** With the smaller limit, many subtrees have one row, and share a segment. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5000})
    void unclusteredRowsReachTheirSubtreesOnce(int subtreeRowLimit) throws IOException {
        UpperTree tree = TestIndex.build(rows, 4, subtreeRowLimit).manifest().getUpperTree();
        NodeOrder order = new NodeOrder(tree.getLevels());
        RunSorter sorter = new RunSorter(tree.getLevels(), order, buffer, rows.getRowCount());

        addRows(sorter, rows, 0, 30_000, null);
        NodeStatistics first = NodeStatistics.fromBytes(sorter.finishPartition().toBytes());
        addRows(sorter, rows, 30_000, rows.getRowCount(), null);
        NodeStatistics statistics = sorter.finishPartition().merge(first);

        assertThat(statistics.listTreeNodeIds())
                .isEqualTo(Arrays.stream(tree.getSubtreeNodeIds()).sorted().toArray());
        for (int treeNodeId : tree.getSubtreeNodeIds()) {
            NodeSpec spec = tree.getSpec(treeNodeId);
            assertThat(List.of(
                            statistics.getRowCount(treeNodeId),
                            statistics.getMinId(treeNodeId),
                            statistics.getMaxId(treeNodeId)))
                    .containsExactly(spec.rowCount(), spec.minId(), spec.maxId());
        }
        checkSubtrees(tree, sorter.sortRows(300), (_, _) -> {});
    }

    @Test
    void clusteredRowsStayInPlaceExceptForStrays() throws IOException {
        UpperTree tree = TestIndex.build(rows, 64, 5000).manifest().getUpperTree();
        AssignedRows assigned = AssignedRows.createAtRoot(rows);
        assigned.applyLevels(tree.getLevels());
        int[] rowOrder = RowGroups.sort(assigned.treeNodeIds(), tree.getTreeNodeCount(), 0)
                .getRowIndexes();
        for (int row = 0; row < rowOrder.length / 2; row += 50) {
            int stray = rowOrder[row];
            rowOrder[row] = rowOrder[row + rowOrder.length / 2];
            rowOrder[row + rowOrder.length / 2] = stray;
        }
        RowBlock file = new RowBlock(DIMENSION, 0);
        file.addRows(rows, rowOrder, 0, rowOrder.length);
        RunSorter sorter = new RunSorter(tree.getLevels(), new NodeOrder(tree.getLevels()), buffer, rows.getRowCount());
        InPlaceRows.Builder builder = new InPlaceRows.Builder(tree.getTreeNodeCount());

        addRows(sorter, file, 0, file.getRowCount(), builder);

        assertThat(buffer.getRowCount()).isBetween(rows.getRowCount() / 60, rows.getRowCount() / 10);
        InPlaceRows inPlaceRows = builder.build();
        checkSubtrees(tree, sorter.sortRows(300), (treeNodeIds, collector) -> {
            int rowCount = inPlaceRows.countRows(treeNodeIds);
            for (int start = 0; start < rowCount; start += 333) {
                InPlaceRows.Selection selection =
                        inPlaceRows.selectRows(treeNodeIds, start, Math.min(rowCount, start + 333));
                RowBlock selected = new RowBlock(DIMENSION, 0);
                selected.addRows(file, selection.rowIndexes(), 0, selection.rowIndexes().length);
                collector.addRows(selected, selection.treeNodeIds(), 0);
            }
        });
    }

    private static void addRows(
            RunSorter sorter, RowBlock source, int start, int end, InPlaceRows.@Nullable Builder inPlaceRows) {
        for (int firstRow = start; firstRow < end; firstRow += BLOCK_ROW_COUNT) {
            int rowCount = Math.min(BLOCK_ROW_COUNT, end - firstRow);
            RowBlock block = new RowBlock(DIMENSION, 0);
            block.addRows(source, RowGroups.createRange(firstRow, rowCount), 0, rowCount);
            sorter.addRows(block, inPlaceRows);
        }
    }

    /** Collects three shards of interleaved subtrees. */
    private void checkSubtrees(UpperTree tree, SortedRun run, BiConsumer<int[], ShardRows> otherSource) {
        NodeOrder order = new NodeOrder(tree.getLevels());
        int[] allNodeIds = tree.getSubtreeNodeIds();
        long checksum = 0;
        for (int shard = 0; shard < 3; shard++) {
            int[] treeNodeIds = IntStream.iterate(shard, index -> index < allNodeIds.length, index -> index + 3)
                    .map(index -> allNodeIds[index])
                    .toArray();
            RowBlock block = new RowBlock(DIMENSION, 0);
            ShardRows collector = new ShardRows(
                    treeNodeIds,
                    Arrays.stream(treeNodeIds).mapToObj(tree::getSpec).toList(),
                    block);
            for (int segment : run.getIndex().findSegments(order.listRanks(treeNodeIds, treeNodeIds.length))) {
                collector.addSegments(run.encodeSegment(segment));
            }
            otherSource.accept(treeNodeIds, collector);

            for (int index = 0; index < treeNodeIds.length; index++) {
                assertThat((long) collector
                                .buildSubtree(tree.getParameters(), index)
                                .root()
                                .rowCount())
                        .isEqualTo(tree.getSpec(treeNodeIds[index]).rowCount());
            }
            checksum += RowChecksum.sumRows(block);
        }
        assertThat(checksum).isEqualTo(RowChecksum.sumRows(rows));
    }
}

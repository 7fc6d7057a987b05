package org.gngtree.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowPayloads;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.TestIndex;
import org.gngtree.core.tree.AssignedRows;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.SubtreeBuilder;
import org.gngtree.core.tree.TreeNode;
import org.junit.jupiter.api.Test;

class RowSegmentsTest {
    private static final int DIMENSION = 2048;

    /** A block holds 127 of these rows. One encoder serves all sizes, with and without a reserved buffer. */
    @Test
    void rowsKeepTheirTreeNodesAcrossBlocks() {
        RowSegments.Encoder encoder = new RowSegments.Encoder(DIMENSION);
        for (int rowCount : new int[] {0, 1, 127, 128, 400, 254, 601}) {
            RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, rowCount, DIMENSION);
            List<RowBlock> expected = List.of(new RowBlock(DIMENSION, 0), new RowBlock(DIMENSION, 0));
            encoder.reserveRows(rowCount % 2 == 0 ? 0 : rowCount);
            for (int row = 0; row < rowCount; row++) {
                encoder.addRow(rows, row, 300 + row % 2);
                expected.get(row % 2).addRow(rows, row);
            }
            RowBlock collected = new RowBlock(DIMENSION, 0);
            List<NodeSpec> specs = expected.stream()
                    .map(block -> new NodeSpec(0, 0, block.getRowCount(), 0, 0, false))
                    .toList();
            new ShardRows(new int[] {300, 301}, specs, collected).addSegments(encoder.finishSegment());
            expected.getFirst().addRows(expected.getLast());
            assertThat(serializeBlock(collected)).isEqualTo(serializeBlock(expected.getFirst()));
        }
    }

    /** Blocks with and without payloads are mixed, as after a column was added to a dataset. */
    @Test
    void payloadsFollowTheirRowsIntoLeafOrderAndLeaveTheDigest() {
        int rowCount = 6000;
        RowBlock plainRows = TestIndex.generateRows(InputKind.CLUSTERS, rowCount, 8);
        List<AssignedRows> blocks = new ArrayList<>();
        for (int firstRow = 0; firstRow < rowCount; firstRow += 1000) {
            RowBlock block = new RowBlock(8, 0);
            for (int id = firstRow; id < firstRow + 1000; id++) {
                block.addRow(plainRows, id);
                ByteBuffer payload = createPayload(id);
                if (payload.hasRemaining()) {
                    block.requirePayloads().readPayload(id - firstRow, payload, payload.remaining());
                }
            }
            blocks.add(AssignedRows.createAtRoot(block));
        }
        RowSegments.Encoder encoder = new RowSegments.Encoder(8);
        TreeParameters parameters = new TreeParameters(1, 20);
        NodeSpec spec = NodeSpec.createRoot(parameters, rowCount, 0, rowCount - 1);
        ShardRows collector = new ShardRows(new int[1], List.of(spec), new RowBlock(8, 0));
        for (AssignedRows block : blocks) {
            int blockRowCount = block.rows().getRowCount();
            encoder.addRows(block, RowGroups.createRange(0, blockRowCount), 0, blockRowCount);
            collector.addSegments(encoder.finishSegment());
        }

        Subtree tree = collector.buildSubtree(parameters, 0);

        assertThat(tree.root().hash())
                .isEqualTo(
                        SubtreeBuilder.build(parameters, spec, plainRows).root().hash());
        RowBlock leafRows = new RowBlock(8, 0);
        for (TreeNode leaf : tree.root().getLeaves()) {
            RowPayloads payloads = tree.copyRows(leaf, leafRows).requirePayloads();
            for (int row = 0; row < leaf.rowCount(); row++) {
                ByteBuffer payload = ByteBuffer.allocate(payloads.getSize(row));
                payloads.writePayload(row, payload);
                assertThat(payload.flip()).isEqualTo(createPayload(leafRows.getId(row)));
            }
        }
    }

    @Test
    void surplusRowFailsItsSubtreeAndLeavesTheNextOneIntact() {
        TreeParameters parameters = new TreeParameters(1, 20);
        ShardRows rows = new ShardRows(
                new int[] {7, 5},
                List.of(NodeSpec.createRoot(parameters, 2, 0, 1), NodeSpec.createRoot(parameters, 2, 3, 4)),
                new RowBlock(1, 4));
        rows.addRows(RowBlock.wrap(1, 3, new float[3]), new int[] {5, 5, 6}, 0);
        rows.addRows(RowBlock.wrap(1, 0, new float[3]), new int[] {7, 7, 7}, 0);

        assertThatThrownBy(() -> rows.buildSubtree(parameters, 0)).hasMessageContaining("delivered 3 rows");
        assertThat(rows.buildSubtree(parameters, 1).root().rowCount()).isEqualTo(2);
    }

    private static ByteBuffer createPayload(long id) {
        return StandardCharsets.UTF_8.encode(
                id / 1000 % 2 == 0 ? "" : Long.toString(id).repeat((int) id % 50));
    }

    private static byte[] serializeBlock(RowBlock block) {
        return Buffers.encode(block.getSerializedSize(), block::writeTo);
    }
}

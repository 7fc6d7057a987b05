package org.gngtree.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.TestIndex;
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
            List<RowBlock> collected = List.of(new RowBlock(DIMENSION, 0), new RowBlock(DIMENSION, 0));
            new RowSegments.Collector(new int[] {300, 301}, collected).addSegments(encoder.finishSegment());
            assertThat(serializeBlocks(collected)).isEqualTo(serializeBlocks(expected));
        }
    }

    private static List<ByteBuffer> serializeBlocks(List<RowBlock> blocks) {
        return blocks.stream()
                .map(block -> ByteBuffer.wrap(Buffers.encode(block.getSerializedSize(), block::writeTo)))
                .toList();
    }
}

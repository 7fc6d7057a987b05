package org.gngtree.cluster.build.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.cluster.system.SystemScheduler;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.NodeSpec;
import org.gngtree.core.shuffle.RowSegments;
import org.gngtree.core.shuffle.ShardRows;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Partition i has the rows with the ids from 10 i to 10 i + 9. */
class SubtreeSinkTest {
    private static final long FREE_ROW_ID = -1;

    private final SystemScheduler scheduler = new SystemScheduler();
    private final RowBlock collected = new RowBlock(1, 40);
    private final SubtreeSink sink = new SubtreeSink(
            scheduler,
            List.of(0, 1),
            new ShardRows(new int[1], List.of(new NodeSpec(0, 0, 40, 0, 39, false)), collected));

    @BeforeEach
    void markFreeRows() {
        Arrays.fill(collected.getIds(), FREE_ROW_ID);
    }

    @AfterEach
    void closeScheduler() {
        scheduler.close();
    }

    /** An abandoned call keeps its sink until the source replies. */
    @Test
    void closedSinkReleasesItsRows() {
        RowBlock block = new RowBlock(1, 40);
        WeakReference<RowBlock> reference = new WeakReference<>(block);
        SubtreeSink abandoned = new SubtreeSink(
                scheduler, List.of(0), new ShardRows(new int[1], List.of(new NodeSpec(0, 0, 40, 0, 39, false)), block));
        block = null;

        abandoned.close();
        System.gc();

        assertThat(reference.refersTo(null)).isTrue();
        assertThat(abandoned.listUnfinishedPartitions(List.of(0))).isEmpty();
    }

    @Test
    void substituteCompletesAPartitionThatItsSourceHasStarted() {
        sink.startPartitions(List.of(0, 1));
        sink.addSegments(encodeRows(5, 15));
        sink.startPartitions(List.of(0));
        sink.addSegments(encodeRows(0, 10));
        sink.finishPartitions(List.of(0));
        assertThat(sink.listUnfinishedPartitions(List.of(0, 1))).containsExactly(1);
        sink.addSegments(encodeRows(0, 5));
        sink.addRows(RowBlock.wrap(1, 15, new float[5]), new int[5], 0);

        assertThat(listIds()).containsExactlyInAnyOrder(LongStream.range(0, 20).toArray());
    }

    @Test
    void runWithAReplacedPartitionRepeatsNoRowOfItsReplacement() {
        sink.startPartitions(List.of(1));
        sink.addSegments(encodeRows(10, 20));
        sink.startPartitions(List.of(0, 7));
        sink.addSegments(encodeRows(0, 20));

        assertThat(listIds()).containsExactlyInAnyOrder(LongStream.range(0, 20).toArray());
    }

    @Test
    void substituteCompletesAReplyOnWhichTheCollectorHasFailed() {
        ByteBuffer intact = encodeRows(0, 4);
        ByteBuffer truncated = encodeRows(4, 10).limit(9);
        ByteBuffer reply = Buffers.allocate(intact.remaining() + truncated.remaining())
                .put(intact)
                .put(truncated)
                .flip();
        sink.startPartitions(List.of(0));
        assertThatThrownBy(() -> sink.addSegments(reply)).isInstanceOf(RuntimeException.class);
        assertThat(listIds()).hasSize(4);
        assertThat(sink.listUnfinishedPartitions(List.of(0))).containsExactly(0);

        sink.startPartitions(List.of(0));
        sink.addSegments(encodeRows(0, 10));

        assertThat(listIds()).containsExactlyInAnyOrder(LongStream.range(0, 10).toArray());
    }

    @Test
    void lateCallChangesNothing() {
        sink.close();
        sink.startPartitions(List.of(0));
        sink.addSegments(encodeRows(0, 10));

        assertThat(listIds()).isEmpty();
        assertThat(sink.listUnfinishedPartitions(List.of(0, 1))).isEmpty();
    }

    private long[] listIds() {
        return Arrays.stream(collected.getIds()).filter(id -> id != FREE_ROW_ID).toArray();
    }

    private static ByteBuffer encodeRows(int firstId, int endId) {
        RowBlock rows = RowBlock.wrap(1, firstId, new float[endId - firstId]);
        RowSegments.Encoder encoder = new RowSegments.Encoder(1);
        IntStream.range(0, rows.getRowCount()).forEach(row -> encoder.addRow(rows, row, 0));
        return encoder.finishSegment();
    }
}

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partition i has the rows with the ids from 10 i to 10 i + 9. */
class SubtreeSinkTest {
    private static final long FREE_ROW_ID = -1;
    private static final int LOCAL_PARTITION = 2;

    private final SystemScheduler scheduler = new SystemScheduler();
    private final RowBlock collected = new RowBlock(1, 40);
    private final RepetitionTracker repetitions =
            new RepetitionTracker(List.of(0, 1, LOCAL_PARTITION), index -> index == LOCAL_PARTITION);
    private final SubtreeSink sink = new SubtreeSink(
            scheduler,
            List.of(0, 1),
            repetitions,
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
                scheduler,
                List.of(0),
                repetitions,
                new ShardRows(new int[1], List.of(new NodeSpec(0, 0, 40, 0, 39, false)), block));
        block = null;

        abandoned.close();
        System.gc();

        assertThat(reference.refersTo(null)).isTrue();
        assertThat(abandoned.listUnfinishedPartitions(List.of(0))).isEmpty();
    }

    @Test
    void substituteCompletesAPartitionThatItsSourceHasStarted() {
        sink.startPartitions(List.of(0, 1));
        sink.addSegments(List.of(encodeRows(5, 15)));
        sink.startPartitions(List.of(0));
        sink.addSegments(List.of(encodeRows(0, 10)));
        sink.finishPartitions(List.of(0));
        assertThat(sink.listUnfinishedPartitions(List.of(0, 1))).containsExactly(1);
        sink.addSegments(List.of(encodeRows(0, 5)));
        sink.addLocalRows(RowBlock.wrap(1, 15, new float[5]), new int[5], 0);

        assertThat(listIds()).containsExactlyInAnyOrder(LongStream.range(0, 20).toArray());
    }

    @Test
    void runWithAReplacedPartitionRepeatsNoRowOfItsReplacement() {
        sink.startPartitions(List.of(1));
        sink.addSegments(List.of(encodeRows(10, 20)));
        sink.startPartitions(List.of(0, 7));
        sink.addSegments(List.of(encodeRows(0, 20)));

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
        assertThatThrownBy(() -> sink.addSegments(List.of(reply))).isInstanceOf(RuntimeException.class);
        assertThat(listIds()).hasSize(4);
        assertThat(sink.listUnfinishedPartitions(List.of(0))).containsExactly(0);

        sink.startPartitions(List.of(0));
        sink.addSegments(List.of(encodeRows(0, 10)));

        assertThat(listIds()).containsExactlyInAnyOrder(LongStream.range(0, 10).toArray());
    }

    /** The repeated local rows show that their ids were not looked up. */
    @Test
    void repeatedPartitionOfAnotherWorkerCausesNoCheckOfTheLocalRows() {
        sink.startPartitions(List.of(0, LOCAL_PARTITION));
        addLocalRows(20, 25);
        sink.addSegments(List.of(encodeRows(0, 5)));
        sink.startPartitions(List.of(0));
        sink.addSegments(List.of(encodeRows(0, 10)));
        addLocalRows(24, 26);

        assertThat(listIds()).containsExactly(20, 21, 22, 23, 24, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 24, 25);
    }

    @ParameterizedTest
    @ValueSource(strings = {"restart", "later plan", "partition of a later plan"})
    void localRowsArriveOnceAlthoughTheyWereExempt(String cause) {
        sink.startPartitions(List.of(0, 0, LOCAL_PARTITION));
        sink.addSegments(List.of(encodeRows(0, 10)));
        addLocalRows(20, 25);

        switch (cause) {
            case "restart" -> sink.startPartitions(List.of(LOCAL_PARTITION));
            case "later plan" -> repetitions.advancePlan(List.of(0, 1, 7));
            default -> sink.startPartitions(List.of(7));
        }
        sink.addSegments(List.of(encodeRows(5, 28)));
        addLocalRows(20, 30);

        assertThat(listIds()).containsExactlyInAnyOrder(LongStream.range(0, 30).toArray());
    }

    @Test
    void replacementOfAnotherWorkersFileLeavesTheLocalRowsExempt() {
        sink.startPartitions(List.of(0, LOCAL_PARTITION));
        assertThat(repetitions.getScope()).isEqualTo(RepetitionTracker.Scope.NONE);

        repetitions.advancePlan(List.of(1, LOCAL_PARTITION, 7));
        sink.startPartitions(List.of(7));

        assertThat(repetitions.getScope()).isEqualTo(RepetitionTracker.Scope.OTHER_ROWS);
    }

    @Test
    void lateCallChangesNothing() {
        sink.close();
        sink.startPartitions(List.of(0));
        sink.addSegments(List.of(encodeRows(0, 10)));

        assertThat(listIds()).isEmpty();
        assertThat(sink.listUnfinishedPartitions(List.of(0, 1))).isEmpty();
    }

    private void addLocalRows(int firstId, int endId) {
        sink.addLocalRows(RowBlock.wrap(1, firstId, new float[endId - firstId]), new int[endId - firstId], 0);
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

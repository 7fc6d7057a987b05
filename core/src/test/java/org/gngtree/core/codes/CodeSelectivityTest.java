package org.gngtree.core.codes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.shard.InputKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the offered rows, because a scan that offered all of them would be sound too. */
class CodeSelectivityTest {
    private static final int ROW_COUNT = 4000;

    @ParameterizedTest
    @CsvSource({
        "CLUSTERS, 3, 200",
        "CLUSTERS, 64, 200",
        "CLUSTERS, 500, 600",
        "LOW_RANK, 64, 200",
        "NEARLY_IDENTICAL, 64, 200",
        "LARGE_OFFSET, 64, 200",
        "DENORMAL, 64, 200",
        "HUGE, 64, 200",
        "OUTLIERS, 64, 200"
    })
    void fewRowsAreOffered(InputKind kind, int dimension, int maxOfferedRowCount) {
        RowBlock rows = RowBlock.wrap(dimension, 0, kind.generateValues(new SplittableRandom(1), ROW_COUNT, dimension));
        CodeBasis basis = CodeBasis.trainBasis(rows);
        CodeSegment segment = CodeSegment.encodeRows(basis, rows);
        for (int row = 0; row < 5; row++) {
            float[] vector = CodeSoundnessTest.copyRow(rows, row);
            CheckingSink radius = CheckingSink.createForRadius(rows, vector, 2);
            CheckingSink box = CheckingSink.createForBox(rows, vector, vector);
            CheckingSink.checkScan(segment, 0, ROW_COUNT, List.of(radius, box));
            assertThat(radius.getOfferedRowCount()).isBetween(2, maxOfferedRowCount);
            assertThat(box.getOfferedRowCount()).isBetween(1, 10);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, true", "0.01, false", "100, false"})
    void segmentGetsItsOwnGridOnlyIfTheCodebookDoesNotFit(float scale, boolean expectsSharedGrid) {
        RowBlock rows = RowBlock.wrap(64, 0, InputKind.LOW_RANK.generateValues(new SplittableRandom(1), ROW_COUNT, 64));
        Codebook codebook = Codebook.trainCodebook(rows);
        IntStream.range(0, ROW_COUNT * 64).forEach(index -> rows.getValues()[index] *= scale);
        SegmentEncoder encoder = SegmentEncoder.startSegment(codebook, rows, RowGroups.createRange(0, ROW_COUNT));
        encoder.addRows(rows);
        CodeSegment segment =
                CodeSegment.fromBytes(codebook, encoder.getSegment().toBytes());
        CheckingSink sink = CheckingSink.createForRadius(rows, CodeSoundnessTest.copyRow(rows, 0), 2);
        CheckingSink.checkScan(segment, 0, ROW_COUNT, List.of(sink));
        assertThat(segment.usesCodebook(codebook)).isEqualTo(expectsSharedGrid);
        assertThat(codebook.fitsRows(rows)).isEqualTo(expectsSharedGrid);
        assertThat(sink.getOfferedRowCount()).isBetween(2, 200);
    }

    @Test
    void sortingCutsOnlyBetweenBlocks() {
        int firstCodeIndex = 10;
        RowSorter sorter = new RowSorter();
        float[] points = sorter.allocatePoints(ROW_COUNT);
        SplittableRandom random = new SplittableRandom(1);
        IntStream.range(0, ROW_COUNT)
                .forEach(row -> points[row * CodeSegment.STAGE_AXIS_COUNT + 5] = random.nextFloat(-1, 1));
        int[] order = sorter.sortRows(ROW_COUNT, firstCodeIndex);
        Integer[] positions = IntStream.range(0, ROW_COUNT).boxed().toArray(Integer[]::new);
        Arrays.sort(
                positions,
                Comparator.comparingDouble(position -> points[order[position] * CodeSegment.STAGE_AXIS_COUNT + 5]));
        assertThat(IntStream.of(order).sorted().toArray()).isEqualTo(RowGroups.createRange(0, ROW_COUNT));
        assertThat(Stream.of(positions)
                        .mapToInt(position -> (firstCodeIndex + position) / CodeSegment.BLOCK_ROW_COUNT)
                        .toArray())
                .isSorted();
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "64, 63", "100, 70"})
    void aBoxWithOneBoundedAxisExcludesRowsByThatAxis(int dimension, int axis) {
        RowBlock rows = RowBlock.wrap(
                dimension, 0, InputKind.LATTICE.generateValues(new SplittableRandom(1), ROW_COUNT, dimension));
        CodeBasis basis = CodeBasis.trainBasis(rows);
        float[] lower = new float[dimension];
        float[] upper = new float[dimension];
        for (int index = 0; index < dimension; index++) {
            lower[index] = index == axis ? 0.5f : -Float.MAX_VALUE;
            upper[index] = index == axis ? 1.5f : Float.MAX_VALUE;
        }
        CheckingSink box = CheckingSink.createForBox(rows, lower, upper);
        CheckingSink.checkScan(CodeSegment.encodeRows(basis, rows), 0, ROW_COUNT, List.of(box));
        assertThat(box.getOfferedRowCount()).isBetween(ROW_COUNT / 4, ROW_COUNT / 2);
        // A row far into an unbounded cell has too large an error to be certainly inside.
        assertThat(box.countCertainRows()).isGreaterThan(box.getOfferedRowCount() * 95L / 100);
    }

    @ParameterizedTest
    @CsvSource({"LATTICE, 64, true", "LOW_RANK, 16, true", "LOW_RANK, 64, false", "CLUSTERS, 64, false"})
    void onlyCorrelatedRowsOfSeveralStagesAreRotated(InputKind kind, int dimension, boolean expectsPermutation) {
        RowBlock rows = RowBlock.wrap(dimension, 0, kind.generateValues(new SplittableRandom(1), ROW_COUNT, dimension));
        assertThat(CodeBasis.trainBasis(rows).isPermutation).isEqualTo(expectsPermutation);
    }
}

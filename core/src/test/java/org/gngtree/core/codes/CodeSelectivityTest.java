package org.gngtree.core.codes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.InputKind;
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
            CheckingSink radius = CheckingSink.createForRadius(basis, rows, vector, 2);
            CheckingSink box = CheckingSink.createForBox(basis, rows, vector, vector);
            CheckingSink.checkScan(segment, 0, ROW_COUNT, List.of(radius, box));
            assertThat(radius.getOfferedRowCount()).isBetween(2, maxOfferedRowCount);
            assertThat(box.getOfferedRowCount()).isBetween(1, 10);
        }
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
        CheckingSink box = CheckingSink.createForBox(basis, rows, lower, upper);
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

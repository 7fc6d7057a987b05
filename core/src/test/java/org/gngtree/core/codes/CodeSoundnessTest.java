package org.gngtree.core.codes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.QueryGenerator;
import org.gngtree.core.shard.InputKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares every bound and every omitted row with the reference distance, for limits and faces that pass exactly through rows. */
public class CodeSoundnessTest {
    @ParameterizedTest
    @EnumSource
    void boundsHoldForEveryDimensionAndRowCount(InputKind kind) {
        SplittableRandom random = new SplittableRandom(kind.ordinal());
        for (int dimension : new int[] {1, 2, 15, 17, 48, 49, 64, 65, 127}) {
            for (int rowCount : new int[] {1, 2, 65, 1100}) {
                checkCodes(random, kind, rowCount, dimension);
            }
        }
        checkCodes(random, kind, CodeSegment.MAX_ROW_COUNT, 3);
        checkCodes(random, kind, 70, RowBlock.MAX_DIMENSION);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 64})
    void rowsAtCellEdgesAreFoundFromTheAdjacentCell(int dimension) {
        checkCellEdges(new SplittableRandom(dimension), dimension);
    }

    /** A kept codebook meets rows of any other offset and scale, and a probe's tables serve several segments and codebooks in turn. */
    @ParameterizedTest
    @EnumSource
    void boundsHoldWithACodebookOfOtherRows(InputKind kind) {
        SplittableRandom random = new SplittableRandom(kind.ordinal());
        for (int dimension : new int[] {1, 17, 64, 130}) {
            RowBlock rows = RowBlock.wrap(dimension, 0, kind.generateValues(random, 2100, dimension));
            RowBlock otherRows = RowBlock.wrap(dimension, 0, kind.generateValues(random, 100, dimension));
            List<CheckingSink> sinks = List.of();
            for (InputKind trainingKind : InputKind.values()) {
                Codebook codebook = Codebook.trainCodebook(
                        RowBlock.wrap(dimension, 0, trainingKind.generateValues(random, 100, dimension)));
                CodeSegment segment = encodeWithCodebook(codebook, rows);
                CheckingSink.checkScan(
                        segment,
                        0,
                        2100,
                        sinks.stream().map(sink -> sink.continueWithRows(rows)).toList());
                QueryGenerator generator = new QueryGenerator(random, kind, rows);
                Query.Box box = generator.generateBox(-1, 1);
                CheckingSink.checkScan(
                        segment, 0, 2100, List.of(CheckingSink.createForBox(rows, box.lower(), box.upper())));
                sinks = List.of(
                        CheckingSink.createForNearest(rows, generator.generateVector(), 10),
                        CheckingSink.createForRadius(rows, generator.generateVector(), 100));
                CheckingSink.checkScan(segment, 0, 2100, sinks);
                CheckingSink.checkScan(
                        encodeWithCodebook(codebook, otherRows),
                        0,
                        100,
                        sinks.stream()
                                .map(sink -> sink.continueWithRows(otherRows))
                                .toList());
            }
        }
    }

    private static CodeSegment encodeWithCodebook(Codebook codebook, RowBlock rows) {
        SegmentEncoder encoder = new SegmentEncoder(new CodeSegment(codebook, true, rows.getRowCount()));
        encoder.enableAxisErrors();
        encoder.addRows(rows);
        CodeSegment segment =
                CodeSegment.fromBytes(codebook, encoder.getSegment().toBytes());
        segment.readAxisErrors(ByteBuffer.wrap(encoder.getSegment().getAxisErrorBytes()));
        return segment;
    }

    @ParameterizedTest
    @EnumSource
    void axisErrorBoundsEveryDecodedValue(InputKind kind) {
        SplittableRandom random = new SplittableRandom(kind.ordinal());
        for (int dimension : new int[] {1, 17, 64, 130}) {
            RowBlock rows = RowBlock.wrap(dimension, 0, kind.generateValues(random, 1100, dimension));
            for (InputKind trainingKind : InputKind.values()) {
                Codebook codebook = Codebook.trainCodebook(
                        trainingKind == kind
                                ? rows
                                : RowBlock.wrap(dimension, 0, trainingKind.generateValues(random, 100, dimension)));
                try (SegmentDecoder decoder = new SegmentDecoder(encodeWithCodebook(codebook, rows))) {
                    for (int row = 0; row < rows.getRowCount(); row++) {
                        assertThat(measureMaxDifference(copyRow(rows, row), decoder.decodeNextRow()))
                                .isLessThanOrEqualTo(decoder.getError());
                    }
                }
            }
        }
    }

    private static double measureMaxDifference(float[] row, float[] point) {
        return IntStream.range(0, row.length)
                .mapToDouble(axis -> Math.abs((double) row[axis] - point[axis]))
                .max()
                .orElseThrow();
    }

    @Test
    void probesOfSeveralPassesAreAllScanned() {
        RowBlock rows = RowBlock.wrap(512, 0, InputKind.CLUSTERS.generateValues(new SplittableRandom(1), 1100, 512));
        CodeBasis basis = CodeBasis.trainBasis(rows);
        List<CheckingSink> sinks = IntStream.range(0, 70)
                .mapToObj(row -> CheckingSink.createForNearest(rows, copyRow(rows, row), 3))
                .toList();
        CheckingSink.checkScan(CodeSegment.encodeRows(basis, rows), 0, rows.getRowCount(), sinks);
    }

    /** The pooled buffers keep the codes of the previous scan. */
    @ParameterizedTest
    @ValueSource(ints = {15, 16, 64, 129})
    void scansAlternateBetweenResidentAndPagedOutSegments(int dimension) {
        SplittableRandom random = new SplittableRandom(dimension);
        List<Runnable> scans = new ArrayList<>();
        for (int variant = 0; variant < 3; variant++) {
            RowBlock rows = RowBlock.wrap(dimension, 0, InputKind.CLUSTERS.generateValues(random, 2100, dimension));
            CodeBasis basis = CodeBasis.trainBasis(rows);
            CodeSegment encoded = CodeSegment.encodeRows(basis, rows);
            byte[] bytes = encoded.toBytes();
            CodeSegment segment = variant == 0 ? encoded : CodeSegment.fromBytes(Codebook.wrapBasis(basis), bytes);
            if (variant == 2) {
                segment.pageOutColumns(
                        reader -> assertThatCode(() -> reader.readFrom(new ArrayByteSource(bytes)))
                                .doesNotThrowAnyException(),
                        0);
            }
            scans.add(() -> CheckingSink.checkScan(
                    segment,
                    0,
                    rows.getRowCount(),
                    List.of(CheckingSink.createForRadius(
                            rows, copyRow(rows, random.nextInt(rows.getRowCount())), 20))));
        }
        for (Runnable first : scans) {
            for (Runnable second : scans) {
                first.run();
                second.run();
            }
        }
    }

    /**
     * Moves rows that the encoder does not sample to corners of cells, and probes each from a few units in the last place away, so
     * that only the rounding margins keep it.
     */
    public static void checkCellEdges(SplittableRandom random, int dimension) {
        RowBlock rows = RowBlock.wrap(dimension, 0, InputKind.CLUSTERS.generateValues(random, 15 * 512, dimension));
        CodeBasis basis = CodeBasis.trainBasis(rows);
        CodeSegment original = CodeSegment.encodeRows(basis, rows);
        List<float[]> vectors = new ArrayList<>();
        for (int row = 1; row < 200; row += 2) {
            float[] corner = new float[dimension];
            for (int axis = 0; axis < dimension; axis++) {
                corner[axis] = original.grid.computeCoordinate(axis, random.nextInt(-31, 32));
            }
            float[] restored = new float[CodeBasis.padDimension(dimension)];
            basis.restoreVector(corner, restored);
            float[] vector = new float[dimension];
            for (int axis = 0; axis < dimension; axis++) {
                float value = (float) (restored[axis] / original.normalization.scale()
                        + original.normalization.centre()[axis]);
                rows.getValues()[row * dimension + axis] = value;
                vector[axis] = value + random.nextInt(-2, 3) * Math.ulp(value);
            }
            vectors.add(vector);
        }
        CodeSegment segment = CodeSegment.encodeRows(basis, rows);
        assertThat(segment.grid.steps()).isEqualTo(original.grid.steps());
        CheckingSink.checkScan(
                segment,
                0,
                rows.getRowCount(),
                vectors.stream()
                        .map(vector -> CheckingSink.createForRadius(rows, vector, 1))
                        .toList());
    }

    static float[] copyRow(RowBlock rows, int row) {
        return Arrays.copyOfRange(rows.getValues(), row * rows.getDimension(), (row + 1) * rows.getDimension());
    }

    /** Checks random probes on random rows, and returns the serialized segment. */
    public static byte[] checkCodes(SplittableRandom random, InputKind kind, int rowCount, int dimension) {
        RowBlock rows = RowBlock.wrap(dimension, 0, kind.generateValues(random, rowCount, dimension));
        CodeBasis basis = CodeBasis.fromBytes(CodeBasis.trainBasis(rows).toBytes());
        byte[] bytes = CodeSegment.encodeRows(basis, rows).toBytes();
        QueryGenerator generator = new QueryGenerator(random, kind, rows);
        List<CheckingSink> sinks = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            int k = random.nextInt(1, Math.min(rowCount, 20) + 1);
            Query.Box box = generator.generateBox(-1, 1);
            sinks.add(CheckingSink.createForNearest(rows, generator.generateVector(), k));
            sinks.add(CheckingSink.createForRadius(rows, generator.generateVector(), k));
            sinks.add(CheckingSink.createForBox(rows, box.lower(), box.upper()));
        }
        int firstRow = random.nextBoolean() ? 0 : random.nextInt(rowCount);
        int endRow = random.nextBoolean() ? rowCount : random.nextInt(firstRow, rowCount + 1);
        CodeSegment segment = CodeSegment.fromBytes(Codebook.wrapBasis(basis), bytes);
        assertThat(segment.toBytes()).isEqualTo(bytes);
        CheckingSink.checkScan(segment, firstRow, endRow, sinks);
        return bytes;
    }
}

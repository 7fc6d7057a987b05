package org.gngtree.core.codes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.QueryGenerator;
import org.gngtree.core.shard.InputKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

    /** Checks random probes on random rows, and returns the serialized segment. */
    public static byte[] checkCodes(SplittableRandom random, InputKind kind, int rowCount, int dimension) {
        return checkRows(random, kind, RowBlock.wrap(dimension, 0, kind.generateValues(random, rowCount, dimension)));
    }

    private static byte[] checkRows(SplittableRandom random, InputKind kind, RowBlock rows) {
        CodeBasis basis = CodeBasis.fromBytes(CodeBasis.trainBasis(rows).toBytes());
        byte[] bytes = CodeSegment.encodeRows(basis, rows).toBytes();
        QueryGenerator generator = new QueryGenerator(random, kind, rows);
        int rowCount = rows.getRowCount();
        List<CheckingSink> sinks = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            int k = random.nextInt(1, Math.min(rowCount, 20) + 1);
            Query.Box box = generator.generateBox(-1, 1);
            sinks.add(CheckingSink.createForNearest(basis, rows, generator.generateVector(), k));
            sinks.add(CheckingSink.createForRadius(basis, rows, generator.generateVector(), k));
            sinks.add(CheckingSink.createForBox(basis, rows, box.lower(), box.upper()));
        }
        int firstRow = random.nextBoolean() ? 0 : random.nextInt(rowCount);
        int endRow = random.nextBoolean() ? rowCount : random.nextInt(firstRow, rowCount + 1);
        CodeSegment segment = CodeSegment.fromBytes(basis, bytes);
        assertThat(segment.toBytes()).isEqualTo(bytes);
        CheckingSink.checkScan(segment, firstRow, endRow, sinks);
        return bytes;
    }
}

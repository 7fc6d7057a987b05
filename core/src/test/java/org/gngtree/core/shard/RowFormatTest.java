package org.gngtree.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.RecordReader;
import org.gngtree.core.tree.Hyperbox;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes one leaf and compares every id and every value's bits after reading it in reverse order. */
class RowFormatTest {
    @ParameterizedTest
    @EnumSource
    void everyKindOfInputIsRestored(InputKind kind) throws IOException {
        for (int dimension : new int[] {1, 2, 7, 64, 301}) {
            for (int rowCount : new int[] {1, 2, 63, 64, 65, 200}) {
                assertRestored(TestIndex.generateRows(kind, rowCount, dimension));
            }
        }
    }

    @Test
    void clusteredRowsTakeUnderThreeBytesPerValue() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        float[] values = new float[500 * 64];
        for (int index = 0; index < values.length; index++) {
            values[index] = (float) random.nextGaussian(index % 64 / 8.0 - 4, 0.3);
        }
        assertThat(assertRestored(RowBlock.wrap(64, 0, values))).isLessThan(3 * 64);
    }

    /** The constant second axis takes no bits, so the record is smaller than a raw one unless a value misses its cell. */
    @Test
    void valuesBesideEveryCellBoundaryArePacked() throws IOException {
        SplittableRandom random = new SplittableRandom(2);
        for (int trial = 0; trial < 500; trial++) {
            int exponent = random.nextInt(-150, 125);
            float lower =
                    (float) Math.scalb(random.nextInt(-8, 8) * (trial % 2 == 0 ? 1 : random.nextDouble()), exponent);
            float upper = (float) (lower + Math.scalb(1.0, exponent - random.nextInt(-3, 26)));
            RowBlock rows = new RowBlock(2, 0);
            for (int boundary = 0; boundary <= 16; boundary++) {
                float value = (float) (lower + ((double) upper - lower) * boundary / 16);
                for (int step = -3; step <= 3; step++) {
                    float neighbour = Math.clamp(value + step * Math.ulp(value), lower, upper);
                    rows.addRow(rows.getRowCount(), new float[] {neighbour, trial % 3 == 0 ? -0f : 0f}, 0);
                }
            }
            assertThat(assertRestored(rows)).as("box %s to %s", lower, upper).isLessThanOrEqualTo(1 + Float.BYTES);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 255, 256, 1L << 32, 1L << 56, Long.MAX_VALUE - 7})
    void idRangeOfAnyWidthIsRestored(long idRange) throws IOException {
        RowBlock rows = new RowBlock(1, 2);
        rows.addRow(7, new float[] {-0f}, 0);
        rows.addRow(7 + idRange, new float[] {0f}, 0);
        assertRestored(rows);
    }

    /** The dimensions cover the scalar code, the SIMD kernel and both. Some cells hold both signs, and some have no width. */
    @ParameterizedTest
    @ValueSource(ints = {1, 21, 64})
    void decoderRejectsRecordWithTooFewBitsForItsCells(int dimension) {
        SplittableRandom random = new SplittableRandom(3);
        RowDecoder decoder = new RowDecoder(dimension);
        Hyperbox box = new Hyperbox(new float[dimension], new float[dimension]);
        byte[] codes = new byte[LeafCodes.getBytesPerRow(dimension)];
        byte[] record = new byte[dimension * Float.BYTES + Long.BYTES];
        float[] values = new float[dimension];
        for (int trial = 0; trial < 200; trial++) {
            random.nextBytes(codes);
            int bitCount = 0;
            for (int axis = 0; axis < dimension; axis++) {
                box.lower()[axis] = (float) random.nextGaussian();
                box.upper()[axis] = box.lower()[axis] + random.nextInt(4);
                bitCount += RowFormat.getBitCount(RowFormat.describeCell(
                        box.lower()[axis], box.upper()[axis], LeafCodes.getCode(codes, 0, 1, axis)));
            }
            decoder.locateCells(box, codes, 0, 1);
            assertThat(decoder.unpackValues(record, 0, bitCount, values)).isTrue();
            assertThat(decoder.unpackValues(record, 0, bitCount - 1, values)).isFalse();
        }
    }

    /** Returns the record size. */
    private static int assertRestored(RowBlock rows) throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        TreeNode root = TreeNode.createLeaf(0, rows, 0, rows.getRowCount());
        ShardWriter.write(file, TestIndex.INSTANCE_ID, List.of(new Subtree(root, rows)));
        try (Shard shard = Shard.open(new ArrayByteSource(file.toByteArray()), TestIndex.INSTANCE_ID, false)) {
            StoredSubtree subtree = shard.getSubtrees().getFirst();
            LeafRows stored = subtree.openRows(subtree.getRoot(), subtree.loadCodes(subtree.getRoot(), null));
            RecordReader reader = new RecordReader();
            float[] values = new float[rows.getDimension()];
            for (int row = rows.getRowCount() - 1; row >= 0; row--) {
                stored.loadRows(reader, row, row + 1);
                assertThat(stored.decodeRow(reader, new RowDecoder(values.length), row, values))
                        .isEqualTo(rows.getIds()[row]);
                assertThat(values)
                        .isEqualTo(
                                Arrays.copyOfRange(rows.getValues(), row * values.length, (row + 1) * values.length));
            }
            return stored.getRowSize();
        }
    }
}

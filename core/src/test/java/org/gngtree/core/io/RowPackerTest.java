package org.gngtree.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.junit.jupiter.api.Test;

class RowPackerTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final RowPacker packer = new RowPacker();

    /** Mixes values of one magnitude with a varying share of zeros and arbitrary bit patterns, to cover patches and raw runs. */
    @Test
    void restoresEveryBitOfValuesAndIds() {
        for (int trial = 0; trial < 400; trial++) {
            int dimension = 1 + random.nextInt(130);
            double outlierShare = trial % 4 == 0 ? 0 : Math.pow(random.nextDouble(), 3);
            float magnitude = Math.scalb(1f, random.nextInt(-149, 128));
            RowBlock rows = new RowBlock(dimension, 0);
            float[] row = new float[dimension];
            for (int count = trial % 150; count > 0; count--) {
                for (int axis = 0; axis < dimension; axis++) {
                    row[axis] =
                            random.nextDouble() < outlierShare ? drawOutlier() : random.nextFloat(-1, 1) * magnitude;
                }
                rows.addRow(random.nextLong() >>> random.nextInt(1, Long.SIZE), row, 0);
            }
            ByteBuffer buffer = packRows(rows);
            RowBlock actual = RowBlock.wrap(dimension, 7, row);
            RowBlock expected = RowBlock.wrap(dimension, 7, row.clone());
            expected.addRows(rows);

            packer.unpackRows(buffer, actual);

            assertThat(buffer.remaining()).isZero();
            assertThat(Arrays.mismatch(serializeRows(actual), serializeRows(expected)))
                    .isEqualTo(-1);
        }
    }

    @Test
    void packsOrdinaryValuesInto27Bits() {
        float[] values = new float[1000 * 64];
        for (int index = 0; index < values.length; index++) {
            values[index] = (float) random.nextGaussian();
        }

        assertThat(packRows(RowBlock.wrap(64, 1L << 40, values)).remaining()).isLessThan(1000 * 218);
    }

    private float drawOutlier() {
        float value = Float.intBitsToFloat(random.nextInt());
        return Float.isFinite(value) && random.nextBoolean() ? value : Math.copySign(0f, value);
    }

    private ByteBuffer packRows(RowBlock rows) {
        ByteBuffer buffer = Buffers.allocate(RowPacker.getMaxSize(rows.getRowCount(), rows.getDimension()));
        packer.packRows(rows, buffer);
        return buffer.flip();
    }

    private static byte[] serializeRows(RowBlock rows) {
        return Buffers.encode(rows.getSerializedSize(), rows::writeTo);
    }
}

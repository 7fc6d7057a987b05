package org.gngtree.cluster.build.train;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.RowPacker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SamplePieceTest {
    private static final int DIMENSION = 64;

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1, true", "70, false", "70, true"})
    void aPieceIsReadBackExactly(int rowCount, boolean packsRows) {
        SamplePiece piece = createPiece(rowCount);
        RowPacker packer = packsRows ? new RowPacker() : null;
        ByteBuffer buffer = Buffers.wrap(piece.toBytes(packer));

        assertThat(SamplePiece.readFrom(buffer, DIMENSION, packer))
                .usingRecursiveComparison()
                .isEqualTo(piece);
        assertThat(buffer.hasRemaining()).isFalse();
    }

    @Test
    void packingSavesASeventhOfAPieceOfSixtyRows() {
        SamplePiece piece = createPiece(60);

        assertThat(piece.toBytes(null)).hasSize(4 + 60 * (8 + 4 * DIMENSION + 4) + 8);
        assertThat(piece.toBytes(new RowPacker())).hasSizeLessThan(piece.toBytes(null).length * 6 / 7);
    }

    private static SamplePiece createPiece(int rowCount) {
        SplittableRandom random = new SplittableRandom(1);
        float[] values = new float[rowCount * DIMENSION];
        for (int index = 0; index < values.length; index++) {
            values[index] = (float) random.nextGaussian();
        }
        return new SamplePiece(
                RowBlock.wrap(DIMENSION, 1L << 31, values),
                random.ints(rowCount, 0, 32).toArray(),
                1L << 32);
    }
}

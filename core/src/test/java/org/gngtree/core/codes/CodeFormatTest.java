package org.gngtree.core.codes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.Checksums;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodeFormatTest {
    private static final RowBlock ROWS = generateRows();
    private static final CodeBasis BASIS = CodeBasis.trainBasis(ROWS);
    private static final CodeSegment SEGMENT = CodeSegment.encodeRows(BASIS, ROWS);

    /** A lost index file is recomputed bit for bit, so any change of the encoder needs a new index format. */
    @Test
    void theEncodedBytesAreFixed() {
        CRC32C checksum = new CRC32C();
        checksum.update(BASIS.toBytes());
        checksum.update(SEGMENT.toBytes());
        assertThat(SEGMENT.toBytes()).hasSize(8 + 12 * 64 + 1100 + 18 * (32 + 48 * 64));
        assertThat(checksum.getValue()).isEqualTo(757_463_248L);
    }

    /** With this seed, summing one row's squared offsets by vector lane gives another error byte. The checksum is that of the sum in axis order. */
    @Test
    void anErrorAtTheBoundaryOfTwoBytesIsSummedInAxisOrder() {
        SplittableRandom random = new SplittableRandom(165);
        float[] values = new float[4096 * 64];
        for (int index = 0; index < values.length; index++) {
            values[index] = random.nextFloat();
        }

        byte[] bytes = CodeSegment.encodeRows(CodeBasis.trainBasis(new RowBlock(64, 0)), RowBlock.wrap(64, 0, values))
                .toBytes();

        assertThat(Checksums.computeCrc(bytes, 0, bytes.length)).isEqualTo(-340_935_759);
    }

    @Test
    void errorsAreRoundedUp() {
        CodeSegment segment = new CodeSegment(SEGMENT.codebook, false, 1);
        for (float error = 0x1p-20f; error < 100; error *= 1.01f) {
            segment.setError(0, error);
            assertThat(segment.getError(0)).isGreaterThan(error);
            assertThat(Float.isFinite(segment.getError(0))).isEqualTo(error < CodeSegment.MAX_FINITE_ERROR);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "0, 0, row count",
        "0, 32769, row count",
        "0, 1099, must have",
        "4, 161, exponent",
        "8, -1, centre",
        "12, 0, grid"
    })
    void aMalformedSegmentIsRejected(int offset, int value, String expectedMessage) {
        byte[] bytes = replaceInt(SEGMENT.toBytes(), offset, value);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> CodeSegment.fromBytes(Codebook.wrapBasis(BASIS), bytes))
                .withMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"0, 63, dimension", "4, -1, orthogonal", "4, 0x3f800000, orthogonal"})
    void aMalformedBasisIsRejected(int offset, int value, String expectedMessage) {
        byte[] bytes = replaceInt(BASIS.toBytes(), offset, value);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> CodeBasis.fromBytes(bytes))
                .withMessageContaining(expectedMessage);
    }

    @Test
    void truncatedHeadersAreRejected() {
        byte[] bytes = Arrays.copyOf(SEGMENT.toBytes(), 3);
        assertThatIllegalArgumentException().isThrownBy(() -> CodeBasis.fromBytes(bytes));
        assertThatIllegalArgumentException().isThrownBy(() -> CodeSegment.fromBytes(Codebook.wrapBasis(BASIS), bytes));
    }

    private static byte[] replaceInt(byte[] bytes, int offset, int value) {
        return ByteBuffer.wrap(bytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(offset, value)
                .array();
    }

    private static RowBlock generateRows() {
        Random random = new Random(1);
        float[] values = new float[1100 * 64];
        for (int index = 1; index < values.length; index++) {
            values[index] = values[index - 1] / 2 + random.nextFloat();
        }
        return RowBlock.wrap(64, 0, values);
    }
}

package org.gngtree.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.gngtree.core.data.Buffers;
import org.junit.jupiter.api.Test;

class ExponentCoderTest {
    /** Each step replaces one exponent, so a group passes from 64 equal exponents through mixtures to 64 others. */
    @Test
    void restoresGroupsFromCodesOfTheStatedLengths() {
        SplittableRandom random = new SplittableRandom(1);
        BitStream stream = new BitStream();
        int[] words = new int[ExponentCoder.GROUP_WORD_COUNT];
        int expectedBitCount = Long.SIZE * ExponentCoder.getCodeBits(0);
        for (int exponent : random.ints(200, 0, 16).toArray()) {
            for (int index = 0; index < Long.SIZE; index++) {
                int shift = 4 * (index % 8);
                int previous = (words[index / 8] >>> shift) & 15;
                words[index / 8] ^= (previous ^ exponent) << shift;
                expectedBitCount += ExponentCoder.getCodeBits(exponent) - ExponentCoder.getCodeBits(previous);

                stream.startWriting(Long.SIZE * ExponentCoder.MAX_CODE_BITS);
                ExponentCoder.encodeGroup(words, 0, stream);
                assertThat(stream.getByteCount()).isEqualTo(Math.ceilDiv(expectedBitCount, Byte.SIZE));
                assertThat(decodeGroup(stream)).isEqualTo(words);
            }
        }
    }

    private static int[] decodeGroup(BitStream stream) {
        ByteBuffer buffer = Buffers.allocate(1 + stream.getByteCount());
        stream.writeTo(buffer);
        BitStream input = new BitStream();
        input.startReading(buffer.flip());
        int[] words = new int[ExponentCoder.GROUP_WORD_COUNT];
        ExponentCoder.decodeGroup(input, words, 0);
        return words;
    }
}

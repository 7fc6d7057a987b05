package org.gngtree.core.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.junit.jupiter.api.Test;

class ReadAheadSourceTest {
    @Test
    void readsAnyRangeAcrossWindows() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        byte[] contents = new byte[2 * AlignedBuffer.CAPACITY_BYTES + 1001];
        random.nextBytes(contents);

        try (ByteSource source = new ReadAheadSource(new ArrayByteSource(contents))) {
            for (int trial = 0; trial < 200; trial++) {
                int position = random.nextInt(contents.length);
                int length = Math.min(contents.length - position, random.nextInt(1 << random.nextInt(24)));
                ByteBuffer actual = ByteBuffer.allocate(length);
                source.readFully(position, actual);
                assertThat(actual.flip()).isEqualTo(ByteBuffer.wrap(contents, position, length));
            }
            assertThatThrownBy(() -> source.readFully(contents.length - 1, ByteBuffer.allocate(2)))
                    .isInstanceOf(CorruptDataException.class);
        }
    }
}

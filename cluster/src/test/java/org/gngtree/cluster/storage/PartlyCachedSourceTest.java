package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Random;
import org.gngtree.core.data.ByteSource;
import org.junit.jupiter.api.Test;

class PartlyCachedSourceTest {
    private static final int UNIT_SIZE = 1028;
    private static final int EVICTED_POSITION = 3 << 20;

    private final byte[] contents = new byte[7 << 20];

    @Test
    void onlyTheRangeWithAnEvictedPageBypassesThePageCache() throws IOException {
        new Random(1).nextBytes(contents);
        CountingSource cached = new CountingSource();
        CountingSource uncached = new CountingSource();
        ByteBuffer visited = ByteBuffer.allocate(contents.length).put(contents, 0, 100);

        try (ByteSource source = new PartlyCachedSource(cached, () -> uncached)) {
            source.visitPieces(100, contents.length, UNIT_SIZE, (position, piece) -> {
                assertThat(position).isEqualTo(visited.position());
                assertThat((position - 100) % UNIT_SIZE).isZero();
                visited.put(piece);
            });
        }

        assertThat(visited.array()).isEqualTo(contents);
        assertThat(uncached.byteCount).isEqualTo((2 << 20) / UNIT_SIZE * UNIT_SIZE);
        assertThat(cached.isClosed && uncached.isClosed).isTrue();
    }

    private final class CountingSource implements ByteSource {
        private int byteCount;
        private boolean isClosed;

        @Override
        public long getSize() {
            return contents.length;
        }

        @Override
        public void readFully(long position, ByteBuffer destination) {
            byteCount += destination.remaining();
            destination.put(contents, (int) position, destination.remaining());
        }

        @Override
        public boolean isRangeCached(long position, long size) {
            return EVICTED_POSITION < position || EVICTED_POSITION >= position + size;
        }

        @Override
        public void close() {
            isClosed = true;
        }
    }
}

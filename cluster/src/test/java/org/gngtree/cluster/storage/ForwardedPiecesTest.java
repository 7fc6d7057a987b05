package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.system.SystemScheduler;
import org.junit.jupiter.api.Test;

class ForwardedPiecesTest {
    private static final int PIECE_BYTES = 1024;

    @Test
    void newestPiecesAreRetainedWithinAQuarterOfThePool() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            MemoryBudget memory = new MemoryBudget(scheduler, 1 << 20);
            ForwardedPieces<Integer> pieces = new ForwardedPieces<>(scheduler, memory);
            for (int index = 0; index < 1000; index++) {
                pieces.getPiece(index, () -> ByteBuffer.allocate(PIECE_BYTES));
            }

            assertThat(sumReservedBytes(memory)).isEqualTo(memory.getLimitBytes(MemoryPool.TRANSFERS) / 4);
            assertThat(pieces.getPiece(999, () -> ByteBuffer.allocate(0)).capacity())
                    .isEqualTo(PIECE_BYTES);
            assertThat(pieces.getPiece(0, () -> ByteBuffer.allocate(0)).capacity())
                    .isZero();
            pieces.removePieces(_ -> true);
            assertThat(sumReservedBytes(memory)).isZero();
        }
    }

    private static long sumReservedBytes(MemoryBudget memory) {
        return memory.listUsage().stream()
                .mapToLong(MemoryBudget.Usage::reservedBytes)
                .sum();
    }
}

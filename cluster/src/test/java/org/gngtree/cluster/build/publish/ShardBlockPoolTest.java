package org.gngtree.cluster.build.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import org.gngtree.cluster.query.ManualScheduler;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.core.data.RowBlock;
import org.junit.jupiter.api.Test;

/** K752: each block of a shard is a humongous allocation, which can need a full collection. */
class ShardBlockPoolTest {
    private static final int DIMENSION = 4;
    private static final int TARGET_ROW_COUNT = 1000;
    private static final long HEAP_BYTES = 1 << 20;

    private final MemoryBudget memory = new MemoryBudget(new ManualScheduler(), HEAP_BYTES);
    private final ShardBlockPool pool = new ShardBlockPool(memory, 2, new WorkCounters());

    @Test
    void shardsOfUnequalSizesShareOneArray() {
        RowBlock block = acquireBlock(100);
        float[] values = block.getValues();
        for (int rowCount : new int[] {1250, 100, 1100, 600}) {
            block.addRow(1, new float[DIMENSION], 0);
            block.requirePayloads();
            pool.releaseBlock(block);

            block = acquireBlock(rowCount);

            assertThat(block.getValues()).isSameAs(values);
            assertThat(block.getRowCount()).isZero();
            assertThat(block.findPayloads()).isNull();
        }
    }

    @Test
    void otherShardsGetBlocksOfTheirOwnSize() {
        pool.releaseBlock(acquireBlock(100));
        RowBlock largeBlock = acquireBlock(1251);
        assertThat(largeBlock.getIds()).hasSize(1251);
        pool.releaseBlock(largeBlock);
        assertThat(pool.acquireBlock(DIMENSION + 1, 100, TARGET_ROW_COUNT).getDimension())
                .isEqualTo(DIMENSION + 1);
    }

    @Test
    void freeBlockOutlastsCollectionsUntilItsMemoryIsNeeded() {
        WeakReference<float[]> values = releaseNewBlock();
        pool.trimBlocks();
        System.gc();
        assertThat(values.refersTo(null)).isFalse();

        memory.openReservation(MemoryPool.SHARD_CACHE).forceResize(memory.getLimitBytes(MemoryPool.SHARD_CACHE));
        pool.trimBlocks();
        System.gc();
        assertThat(values.refersTo(null)).isTrue();
    }

    @Test
    void droppedBlockIsCollected() {
        WeakReference<float[]> values = releaseNewBlock();
        pool.dropBlocks();
        System.gc();
        assertThat(values.refersTo(null)).isTrue();
    }

    private WeakReference<float[]> releaseNewBlock() {
        RowBlock block = acquireBlock(TARGET_ROW_COUNT);
        pool.releaseBlock(block);
        return new WeakReference<>(block.getValues());
    }

    private RowBlock acquireBlock(int rowCount) {
        return pool.acquireBlock(DIMENSION, rowCount, TARGET_ROW_COUNT);
    }
}

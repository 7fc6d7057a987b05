package org.gngtree.cluster.build.workspace;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.query.ManualScheduler;
import org.gngtree.core.data.RowBlock;
import org.junit.jupiter.api.Test;

/** K752: each block of a shard is a humongous allocation, which starts a marking cycle and can end in a full collection. */
class RowBlockPoolTest {
    private final ManualScheduler scheduler = new ManualScheduler();
    private final RowBlockPool pool = RowBlockPool.createForShards(4, scheduler);

    @Test
    void shardsOfUnequalSizesShareOneBlock() {
        RowBlock block = pool.acquireBlock(1000);
        for (int rowCount : new int[] {1250, 100, 1100, 600, 1000}) {
            pool.releaseBlock(block);
            assertThat(pool.acquireBlock(rowCount)).isSameAs(block);
        }
        pool.releaseBlock(block);
        assertThat(pool.acquireBlock(1251).getIds()).hasSizeGreaterThan(1250);
    }

    @Test
    void freeBlockOutlastsCollectionsUntilItsTimeout() {
        CompletableFuture<CompletableFuture<Void>> timer = scheduler.watchNextTimer();
        WeakReference<RowBlock> block = releaseNewBlock();
        System.gc();
        assertThat(block.refersTo(null)).isFalse();

        timer.join().complete(null);
        System.gc();
        assertThat(block.refersTo(null)).isTrue();
    }

    private WeakReference<RowBlock> releaseNewBlock() {
        RowBlock block = pool.acquireBlock(1000);
        pool.releaseBlock(block);
        return new WeakReference<>(block);
    }
}

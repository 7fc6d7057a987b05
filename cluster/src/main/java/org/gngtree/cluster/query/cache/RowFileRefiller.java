package org.gngtree.cluster.query.cache;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rows.InputRows;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.rows.RowFileAssembler;
import org.gngtree.core.rows.RowFileFormat;
import org.gngtree.core.rows.RowFileWriter;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.ShardSummary;

/**
 * Rewrites the row files that this worker lacks for the shards that it answers for, from the input chunks and as background
 * work. Nothing waits for it: searches read from the chunks meanwhile. Used by one thread.
 */
public final class RowFileRefiller {
    /** Outlasts a builder's own write and a temporary placement. It is also the pause after a failed attempt. */
    private static final Duration REFILL_DELAY = Duration.ofSeconds(30);

    /** Outlasts the restart of the first replica's machine. */
    private static final Duration SUBSTITUTE_REFILL_DELAY = Duration.ofSeconds(90);

    /** The fetched rows, the assembler's copy, and two copies of their encoded form. */
    private static final int BATCH_COPY_COUNT = 4;

    private final NodeContext node;
    private final BlobStore store;
    private final ShardCache shards;
    private final ShardRoles roles;
    private final InputRows inputRows;
    private final CellFileRefiller cellRefiller;

    /** When each index file was first seen without its row file. */
    private final Map<String, Long> missingNanoTimes = new HashMap<>();

    public RowFileRefiller(
            NodeContext node,
            BlobStore store,
            ShardCache shards,
            ShardRoles roles,
            InputRows inputRows,
            CellFileRefiller cellRefiller) {
        this.cellRefiller = cellRefiller;
        this.node = node;
        this.store = store;
        this.shards = shards;
        this.roles = roles;
        this.inputRows = inputRows;
    }

    /** Refills the row files that have been missing for the delay, one at a time. */
    public void refillRowFiles() {
        SortedSet<String> indexNames = store.listIntactNames(BlobKind.INDEX);
        indexNames.removeIf(name -> !lacksRowFile(name));
        missingNanoTimes.keySet().retainAll(indexNames);
        for (String name : indexNames) {
            long missingNanoTime =
                    missingNanoTimes.computeIfAbsent(name, _ -> node.scheduler().getNanoTime());
            Duration delay = roles.isFirstReplica(name) ? REFILL_DELAY : SUBSTITUTE_REFILL_DELAY;
            if (node.tasks().hasElapsed(missingNanoTime, delay) && lacksRowFile(name)) {
                missingNanoTimes.remove(name);
                Tasks.tryAction(
                        "Refilling the rows of " + name,
                        () -> writeRowFile(name, shards.useShard(name, this::copyLayout)));
            }
        }
    }

    private boolean lacksRowFile(String indexName) {
        return !store.isIntact(BlobNames.getSiblingName(indexName, BlobKind.ROWS)) && roles.needsRowFile(indexName);
    }

    /** A refill takes too long to keep the index in the cache. */
    private ShardLayout copyLayout(ShardIndex shard) {
        return node.scheduler()
                .runWork(
                        Scheduler.WorkClass.EXPENSIVE_QUERY,
                        () -> new ShardLayout(
                                shard.getDimension(), shard.getSummary(), shard.getIds(0, shard.getRowCount())));
    }

    /** Returns false if the file has become unnecessary meanwhile. */
    private boolean writeRowFile(String indexName, ShardLayout shard) {
        String rowsName = BlobNames.getSiblingName(indexName, BlobKind.ROWS);
        BuildKey build = node.getCatalog().getBuildKey(BlobNames.getOwnerId(indexName));
        RowFileFormat format = node.getCatalog().requireBuild(build.id()).resolveRowFileFormat();
        long rowBytes = (long) shard.dimension * Float.BYTES;
        int batchRowCount = Math.clamp(node.settings().transferBytes() / (rowBytes + Long.BYTES), 1, shard.ids.length);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (var _ = node.memory()
                        .reserveBytes(
                                MemoryPool.BACKGROUND_SEARCHES,
                                BATCH_COPY_COUNT * (rowBytes + Long.BYTES) * batchRowCount
                                        + (long) Long.BYTES * shard.ids.length);
                TemporaryFile file =
                        store.createTemporaryFile(RowFileWriter.estimateFileSize(shard.ids.length, shard.dimension))) {
            RowFileAssembler assembler = runStep(
                    file, output, () -> new RowFileAssembler(output, rowsName, format, shard.summary, shard.ids));
            for (int row = 0; row < shard.ids.length; row += batchRowCount) {
                if (!lacksRowFile(indexName)) {
                    return false;
                }
                int remainingRowCount = shard.ids.length - row;
                RowBlock rows = inputRows.readRows(
                        build, Arrays.copyOfRange(shard.ids, row, row + Math.min(batchRowCount, remainingRowCount)));
                runStep(file, output, () -> {
                    assembler.addRows(rows);
                    if (remainingRowCount <= batchRowCount) {
                        assembler.finishFile();
                    }
                    return true;
                });
            }
            file.commitAs(rowsName);
        }
        cellRefiller.writeCellFile(indexName);
        return true;
    }

    /** Runs {@code step} as background work, and moves what it has written from {@code output} to {@code file}. */
    private <T> T runStep(TemporaryFile file, ByteArrayOutputStream output, Scheduler.Work<T> step) {
        T result = node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, step);
        file.appendBytes(ByteBuffer.wrap(output.toByteArray()));
        output.reset();
        return result;
    }

    private record ShardLayout(int dimension, ShardSummary summary, long[] ids) {}
}

package org.gngtree.cluster.build.source;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gngtree.cluster.edit.Corrections;
import org.gngtree.cluster.query.cache.ShardCache;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.attributes.PayloadSize;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.frames.ShardAttributes;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.rows.RowFile;
import org.jspecify.annotations.Nullable;

/** Reads a slice of a row file, without the rows of removed files and the deleted ones. The shard's index supplies the payloads. */
final class RowFileReader implements PartitionReader {
    /** A pull reads page by page, and each page would wait in the background pool for work that takes seconds. */
    private static final Scheduler.WorkClass WORK_CLASS = Scheduler.WorkClass.SOURCE;

    private final SourceFiles files;
    private final SourceInput input;
    private final SourceVersion version;
    private final RowFileSlice slice;
    private final LiveChunks chunks;

    /** Has the rows of the shard supplied by the chunks from now on. */
    private final Runnable failureReporter;

    /** Null until the ids of the slice have been read. */
    private volatile @Nullable DeadRows deadRows;

    private volatile @Nullable PayloadSize payloadSize;

    /** Its source is closed. It saves each later read those of the header and the trailer. */
    private volatile @Nullable RowFile openedFile;

    RowFileReader(
            SourceFiles files,
            SourceInput input,
            SourceVersion version,
            RowFileSlice slice,
            LiveChunks chunks,
            Runnable failureReporter) {
        this.files = files;
        this.input = input;
        this.version = version;
        this.slice = slice;
        this.chunks = chunks;
        this.failureReporter = failureReporter;
    }

    @Override
    public InputChecksum streamRows(int preferredRowCount, Consumer<RowBlock> visitor) {
        List<InputChecksum> checksums = new ArrayList<>();
        reportFailure(() -> {
            streamValues(selectLiveRows(), preferredRowCount, block -> {
                checksums.add(chunks.sumRows(block));
                visitor.accept(block);
            });
            checksums.add(new InputChecksum(0, 0, computeAttributeChecksum() + computeCorrectionChecksum()));
        });
        return checksums.stream().reduce(InputChecksum.EMPTY, InputChecksum::addChecksum);
    }

    @Override
    public void attachPayloads(int[] rowIndexes, RowBlock block) {
        if (rowIndexes.length > 0 && hasPayloads()) {
            int firstRow = block.getRowCount() - rowIndexes.length;
            RowBlock payloads =
                    new PayloadBuffer(Arrays.copyOfRange(block.getIds(), firstRow, block.getRowCount())).getRows();
            reportFailure(() -> loadCorrectedPayloads(locateRows(rowIndexes), payloads));
            files.node().scheduler().runWork(WORK_CLASS, () -> {
                block.copyPayloads(payloads, 0, firstRow, rowIndexes.length);
                return true;
            });
        }
    }

    @Override
    public void readRows(int[] rowIndexes, Consumer<RowBlock> visitor) {
        if (rowIndexes.length > 0) {
            reportFailure(() -> streamWithPayloads(loadIds(locateRows(rowIndexes)), visitor));
        }
    }

    @Override
    public PayloadSize measurePayloads() {
        if (payloadSize == null) {
            reportFailure(() -> payloadSize = hasPayloads() ? computePayloadSize() : PayloadSize.EMPTY);
        }
        return Objects.requireNonNull(payloadSize);
    }

    private PayloadSize computePayloadSize() {
        ShardAttributes attributes = loadAttributes();
        Corrections corrections = files.edits().loadCorrections(version.laterEdits());
        long[] ids = corrections.isEmpty() ? new long[0] : selectLiveRows().ids;
        return files.node()
                .scheduler()
                .runWork(
                        WORK_CLASS,
                        () -> attributes
                                .measureRows(slice.firstRow(), slice.rowCount())
                                .addValues(corrections.measureValues(ids)));
    }

    /** No other worker can read this partition, so the cause does not matter. */
    private void reportFailure(Runnable read) {
        try {
            read.run();
        } catch (RuntimeException error) {
            failureReporter.run();
            throw error;
        }
    }

    private Selection selectLiveRows() {
        Selection all = loadIds(RowGroups.createRange(slice.firstRow(), slice.rowCount()));
        return files.node().scheduler().runWork(Scheduler.WorkClass.BACKGROUND, () -> {
            int[] rows = all.rows;
            long[] ids = all.ids;
            IntStream.Builder deadIndexes = IntStream.builder();
            int liveCount = 0;
            for (int index = 0; index < rows.length; index++) {
                if (chunks.containsId(ids[index])) {
                    rows[liveCount] = rows[index];
                    ids[liveCount++] = ids[index];
                } else {
                    deadIndexes.add(index);
                }
            }
            deadRows = new DeadRows(deadIndexes.build().toArray());
            return liveCount == rows.length
                    ? all
                    : new Selection(Arrays.copyOf(rows, liveCount), Arrays.copyOf(ids, liveCount));
        });
    }

    private DeadRows getDeadRows() {
        if (deadRows == null) {
            selectLiveRows();
        }
        return Objects.requireNonNull(deadRows);
    }

    /** Returns the row indexes in the shard of live rows of the slice. */
    private int[] locateRows(int[] liveIndexes) {
        DeadRows dead = getDeadRows();
        int[] rows = new int[liveIndexes.length];
        for (int index = 0, deadCount = 0; index < rows.length; index++) {
            while (deadCount < dead.indexes.length && dead.indexes[deadCount] <= liveIndexes[index] + deadCount) {
                deadCount++;
            }
            rows[index] = slice.firstRow() + liveIndexes[index] + deadCount;
        }
        return rows;
    }

    private Selection loadIds(int[] rows) {
        String name = version.key().getRowsName(slice.shardIndex());
        long[] storedIds = files.store().readBulk(name, WORK_CLASS, source -> {
            RowFile file = openFile(source, name);
            return file.hasIds() ? file.readIds(rows) : new long[0];
        });
        if (storedIds.length > 0) {
            return new Selection(rows, storedIds);
        }
        long[] ids = files.shards()
                .useShard(
                        version.key().getIndexName(slice.shardIndex()),
                        shard -> files.node()
                                .scheduler()
                                .runWork(
                                        Scheduler.WorkClass.EXPENSIVE_QUERY,
                                        () -> Arrays.stream(rows)
                                                .mapToLong(shard::getId)
                                                .toArray()));
        return new Selection(rows, ids);
    }

    private boolean hasPayloads() {
        return !input.columns().isEmpty()
                && version.manifest().getSummary(slice.shardIndex()).getFormat().hasColumns();
    }

    /** The slices of a shard are used or replaced together, so the first one contributes the checksum of all, and each subtracts its dead rows. */
    private long computeAttributeChecksum() {
        if (!hasPayloads()) {
            return 0;
        }
        long checksum = slice.firstRow() == 0
                ? version.manifest().getSummary(slice.shardIndex()).getAttributeChecksum()
                : 0;
        int[] rows = Arrays.stream(getDeadRows().indexes)
                .map(index -> slice.firstRow() + index)
                .toArray();
        return rows.length == 0
                ? checksum
                : checksum - loadPayloads(rows, new PayloadBuffer(loadIds(rows).ids).getRows());
    }

    /** Returns what the corrections of live rows add to {@link #computeAttributeChecksum}. */
    private long computeCorrectionChecksum() {
        Corrections corrections = files.edits().loadCorrections(version.laterEdits());
        if (corrections.isEmpty() || !hasPayloads()) {
            return 0;
        }
        Selection live = selectLiveRows();
        int[] indexes = files.node()
                .scheduler()
                .runWork(
                        Scheduler.WorkClass.BACKGROUND,
                        () -> corrections.selectRows(live.ids.length, index -> live.ids[index]).stream()
                                .toArray());
        return indexes.length == 0
                ? 0
                : loadCorrectedPayloads(
                        Arrays.stream(indexes).map(index -> live.rows[index]).toArray(),
                        new PayloadBuffer(Arrays.stream(indexes)
                                        .mapToLong(index -> live.ids[index])
                                        .toArray())
                                .getRows());
    }

    /** Returns what the corrections add to the checksum of the attributes. */
    private long loadCorrectedPayloads(int[] rows, RowBlock destination) {
        loadPayloads(rows, destination);
        return files.correctPayloads(files.edits().loadCorrections(version.laterEdits()), destination, input);
    }

    private void streamWithPayloads(Selection selection, Consumer<RowBlock> visitor) {
        if (hasPayloads()) {
            PayloadBuffer payloads = new PayloadBuffer(selection.ids);
            loadCorrectedPayloads(selection.rows, payloads.getRows());
            streamValues(selection, 0, payloads.attachBefore(visitor));
        } else {
            streamValues(selection, 0, visitor);
        }
    }

    /** Returns the checksum of the attributes. */
    private long loadPayloads(int[] rows, RowBlock destination) {
        ShardAttributes attributes = loadAttributes();
        return files.node()
                .scheduler()
                .runWork(WORK_CLASS, () -> attributes.attachPayloads(rows, input.columns(), destination));
    }

    /** The lease ends before the frames are decoded, because queries may wait for it while background work waits for them. */
    private ShardAttributes loadAttributes() {
        try (ShardCache.Lease lease =
                Tasks.joinUnwrapped(files.shards().acquireShard(version.key().getIndexName(slice.shardIndex())))) {
            return new ShardAttributes(lease.getShard(), lease::loadColumn).loadColumns(input.columns());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private void streamValues(Selection selection, int preferredRowCount, Consumer<RowBlock> visitor) {
        if (selection.rows.length == 0) {
            return;
        }
        String name = version.key().getRowsName(slice.shardIndex());
        int blockRowCount = Math.min(
                ChunkReader.chooseBlockRowCount(preferredRowCount, input.dimension()),
                selection.rows[selection.rows.length - 1] - selection.rows[0] + 1);
        files.store().readBulk(name, WORK_CLASS, source -> {
            openFile(source, name).streamRows(selection.rows, selection.ids, blockRowCount, visitor);
            return true;
        });
    }

    private RowFile openFile(ByteSource source, String name) throws IOException {
        RowFile file = openedFile;
        if (file == null) {
            file = RowFile.open(source, name, version.manifest().getSummary(slice.shardIndex()));
            openedFile = file;
        }
        return file.withSource(source);
    }

    /** Ascending row indexes of the shard, and their ids. */
    private record Selection(int[] rows, long[] ids) {}

    /** The ascending indexes in the slice of the rows that are not live. */
    private record DeadRows(int[] indexes) {}
}

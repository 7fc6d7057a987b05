package org.gngtree.cluster.build.source;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.column.ChunkColumnService;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.ChunkReader;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.attributes.AttributeChecksum;
import org.gngtree.core.attributes.PayloadDecoder;
import org.gngtree.core.attributes.PayloadSize;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.RowBlock;
import org.jspecify.annotations.Nullable;

/** Reads a slice of a chunk: all its rows, or with a {@code selector} those that replace lost row files. */
record ChunkSliceReader(
        SourceFiles files,
        SourceInput input,
        Partition slice,
        @Nullable LostRowSelector selector) implements PartitionReader {
    @Override
    public InputChecksum streamRows(int preferredRowCount, Consumer<RowBlock> visitor) {
        Chunk chunk = slice.chunk();
        List<InputChecksum> checksums = new ArrayList<>();
        Consumer<RowBlock> consumer = block -> {
            checksums.add(InputChecksum.sumRows(chunk, block));
            visitor.accept(block);
        };
        if (selector != null) {
            consumer = selectLostRows(selector, checksums::add, consumer);
        }
        if (!input.columns().isEmpty() && chunk.hasValues()) {
            PayloadBuffer payloads = new PayloadBuffer(readIds());
            long attributeChecksum = new ChunkColumnService(files.node())
                    .attachPayloads(input.buildId(), chunk, input.columns(), payloads.getRows());
            attributeChecksum += files.correctPayloads(files.edits().loadCorrections(chunk), payloads.getRows(), input);
            checksums.add(new InputChecksum(0, 0, selector == null ? attributeChecksum : 0));
            consumer = payloads.attachBefore(consumer);
        }
        streamBlocks(Math.max(preferredRowCount, selector == null ? 0 : selector.getPreferredRowCount()), consumer);
        return checksums.stream().reduce(InputChecksum.EMPTY, InputChecksum::addChecksum);
    }

    /** Any node can call this. A file that a compaction has replaced during a repair counts as empty. */
    @Override
    public PayloadSize measurePayloads() {
        Chunk chunk = slice.chunk();
        if (input.columns().isEmpty() || !chunk.hasValues()) {
            return PayloadSize.EMPTY;
        }
        Blob file = chunk.labelBlobName() == null
                ? null
                : files.node().getCatalog().blobs().get(chunk.labelBlobName());
        long rowBytes = Math.ceilDiv(
                (file == null ? 0 : file.size())
                        + new ColumnSizes(files.node(), files.edits()).estimateCorrectedBytes(chunk),
                chunk.rowCount());
        return new PayloadSize(rowBytes * slice.rowCount(), rowBytes);
    }

    private Consumer<RowBlock> selectLostRows(
            LostRowSelector lostRows, Consumer<InputChecksum> checksumSink, Consumer<RowBlock> consumer) {
        RowBlock selected = new RowBlock(input.dimension(), 0);
        return block -> {
            int[] rows = lostRows.selectRows(block);
            if (rows.length > 0) {
                selected.clear();
                selected.addRows(block, rows, 0, rows.length);
                checksumSink.accept(new InputChecksum(
                        0,
                        0,
                        AttributeChecksum.sumColumns(
                                PayloadDecoder.decodeColumns(input.columns(), block, rows), selected.getIds())));
                consumer.accept(selected);
            }
        };
    }

    private void streamBlocks(int preferredRowCount, Consumer<RowBlock> consumer) {
        readChunk(reader -> {
            reader.forEachBlock(slice.firstRow(), slice.rowCount(), preferredRowCount, consumer);
            return true;
        });
    }

    private long[] readIds() {
        Chunk chunk = slice.chunk();
        ChunkIds chunkIds = chunk.hasGaps() || !chunk.deletions().isEmpty()
                ? readChunk(ChunkReader::getIds)
                : ChunkIds.createConsecutive(chunk.rowCount());
        long[] ids = new long[slice.rowCount()];
        Arrays.setAll(ids, row -> chunk.findFirstLiveId() + chunkIds.getOffset(slice.firstRow() + row));
        return ids;
    }

    private <T> T readChunk(ChunkReader.Action<T> action) {
        return files.readChunk(slice.chunk(), input.dimension(), Scheduler.WorkClass.BACKGROUND, action);
    }
}

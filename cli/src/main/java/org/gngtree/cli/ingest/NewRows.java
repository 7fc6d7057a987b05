package org.gngtree.cli.ingest;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.gngtree.core.shard.LabelChecksum;
import org.gngtree.formats.VectorFile;

/** Parses the new files of a command once, and keeps 8 bytes per row: in memory, or in a temporary file above 64 MiB. */
final class NewRows implements AutoCloseable {
    static final int BATCH_ROW_COUNT = 1024;

    private static final long MAX_MEMORY_BYTES = 64 << 20;

    private final Arena arena = Arena.ofShared();
    private final List<HashedFile> hashedFiles = new ArrayList<>();

    /** The hashes of the first rows of {@code file}, or of all. */
    record HashedFile(VectorFile file, MemorySegment hashes) {
        long countHashes() {
            return hashes.byteSize() / Long.BYTES;
        }

        long getHash(long row) {
            return hashes.getAtIndex(ValueLayout.JAVA_LONG, row);
        }

        LongStream streamHashes() {
            return LongStream.range(0, countHashes()).map(this::getHash);
        }
    }

    List<HashedFile> getFiles() {
        return hashedFiles;
    }

    /** Hashes as many rows of each of {@code files} as {@code rowCounter} returns. */
    void addFiles(List<VectorFile> files, ToLongFunction<VectorFile> rowCounter, boolean includesLabels)
            throws IOException {
        MemorySegment remaining =
                allocateSegment(files.stream().mapToLong(rowCounter).sum() * Long.BYTES);
        for (VectorFile file : files) {
            long rowCount = rowCounter.applyAsLong(file);
            try (VectorFile.RowCursor cursor = file.openCursor()) {
                for (long firstRow = 0; firstRow < rowCount; firstRow += BATCH_ROW_COUNT) {
                    int batchRowCount = (int) Math.min(BATCH_ROW_COUNT, rowCount - firstRow);
                    RowRange rows = RowRange.readRows(cursor, firstRow, batchRowCount, file.dimension());
                    for (int index = 0; index < batchRowCount; index++) {
                        long labelHash = includesLabels && !rows.labels().isEmpty()
                                ? LabelChecksum.hashLabels(List.of(rows.labels().get(index)))
                                : 0;
                        remaining.setAtIndex(
                                ValueLayout.JAVA_LONG,
                                firstRow + index,
                                RowHashes.hashRow(rows.copyRow(index)) + labelHash);
                    }
                }
            }
            hashedFiles.add(new HashedFile(file, remaining.asSlice(0, rowCount * Long.BYTES)));
            remaining = remaining.asSlice(rowCount * Long.BYTES);
        }
    }

    private MemorySegment allocateSegment(long byteCount) throws IOException {
        if (byteCount <= MAX_MEMORY_BYTES) {
            return arena.allocate(byteCount, Long.BYTES);
        }
        try (FileChannel channel = FileChannel.open(
                Files.createTempFile("gngtree-row-hashes", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena);
        }
    }

    @Override
    public void close() {
        arena.close();
    }
}

package org.gngtree.cli.ingest;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.formats.VectorFile;

/** Parses the new files of a command once, and keeps 8 bytes per row: in memory, or in a temporary file above 64 MiB. */
final class NewRows implements AutoCloseable {
    static final int BATCH_ROW_COUNT = 1024;

    private static final long MAX_MEMORY_BYTES = 64 << 20;

    private final Arena arena = Arena.ofShared();
    private final List<HashedFile> hashedFiles = new ArrayList<>();
    private final Path temporaryDirectory;

    /** The hashes of the first rows of {@code file}, or of all. */
    record HashedFile(VectorFile file, MemorySegment hashes) {
        /**
         * Returns whether most of the first rows repeat a value of the previous row, as in a sorted file or a sparse signal.
         * Constant axes count only if no axis varies.
         */
        boolean hasRepeatedValues() throws IOException {
            int rowCount = (int) Math.min(file.rowCount(), BATCH_ROW_COUNT);
            int dimension = file.dimension();
            float[] values = StoredRows.readRows(file, 0, rowCount).values();
            IntPredicate isRepeated = index -> Float.compare(values[index], values[index - dimension]) == 0;
            int[] varyingAxes = IntStream.range(0, dimension)
                    .filter(axis -> !IntStream.range(1, rowCount)
                            .map(row -> row * dimension + axis)
                            .allMatch(isRepeated))
                    .toArray();
            long repeatingRowCount = IntStream.range(1, rowCount)
                    .filter(row -> IntStream.of(varyingAxes)
                            .map(axis -> row * dimension + axis)
                            .anyMatch(isRepeated))
                    .count();
            return varyingAxes.length == 0 || repeatingRowCount > rowCount / 2;
        }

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

    NewRows() {
        this(Path.of(System.getProperty("java.io.tmpdir")));
    }

    /** If {@code temporaryDirectory} is full or read-only, hashes up to the heap limit stay in native memory. */
    NewRows(Path temporaryDirectory) {
        this.temporaryDirectory = temporaryDirectory;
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
                        long labelHash = includesLabels ? rows.hashLabel(index) : 0;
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
        try {
            return mapTemporaryFile(byteCount);
        } catch (IOException failure) {
            if (byteCount <= Runtime.getRuntime().maxMemory()) {
                return arena.allocate(byteCount, Long.BYTES);
            }
            throw new IOException(
                    "--skip-imported cannot write " + byteCount + " bytes of row hashes to " + temporaryDirectory + " ("
                            + failure.getMessage()
                            + "); add -Djava.io.tmpdir=DIRECTORY to GNGTREE_JAVA_OPTIONS, or import fewer files at once",
                    failure);
        }
    }

    private MemorySegment mapTemporaryFile(long byteCount) throws IOException {
        long usableBytes = Files.getFileStore(temporaryDirectory).getUsableSpace();
        if (usableBytes < byteCount) {
            throw new IOException("only " + usableBytes + " bytes are free");
        }
        try (FileChannel channel = FileChannel.open(
                Files.createTempFile(temporaryDirectory, "gngtree-row-hashes", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            // In a sparse mapping, a full disk would raise SIGBUS instead of an IOException.
            ByteBuffer zeros = ByteBuffer.allocate(1 << 20);
            while (channel.position() < byteCount) {
                channel.write(zeros.clear());
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena);
        }
    }

    @Override
    public void close() {
        arena.close();
    }
}

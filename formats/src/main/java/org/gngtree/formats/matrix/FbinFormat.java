package org.gngtree.formats.matrix;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import org.gngtree.core.data.RowSource;
import org.gngtree.core.io.DurableFiles;

/** The {@code .fbin} format: uint32 row count, uint32 dimension, then float32 rows, all little-endian. {@code .u8bin} and {@code .i8bin} have rows of bytes instead. */
public final class FbinFormat {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final long MAX_ROW_COUNT = 0xFFFF_FFFFL;
    private static final int BLOCK_BYTES = 1 << 20;

    private FbinFormat() {}

    /** Writes all rows of {@code rows}. The file appears, or replaces an existing one, only when it is complete. */
    public static void writeFile(Path file, RowSource rows) throws IOException {
        if (!file.toString().toLowerCase(Locale.ROOT).endsWith(".fbin")) {
            throw new IllegalArgumentException("the output file must have the extension .fbin, got " + file);
        }
        if (rows.getRowCount() > MAX_ROW_COUNT) {
            throw new IllegalArgumentException(
                    "an .fbin file holds at most " + MAX_ROW_COUNT + " rows, got " + rows.getRowCount());
        }
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try {
            try (FileChannel channel = FileChannel.open(
                    temporaryFile,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING)) {
                writeRows(channel, rows);
                // Without the fsync, a power loss can leave a file of the right size whose rows read as zeros.
                channel.force(false);
            }
            DurableFiles.renameFile(temporaryFile, file);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    public static MatrixLayout parseLayout(BinaryFile file, ElementType elementType) throws IOException {
        ByteBuffer header = file.readHeader(0, HEADER_BYTES);
        return new MatrixLayout(
                HEADER_BYTES,
                Integer.toUnsignedLong(header.getInt()),
                Integer.toUnsignedLong(header.getInt()),
                elementType,
                ByteOrder.LITTLE_ENDIAN,
                MatrixLayout.Arrangement.ROW_MAJOR,
                /* endsFile= */ true);
    }

    private static void writeRows(FileChannel channel, RowSource rows) throws IOException {
        int dimension = rows.getDimension();
        ByteBuffer buffer = ByteBuffer.allocate(BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        writeFully(
                channel,
                buffer.putInt((int) rows.getRowCount()).putInt(dimension).flip());
        rows.readBlocks(BLOCK_BYTES / (dimension * Float.BYTES), block -> {
            int valueCount = block.getRowCount() * dimension;
            buffer.clear().asFloatBuffer().put(block.getValues(), 0, valueCount);
            writeFully(channel, buffer.limit(valueCount * Float.BYTES));
        });
    }

    private static void writeFully(FileChannel channel, ByteBuffer buffer) throws IOException {
        while (buffer.hasRemaining()) {
            channel.write(buffer);
        }
    }
}

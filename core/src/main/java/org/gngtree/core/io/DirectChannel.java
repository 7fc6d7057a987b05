package org.gngtree.core.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;

/**
 * A file that is read or written with direct I/O, which bypasses the page cache. The device transfers whole blocks to
 * and from an {@link AlignedBuffer}, so callers may use heap buffers. Thread-safe. See journal/direct-io.md.
 */
public final class DirectChannel implements ByteSource {
    private static final OpenOption DIRECT = loadDirectOption();

    private final Path path;
    private final FileChannel channel;
    private final int blockBytes;

    private DirectChannel(Path path, FileChannel channel, int blockBytes) {
        this.path = path;
        this.channel = channel;
        this.blockBytes = blockBytes;
    }

    /**
     * Opens an existing file, or returns empty if that fails, as it does on a file system without direct I/O. The caller
     * then uses the page cache, where any other cause of the failure shows again.
     */
    public static Optional<DirectChannel> tryOpen(Path path, OpenOption mode, long blockBytes) {
        if (blockBytes <= 0 || AlignedBuffer.ALIGNMENT_BYTES % blockBytes != 0) {
            return Optional.empty();
        }
        try {
            return Optional.of(new DirectChannel(path, FileChannel.open(path, mode, DIRECT), (int) blockBytes));
        } catch (IOException | UnsupportedOperationException unsupported) {
            return Optional.empty();
        }
    }

    /** Naming the class of the option would cause a compiler warning that cannot be suppressed. */
    private static OpenOption loadDirectOption() {
        try {
            return Arrays.stream(
                            Class.forName("com.sun.nio.file.ExtendedOpenOption").getEnumConstants())
                    .filter(option -> option.toString().equals("DIRECT"))
                    .map(OpenOption.class::cast)
                    .findFirst()
                    .orElseThrow();
        } catch (ClassNotFoundException error) {
            throw new IllegalStateException("the Java runtime lacks the module jdk.unsupported", error);
        }
    }

    @Override
    public long getSize() throws IOException {
        return channel.size();
    }

    @Override
    public void readFully(long position, ByteBuffer destination) throws IOException {
        visitPieces(position, position + destination.remaining(), 1, (_, piece) -> destination.put(piece));
    }

    @Override
    public void visitPieces(long position, long endPosition, int unitSize, PieceVisitor visitor) throws IOException {
        try (AlignedBuffer aligned = AlignedBuffer.acquire()) {
            ByteBuffer buffer = aligned.createView();
            for (long next = position; next < endPosition; ) {
                int skippedCount = (int) (next % blockBytes);
                int count = (int)
                        Math.min(endPosition - next, (buffer.capacity() - skippedCount) / unitSize * (long) unitSize);
                fillBuffer(buffer, next - skippedCount, skippedCount + count);
                visitor.visitPiece(next, buffer.slice(skippedCount, count));
                next += count;
            }
        }
    }

    /** Reads at least {@code byteCount} bytes at the block boundary {@code position} to the start of {@code buffer}. */
    private void fillBuffer(ByteBuffer buffer, long position, int byteCount) throws IOException {
        buffer.clear().limit(Math.ceilDiv(byteCount, blockBytes) * blockBytes);
        while (buffer.position() < byteCount) {
            long next = position + buffer.position();
            if (next % blockBytes != 0 || channel.read(buffer, next) <= 0) {
                throw new CorruptDataException("%s is truncated: cannot read %d bytes at position %d"
                        .formatted(path, byteCount - buffer.position(), next));
            }
        }
    }

    /**
     * Writes some whole blocks of {@code source} at the block boundary {@code position}, and returns the byte count. A
     * full disk can make that count end within a block.
     */
    int writeBlocks(long position, ByteBuffer source) throws IOException {
        int length = Math.min(source.remaining(), AlignedBuffer.CAPACITY_BYTES) / blockBytes * blockBytes;
        int count = writeAligned(position, source.slice(source.position(), length));
        source.position(source.position() + count);
        return count;
    }

    private int writeAligned(long position, ByteBuffer blocks) throws IOException {
        if (blocks.isDirect() && blocks.alignmentOffset(0, blockBytes) == 0) {
            return channel.write(blocks, position);
        }
        try (AlignedBuffer aligned = AlignedBuffer.acquire()) {
            ByteBuffer buffer = aligned.createView();
            blocks.limit(Math.min(blocks.limit(), buffer.capacity()));
            return channel.write(buffer.put(blocks).flip(), position);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}

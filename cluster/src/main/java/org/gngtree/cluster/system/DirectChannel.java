package org.gngtree.cluster.system;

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
 * and from one aligned buffer per thread, so callers may use heap buffers. Thread-safe. See journal/direct-io.md.
 */
final class DirectChannel implements ByteSource {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int MAX_BLOCK_BYTES = 64 << 10;
    private static final OpenOption DIRECT = loadDirectOption();
    private static final ThreadLocal<ByteBuffer> BUFFERS = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(BUFFER_BYTES + 2 * MAX_BLOCK_BYTES).alignedSlice(MAX_BLOCK_BYTES));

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
    static Optional<DirectChannel> tryOpen(Path path, OpenOption mode, long blockBytes) {
        if (blockBytes <= 0 || MAX_BLOCK_BYTES % blockBytes != 0) {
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
        ByteBuffer buffer = BUFFERS.get();
        for (long next = position; destination.hasRemaining(); ) {
            int skippedCount = (int) (next % blockBytes);
            int neededCount = Math.min(destination.remaining(), BUFFER_BYTES);
            buffer.clear().limit(Math.ceilDiv(skippedCount + neededCount, blockBytes) * blockBytes);
            int count = Math.min(neededCount, channel.read(buffer, next - skippedCount) - skippedCount);
            if (count <= 0) {
                throw new CorruptDataException("%s is truncated: cannot read %d bytes at position %d"
                        .formatted(path, destination.remaining(), next));
            }
            destination.put(buffer.slice(skippedCount, count));
            next += count;
        }
    }

    /**
     * Writes some whole blocks of {@code source} at the block boundary {@code position}, and returns the byte count. A
     * full disk can make that count end within a block.
     */
    int writeBlocks(long position, ByteBuffer source) throws IOException {
        int length = Math.min(source.remaining(), BUFFER_BYTES) / blockBytes * blockBytes;
        int count = channel.write(
                BUFFERS.get()
                        .clear()
                        .put(source.slice(source.position(), length))
                        .flip(),
                position);
        source.position(source.position() + count);
        return count;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}

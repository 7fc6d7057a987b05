package org.gngtree.core.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** A new file. The whole blocks of a large append bypass the page cache; partial blocks and small appends use it. */
public class AppendableFile implements BlockOutputStream.Sink, Closeable {
    /** A direct write waits for the device, which a smaller one does not repay. */
    private static final int MIN_DIRECT_BYTES = 64 << 10;

    /** The JDK copies a heap buffer into a direct buffer of the same size, which it then caches for the thread. */
    private static final int MAX_CACHED_BYTES = 256 << 10;

    private final FileChannel cachedChannel;
    private final @Nullable DirectChannel directChannel;
    private final long blockBytes;
    private long size;

    /** Creates a file that does not exist yet, on a file system with blocks of {@code blockBytes}. The value 0 disables direct I/O. */
    public AppendableFile(Path path, long blockBytes) throws IOException {
        this.cachedChannel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        this.directChannel = DirectChannel.tryOpen(path, StandardOpenOption.WRITE, blockBytes)
                .orElse(null);
        this.blockBytes = blockBytes;
    }

    @Override
    public void appendBytes(ByteBuffer source) throws IOException {
        while (source.hasRemaining()) {
            if (directChannel == null || source.remaining() < MIN_DIRECT_BYTES) {
                size += writeCached(source, MAX_CACHED_BYTES);
            } else if (size % blockBytes != 0) {
                size += writeCached(source, (int) (blockBytes - size % blockBytes));
            } else {
                size += directChannel.writeBlocks(size, source);
            }
        }
    }

    private int writeCached(ByteBuffer source, int maxCount) throws IOException {
        int count = cachedChannel.write(source.slice(source.position(), Math.min(source.remaining(), maxCount)), size);
        source.position(source.position() + count);
        return count;
    }

    /** Uses fdatasync, which persists the file size and the writes of both channels, and flushes the device's cache. */
    public void syncContents() throws IOException {
        cachedChannel.force(false);
    }

    @Override
    public void close() throws IOException {
        try (cachedChannel) {
            if (directChannel != null) {
                directChannel.close();
            }
        }
    }
}

package org.gngtree.core.local;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.gngtree.core.build.ShardFileWriter;
import org.gngtree.core.data.RowSink;
import org.gngtree.core.io.AppendableFile;
import org.gngtree.core.io.BlockOutputStream;

/** A file of a local index that is being written. It replaces any other file of its path. */
final class OutputFile implements Closeable, ShardFileWriter.Target {
    private static final int NO_DIRECT_IO = 0;

    /** These threads only wait for the device, and end when idle. */
    private static final Executor WRITE_THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("write-", 0).factory());

    private final AppendableFile file;
    private final BlockOutputStream stream;

    private OutputFile(Path path, long blockBytes) throws IOException {
        Files.deleteIfExists(path);
        file = new AppendableFile(path, blockBytes);
        stream = new BlockOutputStream(file, WRITE_THREADS);
    }

    static OutputFile createCached(Path path) throws IOException {
        return new OutputFile(path, NO_DIRECT_IO);
    }

    /** Creates a file that bypasses the page cache, for contents of which queries read little. */
    static OutputFile createUncached(Path path) throws IOException {
        return new OutputFile(path, Files.getFileStore(path.resolveSibling(".")).getBlockSize());
    }

    OutputStream getStream() {
        return stream;
    }

    @Override
    public RowSink openSink(ShardFileWriter.SinkFactory factory) throws IOException {
        return factory.createSink(stream, LocalIndex.INSTANCE_ID);
    }

    @Override
    public void close() throws IOException {
        stream.close();
        file.close();
    }
}

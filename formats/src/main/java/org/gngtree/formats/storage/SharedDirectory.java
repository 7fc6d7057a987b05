package org.gngtree.formats.storage;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.gngtree.core.io.FileByteSource;

/**
 * A directory that may be a network mount. A system call on a hung mount cannot be interrupted, so each call runs on a
 * thread of this directory while the caller waits with a timeout. A hung mount retains at most {@link #THREAD_COUNT}
 * threads with one range each, and does not affect other directories.
 */
public final class SharedDirectory {
    private static final int THREAD_COUNT = 16;
    private static final int MAX_RANGE_BYTES = 1 << 20;

    private final Path root;
    private final Duration timeout;
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name("shared-directory-", 0).factory());

    SharedDirectory(Path root, Duration timeout) {
        this.root = root;
        this.timeout = timeout;
        executor.allowCoreThreadTimeOut(true);
    }

    Path getRoot() {
        return root;
    }

    Path resolveLinks(Path path) throws IOException {
        return callWithTimeout(path, path::toRealPath);
    }

    boolean containsRealPath(Path realPath) throws IOException {
        return callWithTimeout(root, () -> Files.exists(root) && realPath.startsWith(root.toRealPath()));
    }

    InputFile describeFile(Path path) throws IOException {
        LocalFile file = callWithTimeout(path, () -> LocalFile.describeFile(path));
        return new SharedFile(path, file);
    }

    private <T> T callWithTimeout(Path path, Callable<T> operation) throws IOException {
        FutureTask<T> task = new FutureTask<>(operation);
        executor.execute(task);
        try {
            return task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException exception) {
            executor.remove(task);
            throw new SourceException(path + ": the file system did not respond within " + timeout.toSeconds() + " s");
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(path + ": the read was interrupted");
        }
    }

    /** Opens the file for each range, so that closing the channel needs no system call. */
    private final class SharedFile implements InputFile {
        private final Path path;
        private final LocalFile file;

        SharedFile(Path path, LocalFile file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public String getLocation() {
            return file.getLocation();
        }

        @Override
        public String getAbsoluteLocation() {
            return file.getAbsoluteLocation();
        }

        @Override
        public String getRevision() {
            return file.getRevision();
        }

        @Override
        public boolean isUnchanged() throws IOException {
            return callWithTimeout(path, file::isUnchanged);
        }

        @Override
        public SeekableByteChannel openChannel() throws IOException {
            return new RangeChannel(
                    callWithTimeout(path, () -> Files.size(path)),
                    MAX_RANGE_BYTES,
                    (position, byteCount) -> callWithTimeout(path, () -> readRange(position, byteCount)));
        }

        private byte[] readRange(long position, int byteCount) throws IOException {
            ByteBuffer range = ByteBuffer.allocate(byteCount);
            try (FileByteSource source = FileByteSource.open(path)) {
                source.readFully(position, range);
            }
            return range.array();
        }
    }
}

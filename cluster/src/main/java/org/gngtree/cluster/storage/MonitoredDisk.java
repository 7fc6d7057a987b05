package org.gngtree.cluster.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.ByteSource;

/**
 * Records the running operations of a disk, so that the {@link DiskProbe} detects one that hangs. Copies of cached
 * pages from a memory mapping are not recorded. Thread-safe.
 *
 * <p>A read cannot be cancelled. While one is overdue, further reads of its file are refused, and after several files those of all files,
 * so that they block no more threads. The refusal is no {@link IOException}, which would mark the file as damaged.
 *
 * <p>Timeouts use a clock that only the probe advances. It excludes pauses of the process and the time that probes wait for a slow disk.
 */
public final class MonitoredDisk implements Disk {
    private static final String READ = "read";
    private static final long READ_TIMEOUT_SECONDS = DiskProbe.TIMEOUT.toSeconds();
    private static final long WRITE_TIMEOUT_SECONDS = 2 * READ_TIMEOUT_SECONDS;

    /** An operation on a new file may have to write all of its bytes, which extend the timeout at this rate. */
    private static final long MIN_WRITE_BYTES_PER_SECOND = 1 << 20;

    static final int MAX_HUNG_FILE_COUNT = 4;

    private final Disk disk;
    private final AtomicLong nextOperationId = new AtomicLong();
    private final AtomicLong clockSeconds = new AtomicLong();
    private final Map<Long, Operation> operationsById = new ConcurrentHashMap<>();

    private final Set<String> scrubbedNames = ConcurrentHashMap.newKeySet();

    private volatile Set<String> hungNames = Set.of();
    private volatile Set<String> isolatedNames = Set.of();

    public MonitoredDisk(Disk disk) {
        this.disk = disk;
    }

    long getNextOperationId() {
        return nextOperationId.get();
    }

    /** Adds {@code interval} to the clock, and returns its new value in seconds. */
    long advanceClock(Duration interval) {
        long nowSeconds = clockSeconds.addAndGet(interval.toSeconds());
        hungNames = operationsById.values().stream()
                .filter(operation -> operation.type.equals(READ) && operation.isOverdue(nowSeconds))
                .map(Operation::fileName)
                .collect(Collectors.toUnmodifiableSet());
        isolatedNames = hungNames.size() >= MAX_HUNG_FILE_COUNT
                ? Set.of()
                : hungNames.stream().filter(this::isOnlyScrubbed).collect(Collectors.toUnmodifiableSet());
        return nowSeconds;
    }

    private boolean isOnlyScrubbed(String name) {
        return scrubbedNames.contains(name)
                && operationsById.values().stream()
                                .filter(operation -> operation.fileName.equals(name))
                                .count()
                        == 1;
    }

    /** Runs the scrubber's {@code check} of file {@code name}, which must hold no lock, reservation or thread of a fixed pool. */
    void runScrub(String name, Runnable check) {
        scrubbedNames.add(name);
        try {
            check.run();
        } finally {
            scrubbedNames.remove(name);
        }
    }

    /** Returns the hung files that block only a {@link #runScrub}, and so leave the node usable. */
    Set<String> listIsolatedFiles() {
        return isolatedNames;
    }

    /** Returns the names of the files that had an overdue read when the clock last advanced. */
    Set<String> listHungFiles() {
        return hungNames;
    }

    /** Returns the oldest running operation that exceeds its timeout when the clock is at {@code nowSeconds}, except on isolated files. */
    Optional<Operation> findOverdueOperation(long nowSeconds) {
        return operationsById.entrySet().stream()
                .filter(entry ->
                        entry.getValue().isOverdue(nowSeconds) && !isolatedNames.contains(entry.getValue().fileName))
                .min(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue);
    }

    @Override
    public ByteSource openFile(String name) throws IOException {
        return openSource(name, () -> disk.openFile(name));
    }

    @Override
    public ByteSource openUncached(String name) throws IOException {
        return openSource(name, () -> disk.openUncached(name));
    }

    /** Opening reads the file's inode, so it counts as a read. */
    private ByteSource openSource(String name, Scheduler.Work<ByteSource> opener) throws IOException {
        long readId = registerRead(name);
        try {
            return new MonitoredSource(name, opener.run());
        } finally {
            finishRead(readId);
        }
    }

    private long registerRead(String name) {
        if (hungNames.contains(name) || hungNames.size() >= MAX_HUNG_FILE_COUNT) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "cannot read " + name + ", because reads of " + new TreeSet<>(hungNames) + " have not finished in "
                            + READ_TIMEOUT_SECONDS + " s");
        }
        return registerOperation(READ, name, READ_TIMEOUT_SECONDS);
    }

    /** The end of a hung read shows that the disk responds again, so the reads that have queued behind it are not refused. */
    private void finishRead(long readId) {
        Operation read = operationsById.remove(readId);
        if (read != null && hungNames.contains(read.fileName)) {
            hungNames = Set.of();
        }
    }

    private long registerOperation(String type, String name, long timeoutSeconds) {
        long operationId = nextOperationId.getAndIncrement();
        operationsById.put(operationId, new Operation(type, name, clockSeconds.get(), timeoutSeconds));
        return operationId;
    }

    private void runWrite(String type, String name, long byteCount, WriteAction action) throws IOException {
        long operationId =
                registerOperation(type, name, WRITE_TIMEOUT_SECONDS + byteCount / MIN_WRITE_BYTES_PER_SECOND);
        try {
            action.run();
        } catch (IOException error) {
            throw wrapWriteError(error);
        } finally {
            operationsById.remove(operationId);
        }
    }

    /** Keeps the types that callers test for. */
    private static IOException wrapWriteError(IOException error) {
        return error instanceof FileAlreadyExistsException || error instanceof ClosedChannelException
                ? error
                : new DiskWriteException(error);
    }

    private WritableFile createMonitoredFile(String name, Scheduler.Work<WritableFile> creator) throws IOException {
        try {
            return new MonitoredFile(name, runMetadataOperation("creation", name, creator));
        } catch (IOException error) {
            throw wrapWriteError(error);
        }
    }

    private <T> T runMetadataOperation(String type, String name, Scheduler.Work<T> work) throws IOException {
        long operationId = registerOperation(type, name, WRITE_TIMEOUT_SECONDS);
        try {
            return work.run();
        } finally {
            operationsById.remove(operationId);
        }
    }

    @Override
    public WritableFile createFile(String name) throws IOException {
        return createMonitoredFile(name, () -> disk.createFile(name));
    }

    @Override
    public void createMarker(String name) throws IOException {
        runMetadataOperation("creation", name, () -> {
            disk.createMarker(name);
            return true;
        });
    }

    @Override
    public int getDirectoryCount() {
        return disk.getDirectoryCount();
    }

    @Override
    public String pinName(String name, int directoryIndex) {
        return disk.pinName(name, directoryIndex);
    }

    @Override
    public WritableFile createCachedFile(String name) throws IOException {
        return createMonitoredFile(name, () -> disk.createCachedFile(name));
    }

    @Override
    public long getMachineMemoryBytes() {
        return disk.getMachineMemoryBytes();
    }

    @Override
    public void renameFile(String source, String target) throws IOException {
        runWrite("rename", source, 0, () -> disk.renameFile(source, target));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        runWrite("deletion", name, 0, () -> disk.deleteFile(name));
    }

    @Override
    public List<String> listFiles() throws IOException {
        return runMetadataOperation("listing", "the directory", disk::listFiles);
    }

    @Override
    public void syncDirectory() throws IOException {
        runWrite("sync", "the directory", 0, disk::syncDirectory);
    }

    @Override
    public long getUsableBytes() throws IOException {
        return runMetadataOperation("free space query", "the directory", disk::getUsableBytes);
    }

    @Override
    public long getDirectoryUsableBytes(int directoryIndex) throws IOException {
        return runMetadataOperation(
                "free space query", "the directory", () -> disk.getDirectoryUsableBytes(directoryIndex));
    }

    @Override
    public long getVolumeId() {
        return disk.getVolumeId();
    }

    record Operation(String type, String fileName, long startSeconds, long timeoutSeconds) {
        boolean isOverdue(long nowSeconds) {
            return nowSeconds - startSeconds > timeoutSeconds;
        }
    }

    @FunctionalInterface
    private interface WriteAction {
        void run() throws IOException;
    }

    private final class MonitoredFile implements WritableFile {
        private final String name;
        private final WritableFile file;
        private long byteCount;

        MonitoredFile(String name, WritableFile file) {
            this.name = name;
            this.file = file;
        }

        @Override
        public void appendBytes(ByteBuffer source) throws IOException {
            byteCount += source.remaining();
            runWrite("write", name, byteCount, () -> file.appendBytes(source));
        }

        @Override
        public void syncContents() throws IOException {
            runWrite("sync", name, byteCount, file::syncContents);
        }

        @Override
        public void close() throws IOException {
            runWrite("close", name, byteCount, file::close);
        }
    }

    private final class MonitoredSource implements ByteSource {
        private final String name;
        private final ByteSource source;

        MonitoredSource(String name, ByteSource source) {
            this.name = name;
            this.source = source;
        }

        @Override
        public void readFully(long position, ByteBuffer destination) throws IOException {
            long readId = registerRead(name);
            try {
                source.readFully(position, destination);
            } finally {
                finishRead(readId);
            }
        }

        /** Each piece counts as one read, which excludes the time of {@code visitor}. */
        @Override
        public void visitPieces(long position, long endPosition, int unitSize, PieceVisitor visitor)
                throws IOException {
            AtomicLong readId = new AtomicLong(registerRead(name));
            try {
                source.visitPieces(position, endPosition, unitSize, (piecePosition, piece) -> {
                    finishRead(readId.get());
                    visitor.visitPiece(piecePosition, piece);
                    readId.set(registerRead(name));
                });
            } finally {
                finishRead(readId.get());
            }
        }

        @Override
        public long getSize() throws IOException {
            return source.getSize();
        }

        @Override
        public ByteSource mapContents(ByteSource fallback) {
            return source.mapContents(fallback);
        }

        @Override
        public void prefetchRange(long position, long size) {
            source.prefetchRange(position, size);
        }

        @Override
        public boolean isRangeCached(long position, long size) {
            return source.isRangeCached(position, size);
        }

        @Override
        public void close() throws IOException {
            source.close();
        }
    }
}

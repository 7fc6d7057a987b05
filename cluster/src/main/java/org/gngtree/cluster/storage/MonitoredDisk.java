package org.gngtree.cluster.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.ByteSource;

/**
 * Records the running reads of a disk under ascending ids, so that the {@link DiskProbe} detects one that hangs. Copies of cached
 * pages from a memory mapping are not recorded. Thread-safe.
 */
public final class MonitoredDisk implements Disk {
    private final Disk disk;
    private final AtomicLong nextReadId = new AtomicLong();
    private final Map<Long, String> fileNamesByReadId = new ConcurrentHashMap<>();

    public MonitoredDisk(Disk disk) {
        this.disk = disk;
    }

    long getNextReadId() {
        return nextReadId.get();
    }

    /** Returns the file of the oldest running read whose id is below {@code readIdLimit}. */
    Optional<String> findRunningRead(long readIdLimit) {
        return fileNamesByReadId.entrySet().stream()
                .filter(read -> read.getKey() < readIdLimit)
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
            fileNamesByReadId.remove(readId);
        }
    }

    private long registerRead(String name) {
        long readId = nextReadId.getAndIncrement();
        fileNamesByReadId.put(readId, name);
        return readId;
    }

    @Override
    public WritableFile createFile(String name) throws IOException {
        return disk.createFile(name);
    }

    @Override
    public void renameFile(String source, String target) throws IOException {
        disk.renameFile(source, target);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        disk.deleteFile(name);
    }

    @Override
    public List<String> listFiles() throws IOException {
        return disk.listFiles();
    }

    @Override
    public void syncDirectory() throws IOException {
        disk.syncDirectory();
    }

    @Override
    public long getUsableBytes() throws IOException {
        return disk.getUsableBytes();
    }

    @Override
    public long getVolumeId() {
        return disk.getVolumeId();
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
                fileNamesByReadId.remove(readId);
            }
        }

        /** Each piece counts as one read, which excludes the time of {@code visitor}. */
        @Override
        public void visitPieces(long position, long endPosition, int unitSize, PieceVisitor visitor)
                throws IOException {
            AtomicLong readId = new AtomicLong(registerRead(name));
            try {
                source.visitPieces(position, endPosition, unitSize, (piecePosition, piece) -> {
                    fileNamesByReadId.remove(readId.get());
                    visitor.visitPiece(piecePosition, piece);
                    readId.set(registerRead(name));
                });
            } finally {
                fileNamesByReadId.remove(readId.get());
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
        public void close() throws IOException {
            source.close();
        }
    }
}

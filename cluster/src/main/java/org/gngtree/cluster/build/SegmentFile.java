package org.gngtree.cluster.build;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.CRC32C;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.data.CorruptDataException;

/** An append-only scratch file of {@link RowSegments}. The checksum of each segment stays in memory. Thread-safe. */
final class SegmentFile implements AutoCloseable {
    private final BlobStore.TemporaryFile file;
    private final ReentrantLock appendLock = new ReentrantLock();
    private long size;
    private boolean hasFailed;

    SegmentFile(BlobStore.TemporaryFile file) {
        this.file = file;
    }

    /** Appends the segments that {@code producer} emits, and returns their locations in the same order. */
    List<Location> appendSegments(Scheduler.WorkClass workClass, Producer producer) {
        appendLock.lock();
        try {
            if (hasFailed) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "an earlier write to the scratch file failed");
            }
            hasFailed = true;
            List<Location> locations = new ArrayList<>();
            file.writeContents(workClass, output -> {
                producer.emitSegments(segment -> {
                    int length = segment.remaining();
                    output.write(segment.array(), segment.arrayOffset() + segment.position(), length);
                    locations.add(new Location(this, size, length, computeChecksum(segment)));
                    size += length;
                });
                return true;
            });
            hasFailed = false;
            return locations;
        } finally {
            appendLock.unlock();
        }
    }

    @Override
    public void close() {
        file.close();
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    /** Where a segment is stored. */
    record Location(SegmentFile owner, long position, int length, int checksum) {
        /** Appends the verified segment to {@code destination}. Call it from a unit of work. */
        void readInto(ByteBuffer destination) throws IOException {
            if (length > 0) {
                ByteBuffer segment = destination.slice(destination.position(), length);
                owner.file.readFully(position, segment);
                if (computeChecksum(segment.flip()) != checksum) {
                    throw new CorruptDataException(
                            "the shuffle segment at position " + position + " fails its checksum");
                }
                destination.position(destination.position() + length);
            }
        }
    }

    /** Emits a sequence of segments. */
    @FunctionalInterface
    interface Producer {
        void emitSegments(RowSegments.Sink sink) throws IOException;
    }
}

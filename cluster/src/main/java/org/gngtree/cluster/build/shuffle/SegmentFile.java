package org.gngtree.cluster.build.shuffle;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.shuffle.RowSegments;

/** An append-only scratch file of {@link RowSegments}. The checksum of each segment stays in memory. Thread-safe. */
final class SegmentFile implements AutoCloseable {
    private final ScratchSpace space;
    private final ReentrantLock appendLock = new ReentrantLock();

    /** Copies of small segments by their position. Each would otherwise cost a request to the disk. */
    private final Map<Long, byte[]> residentSegments = new ConcurrentHashMap<>();

    private long size;
    private boolean hasFailed;

    SegmentFile(ScratchSpace space) {
        this.space = space;
    }

    /** Appends the heap buffers that {@code segments} returns for the indexes below {@code segmentCount}. */
    Index appendSegments(Scheduler.WorkClass workClass, int segmentCount, IntFunction<ByteBuffer> segments) {
        appendLock.lock();
        try {
            if (hasFailed) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "an earlier write to the scratch file failed");
            }
            Index index = new Index(this, size, new int[segmentCount + 1], new int[segmentCount]);
            hasFailed = true;
            size += space.appendContents(workClass, output -> {
                for (int segmentIndex = 0; segmentIndex < segmentCount; segmentIndex++) {
                    ByteBuffer segment = segments.apply(segmentIndex);
                    output.write(segment.array(), segment.arrayOffset() + segment.position(), segment.remaining());
                    index.offsets[segmentIndex + 1] = Math.addExact(index.offsets[segmentIndex], segment.remaining());
                    index.checksums[segmentIndex] = computeChecksum(segment);
                }
                return index.offsets[segmentCount];
            });
            hasFailed = false;
            return index;
        } finally {
            appendLock.unlock();
        }
    }

    /**
     * Appends the verified segments at {@code locations} to {@code destination}, with one read for each sequence of
     * adjacent ones. Call it from a unit of work.
     */
    void readSegments(List<Location> locations, ByteBuffer destination) throws IOException {
        for (int start = 0, end = 1; start < locations.size(); start = end++) {
            while (end < locations.size()
                    && locations.get(end).position() == locations.get(end - 1).getEndPosition()) {
                end++;
            }
            long position = locations.get(start).position();
            int length = (int) (locations.get(end - 1).getEndPosition() - position);
            ByteBuffer range = destination.slice(destination.position(), length);
            if (!tryCopyResidentSegments(locations.subList(start, end), range.duplicate())) {
                space.readFully(position, range);
            }
            for (Location location : locations.subList(start, end)) {
                if (computeChecksum(destination.slice(destination.position(), location.length()))
                        != location.checksum()) {
                    throw new CorruptDataException(
                            "the shuffle segment at position " + location.position() + " fails its checksum");
                }
                destination.position(destination.position() + location.length());
            }
        }
    }

    /** Keeps {@code contents} on the heap for the reads of {@code location}. */
    void addResidentSegment(Location location, byte[] contents) {
        residentSegments.put(location.position(), contents);
    }

    private boolean tryCopyResidentSegments(List<Location> locations, ByteBuffer destination) {
        for (Location location : locations) {
            byte[] contents = residentSegments.get(location.position());
            if (contents == null || contents.length != location.length()) {
                return false;
            }
            destination.put(contents);
        }
        return true;
    }

    boolean isOnDisk() {
        return space instanceof ScratchSpace.OnDisk;
    }

    @Override
    public void close() {
        residentSegments.clear();
        space.close();
    }

    private static int computeChecksum(ByteBuffer segment) {
        CRC32C checksum = new CRC32C();
        checksum.update(segment);
        return (int) checksum.getValue();
    }

    /** The segments of one append, which starts at {@code position}. It takes eight bytes per segment. */
    record Index(SegmentFile owner, long position, int[] offsets, int[] checksums) {
        /** Returns one index for consecutive appends to one file. */
        static Index concatenate(List<Index> parts) {
            Index first = parts.getFirst();
            IntStream ends = parts.stream()
                    .flatMapToInt(part -> Arrays.stream(part.offsets)
                            .skip(1)
                            .map(offset -> Math.toIntExact(part.position - first.position + offset)));
            return new Index(
                    first.owner,
                    first.position,
                    IntStream.concat(IntStream.of(0), ends).toArray(),
                    parts.stream()
                            .flatMapToInt(part -> Arrays.stream(part.checksums))
                            .toArray());
        }

        int getByteCount() {
            return offsets[offsets.length - 1];
        }

        Location getLocation(int segmentIndex) {
            return new Location(
                    owner,
                    position + offsets[segmentIndex],
                    offsets[segmentIndex + 1] - offsets[segmentIndex],
                    checksums[segmentIndex]);
        }
    }

    /** Where a segment is stored. */
    record Location(SegmentFile owner, long position, int length, int checksum) {
        long getEndPosition() {
            return position + length;
        }
    }
}

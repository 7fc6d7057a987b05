package org.gngtree.cluster.build.shuffle;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;

/** The scratch file with the segments that sources have pushed to this worker for one build. Thread-safe. */
final class PushInbox implements Workspace.StageState {
    private final Scheduler scheduler;
    private final BlobStore store;
    private final Memoizer<Boolean, SegmentFile> file = new Memoizer<>();
    private final Map<Key, SegmentFile.Location> locations = new ConcurrentHashMap<>();

    PushInbox(Scheduler scheduler, BlobStore store) {
        this.scheduler = scheduler;
        this.store = store;
    }

    /** Stores pushed segments of one partition, by shard index. */
    void addSegments(int partitionIndex, SortedMap<Integer, byte[]> segments) {
        List<byte[]> contents = List.copyOf(segments.values());
        store.checkSpace(contents.stream().mapToLong(segment -> segment.length).sum());
        SegmentFile.Index index = file.getValue(
                        true, () -> new SegmentFile(new ScratchSpace.OnDisk(scheduler, store, 0)))
                .appendSegments(
                        Scheduler.WorkClass.DISK, contents.size(), segment -> ByteBuffer.wrap(contents.get(segment)));
        int segment = 0;
        for (int shardIndex : segments.keySet()) {
            locations.put(new Key(shardIndex, partitionIndex), index.getLocation(segment++));
        }
    }

    /** Returns a segment unless it has not arrived or is damaged. Call it from a unit of work. */
    Optional<ByteBuffer> tryReadSegment(int shardIndex, int partitionIndex) {
        SegmentFile.Location location = locations.get(new Key(shardIndex, partitionIndex));
        if (location == null) {
            return Optional.empty();
        }
        ByteBuffer segment = Codec.allocateBulk(location.length());
        try {
            location.owner().readSegments(List.of(location), segment);
        } catch (IOException error) {
            return Optional.empty();
        }
        return Optional.of(segment.flip());
    }

    @Override
    public void discardState() {
        file.findValue(true).ifPresent(created -> Tasks.tryAction("Deleting a scratch file", created::close));
    }

    private record Key(int shardIndex, int partitionIndex) {}
}

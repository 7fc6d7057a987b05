package org.gngtree.cluster.edit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.core.data.Buffers;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * A set of row ids, as one compressed bitmap per 2^32 ids. It takes 4 bytes per run of ids or 2 bytes per id, whichever is less, and at
 * most one bit per id of its range. Immutable.
 */
public final class IdSet {
    private static final long SEGMENT_ID_COUNT = 1L << Integer.SIZE;

    /** The upper halves of the ids, ascending. Only a recovery skips ids, so there are few. */
    private final int[] segments;

    private final RoaringBitmap[] bitmaps;
    private final long minId;
    private final long maxId;

    private IdSet(SortedMap<Integer, RoaringBitmap> bitmapsBySegment) {
        segments =
                bitmapsBySegment.keySet().stream().mapToInt(Integer::intValue).toArray();
        bitmaps = bitmapsBySegment.values().toArray(RoaringBitmap[]::new);
        int last = segments.length - 1;
        minId = last < 0 ? 0 : toId(0, bitmaps[0].first());
        maxId = last < 0 ? -1 : toId(last, bitmaps[last].last());
    }

    public static IdSet fromIds(long... ids) {
        SortedMap<Integer, RoaringBitmap> bitmaps = new TreeMap<>();
        for (long id : ids) {
            bitmaps.computeIfAbsent((int) (id / SEGMENT_ID_COUNT), _ -> new RoaringBitmap())
                    .add((int) id);
        }
        bitmaps.values().forEach(RoaringBitmap::runOptimize);
        return new IdSet(bitmaps);
    }

    public static IdSet uniteSets(List<IdSet> sets) {
        if (sets.size() == 1) {
            return sets.getFirst();
        }
        SortedMap<Integer, RoaringBitmap> union = new TreeMap<>();
        for (IdSet set : sets) {
            for (int index = 0; index < set.segments.length; index++) {
                union.computeIfAbsent(set.segments[index], _ -> new RoaringBitmap())
                        .or(set.bitmaps[index]);
            }
        }
        union.values().forEach(RoaringBitmap::runOptimize);
        return new IdSet(union);
    }

    /** Returns the ids that {@code other} lacks. */
    public IdSet subtractSet(IdSet other) {
        SortedMap<Integer, RoaringBitmap> difference = new TreeMap<>();
        for (int index = 0; index < segments.length; index++) {
            int otherIndex = Arrays.binarySearch(other.segments, segments[index]);
            difference.put(
                    segments[index],
                    otherIndex < 0 ? bitmaps[index] : RoaringBitmap.andNot(bitmaps[index], other.bitmaps[otherIndex]));
        }
        difference.values().removeIf(RoaringBitmap::isEmpty);
        return new IdSet(difference);
    }

    public boolean isEmpty() {
        return segments.length == 0;
    }

    public long getMinId() {
        return minId;
    }

    public long getMaxId() {
        return maxId;
    }

    /** Returns the ids within the ranges of {@code chunks}. */
    public IdSet selectChunks(List<Chunk> chunks) {
        return uniteSets(chunks.stream()
                .filter(chunk -> chunk.firstId() <= maxId && chunk.getLastId() >= minId)
                .map(chunk -> fromIds(listIds(chunk.firstId(), chunk.getLastId())))
                .toList());
    }

    public boolean containsId(long id) {
        if (id < minId || id > maxId) {
            return false;
        }
        int index = Arrays.binarySearch(segments, (int) (id / SEGMENT_ID_COUNT));
        return index >= 0 && bitmaps[index].contains((int) id);
    }

    /** Returns those of {@code rowCount} rows whose ids, which {@code idFunction} returns, are in this set. */
    BitSet selectRows(int rowCount, IntToLongFunction idFunction) {
        BitSet rows = new BitSet();
        for (int row = 0; row < rowCount; row++) {
            if (containsId(idFunction.applyAsLong(row))) {
                rows.set(row);
            }
        }
        return rows;
    }

    /** Returns whether this set has each id from {@code firstId} to {@code lastId}. */
    public boolean containsRange(long firstId, long lastId) {
        return listIds(firstId, lastId).length > lastId - firstId;
    }

    /** Returns whether this set has an id from {@code firstId} to {@code lastId}. */
    public boolean intersectsRange(long firstId, long lastId) {
        for (int index = 0; index < segments.length; index++) {
            long firstOffset = Math.max(0, firstId - toId(index, 0));
            long endOffset = Math.min(SEGMENT_ID_COUNT, lastId - toId(index, 0) + 1);
            if (firstOffset < endOffset && bitmaps[index].intersects(firstOffset, endOffset)) {
                return true;
            }
        }
        return false;
    }

    public long countIds() {
        return Arrays.stream(bitmaps)
                .mapToLong(RoaringBitmap::getLongCardinality)
                .sum();
    }

    /** Returns the number of ids from {@code firstId} to {@code lastId}, without listing them. */
    long countIds(long firstId, long lastId) {
        long count = 0;
        for (int index = 0; index < segments.length; index++) {
            count += bitmaps[index].rangeCardinality(
                    Math.clamp(firstId - toId(index, 0), 0, SEGMENT_ID_COUNT),
                    Math.clamp(lastId + 1 - toId(index, 0), 0, SEGMENT_ID_COUNT));
        }
        return count;
    }

    /** Returns the ids from {@code firstId} to {@code lastId}, ascending. */
    public long[] listIds(long firstId, long lastId) {
        LongStream.Builder ids = LongStream.builder();
        for (int index = 0; index < segments.length && toId(index, 0) <= lastId; index++) {
            long firstOffset = Math.max(0, firstId - toId(index, 0));
            if (firstOffset < SEGMENT_ID_COUNT) {
                PeekableIntIterator offsets = bitmaps[index].getIntIterator();
                offsets.advanceIfNeeded((int) firstOffset);
                while (offsets.hasNext() && toId(index, offsets.peekNext()) <= lastId) {
                    ids.add(toId(index, offsets.next()));
                }
            }
        }
        return ids.build().toArray();
    }

    /** Encodes each segment as its int32 upper half and its lower halves in the portable format of Roaring bitmaps. */
    public byte[] toBytes() {
        int size = Arrays.stream(bitmaps)
                .mapToInt(bitmap -> Integer.BYTES + bitmap.serializedSizeInBytes())
                .sum();
        return Buffers.encode(size, buffer -> {
            for (int index = 0; index < segments.length; index++) {
                bitmaps[index].serialize(buffer.putInt(segments[index]));
            }
        });
    }

    public static IdSet fromBytes(byte[] bytes) {
        SortedMap<Integer, RoaringBitmap> bitmaps = new TreeMap<>();
        ByteBuffer buffer = Buffers.wrap(bytes);
        while (buffer.hasRemaining()) {
            RoaringBitmap bitmap = new RoaringBitmap();
            bitmaps.put(buffer.getInt(), bitmap);
            try {
                bitmap.deserialize(buffer);
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            buffer.position(buffer.position() + bitmap.serializedSizeInBytes());
        }
        return new IdSet(bitmaps);
    }

    private long toId(int segmentIndex, int offset) {
        return segments[segmentIndex] * SEGMENT_ID_COUNT + Integer.toUnsignedLong(offset);
    }
}

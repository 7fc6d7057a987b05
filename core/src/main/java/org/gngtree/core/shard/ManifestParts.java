package org.gngtree.core.shard;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.tree.UpperTree;

/**
 * Encodes the frames of a {@link Manifest} in the order in which a build produces them, and assembles the file. A part has int32 index, int32
 * size and the payload of each of its frames. The frame before the first holds the file's uint8 format version.
 */
public final class ManifestParts {
    private static final int VERSION_INDEX = -1;
    private static final int FIRST_SUMMARY_INDEX = 2;

    private ManifestParts() {}

    /** Returns the part that is known before any shard is built. */
    public static byte[] encodeTree(UpperTree tree, ShardPlan plan) {
        byte[] version = {(byte) Manifest.chooseVersion(plan)};
        return encodeFrames(
                new TreeMap<>(Map.of(VERSION_INDEX, version, 0, Manifest.encodePlan(plan), 1, tree.toBytes())));
    }

    /** Returns the part with the given results of {@link ShardSummary#toBytes}. */
    public static byte[] encodeSummaries(Map<Integer, byte[]> summariesByShard) {
        SortedMap<Integer, byte[]> frames = new TreeMap<>();
        summariesByShard.forEach((shard, summary) -> frames.put(FIRST_SUMMARY_INDEX + shard, summary));
        return encodeFrames(frames);
    }

    /** Returns {@link Manifest#toBytes} if {@code parts} have the tree and every summary. A later summary of a shard replaces an earlier one. */
    public static byte[] assembleFile(List<byte[]> parts) {
        SortedMap<Integer, byte[]> frames = new TreeMap<>();
        for (byte[] part : parts) {
            for (ByteBuffer buffer = Buffers.wrap(part); buffer.hasRemaining(); ) {
                int index = buffer.getInt();
                byte[] frame = new byte[buffer.getInt()];
                buffer.get(frame);
                frames.put(index, frame);
            }
        }
        int version = frames.pollFirstEntry().getValue()[0];
        return Manifest.encodeFile(version, List.copyOf(frames.values()));
    }

    private static byte[] encodeFrames(SortedMap<Integer, byte[]> frames) {
        int size = frames.values().stream()
                .mapToInt(frame -> 2 * Integer.BYTES + frame.length)
                .sum();
        return Buffers.encode(
                size,
                buffer -> frames.forEach((index, frame) ->
                        buffer.putInt(index).putInt(frame.length).put(frame)));
    }
}

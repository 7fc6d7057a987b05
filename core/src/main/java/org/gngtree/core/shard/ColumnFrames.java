package org.gngtree.core.shard;

import java.util.List;
import java.util.stream.Stream;
import org.gngtree.core.attributes.AttributeType;

/**
 * One attribute of the rows of one subtree. An index file stores the bytes without interpreting them.
 *
 * @param segments one frame for each of {@link IndexSubtree#getSegmentEnds}
 */
public record ColumnFrames(String name, AttributeType type, byte[] header, List<byte[]> segments) {
    private static final int FRAME_OVERHEAD_BYTES = 32;

    long getMemoryBytes() {
        return Stream.concat(Stream.of(header), segments.stream())
                .mapToLong(frame -> FRAME_OVERHEAD_BYTES + (long) frame.length)
                .sum();
    }
}

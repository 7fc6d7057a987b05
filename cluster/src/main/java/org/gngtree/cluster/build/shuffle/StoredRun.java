package org.gngtree.cluster.build.shuffle;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.shuffle.InPlaceRows;
import org.gngtree.core.shuffle.SortedRun;
import org.jspecify.annotations.Nullable;

/**
 * The result of the pass over some partitions on this worker. Immutable.
 *
 * @param id is random, since another run of the same partitions can order them differently
 * @param members by partition index
 * @param segments the {@link NodeStatistics} of each member, followed by the segments of the {@link SortedRun}
 * @param readNanos the time that reading and assigning the rows took
 */
record StoredRun(
        long id,
        SequencedMap<Integer, Member> members,
        SortedRun.Index sortedRows,
        SegmentFile.Index segments,
        long readNanos) {

    /** One partition. {@code inPlaceRows} is null unless it is clustered. */
    record Member(
            InputChecksum checksum,
            int statisticsSegment,
            @Nullable InPlaceRows inPlaceRows) {}

    Member getMember(int partitionIndex) {
        return Objects.requireNonNull(members.get(partitionIndex));
    }

    SegmentFile.Location locateStatistics(int partitionIndex) {
        return segments.getLocation(getMember(partitionIndex).statisticsSegment());
    }

    /** Returns the segments that hold the copied rows of the subtrees with {@code ascendingRanks}. */
    List<SegmentFile.Location> locateRows(int[] ascendingRanks) {
        List<SegmentFile.Location> locations = new ArrayList<>();
        for (int index : sortedRows.findSegments(ascendingRanks)) {
            locations.add(segments.getLocation(members.size() + index));
        }
        return locations;
    }
}

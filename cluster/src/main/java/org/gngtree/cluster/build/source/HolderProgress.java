package org.gngtree.cluster.build.source;

import java.time.Duration;
import java.util.List;

/**
 * How many of the {@code sliceCount} slices of its row files a holder has read in {@code elapsedNanos}.
 *
 * @param readNanos the time that all slices take at the speed of its median one, or 0 while one pause could have caused that median
 */
public record HolderProgress(long elapsedNanos, int finishedCount, int sliceCount, long readNanos) {
    /** A shorter wait or measurement is no evidence against a holder, because collections and compilations can take this long. */
    public static final Duration MIN_OBSERVATION = Duration.ofSeconds(4);

    /** Returns the {@link #readNanos} of a holder that reads {@code slotCount} slices at once. {@code sliceNanos} are those of the finished ones. */
    public static long estimateReadNanos(List<Long> sliceNanos, int sliceCount, int slotCount) {
        return sliceNanos.size() < 2 * slotCount
                ? 0
                : sliceNanos.stream().sorted().toList().get((sliceNanos.size() - 1) / 2) * sliceCount / slotCount;
    }

    public boolean hasFinished() {
        return finishedCount >= sliceCount;
    }
}

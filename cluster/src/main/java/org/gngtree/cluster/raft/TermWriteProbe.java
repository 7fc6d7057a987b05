package org.gngtree.cluster.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gngtree.core.io.DurableFiles;
import org.slf4j.LoggerFactory;

/** Times the durable replacement of a small file, which each vote requires for the term. */
final class TermWriteProbe {
    private static final int SAMPLE_COUNT = 3;
    /** An election on fast disks ends before the first measurement. */
    private static final int LEADERLESS_POLL_COUNT = 5;

    private static final int SLOW_DISK_POLL_COUNT = 60;

    private final Path file;
    private final AtomicBoolean isMeasuring = new AtomicBoolean();
    private volatile Duration writeDuration;
    /** The consecutive polls with a reason to measure. Used by the polling thread only. */
    private int pollCount;

    TermWriteProbe(StorageLayout layout) throws IOException {
        file = layout.getProbeFile();
        writeDuration = measureWrite();
    }

    Duration getWriteDuration() {
        return writeDuration;
    }

    /** Measures again, in the background, if elections keep failing or a slow disk may have recovered. */
    void observePoll(boolean hasLeader) {
        boolean isSlow = !RatisSettings.selectElectionTimeout(writeDuration).equals(RatisSettings.MIN_ELECTION_TIMEOUT);
        pollCount = hasLeader && !isSlow ? 0 : pollCount + 1;
        if (pollCount >= (hasLeader ? SLOW_DISK_POLL_COUNT : LEADERLESS_POLL_COUNT)
                && isMeasuring.compareAndSet(false, true)) {
            pollCount = 0;
            RatisMember.BACKGROUND.execute(this::repeatMeasurement);
        }
    }

    private void repeatMeasurement() {
        try {
            writeDuration = measureWrite();
        } catch (IOException exception) {
            LoggerFactory.getLogger(TermWriteProbe.class)
                    .warn("Cannot time a write of {}: {}", file, exception.toString());
        } finally {
            isMeasuring.set(false);
        }
    }

    /** Returns the shortest of a few writes, so that a single stall does not count. */
    private Duration measureWrite() throws IOException {
        long minNanos = Long.MAX_VALUE;
        for (int sampleIndex = 0; sampleIndex < SAMPLE_COUNT; sampleIndex++) {
            long startNanos = System.nanoTime();
            DurableFiles.writeFile(file, new byte[1]);
            minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
        }
        return Duration.ofNanos(minNanos);
    }
}

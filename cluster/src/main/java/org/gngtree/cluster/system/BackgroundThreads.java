package org.gngtree.cluster.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Samples the threads of this process that run below the priority of searches, through proc_pid_stat(5). Thread-safe. */
final class BackgroundThreads {
    /** The unit of the processor times, which Linux fixes at 100 Hz. */
    private static final Duration CLOCK_TICK = Duration.ofMillis(10);

    /** Field indexes after the parenthesized thread name. */
    private static final int STATE_INDEX = 0;

    private static final int USER_TIME_INDEX = 11;
    private static final int SYSTEM_TIME_INDEX = 12;

    /** The processor time at the previous sample, by status file. */
    private final Map<Path, Long> tickCounts = new HashMap<>();

    /** Adds the thread of {@code threadDirectory}, which lies under /proc. */
    synchronized void addThread(Path threadDirectory) {
        tickCounts.putIfAbsent(threadDirectory.resolve("stat"), 0L);
    }

    synchronized Usage sampleUsage() {
        long addedTickCount = 0;
        int runnableCount = 0;
        for (Path file : List.copyOf(tickCounts.keySet())) {
            try {
                String status = Files.readString(file);
                String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", SYSTEM_TIME_INDEX + 2);
                long tickCount = Long.parseLong(fields[USER_TIME_INDEX]) + Long.parseLong(fields[SYSTEM_TIME_INDEX]);
                addedTickCount += tickCount - Objects.requireNonNull(tickCounts.put(file, tickCount));
                runnableCount += fields[STATE_INDEX].equals("R") ? 1 : 0;
            } catch (IOException exception) {
                // The thread has ended.
                tickCounts.remove(file);
            }
        }
        return new Usage(addedTickCount * CLOCK_TICK.toNanos(), runnableCount);
    }

    /** The processor time since the previous sample, and the number of threads that run or wait for a core. */
    record Usage(long cpuNanos, int runnableCount) {}
}

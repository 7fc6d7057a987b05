package org.gngtree.cluster.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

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

    private final Set<Path> compilerFiles = new HashSet<>();

    /** The status files of the threads that the previous sample found runnable. */
    private final List<Path> runnableFiles = new ArrayList<>();

    /** Adds the thread of {@code threadDirectory}, which lies under /proc. */
    synchronized void addThread(Path threadDirectory) {
        tickCounts.putIfAbsent(threadDirectory.resolve("stat"), 0L);
    }

    /** Like {@link #addThread}, for a thread of the JIT compiler. */
    synchronized void addCompilerThread(Path threadDirectory) {
        addThread(threadDirectory);
        compilerFiles.add(threadDirectory.resolve("stat"));
    }

    synchronized Usage sampleUsage() {
        long cpuNanos = 0;
        long compilerNanos = 0;
        runnableFiles.clear();
        for (Path file : List.copyOf(tickCounts.keySet())) {
            try {
                String[] fields = readFields(file);
                long tickCount = Long.parseLong(fields[USER_TIME_INDEX]) + Long.parseLong(fields[SYSTEM_TIME_INDEX]);
                long nanos =
                        (tickCount - Objects.requireNonNull(tickCounts.put(file, tickCount))) * CLOCK_TICK.toNanos();
                if (compilerFiles.contains(file)) {
                    compilerNanos += nanos;
                } else {
                    cpuNanos += nanos;
                }
                if (isRunnable(fields)) {
                    runnableFiles.add(file);
                }
            } catch (IOException exception) {
                // The thread has ended.
                tickCounts.remove(file);
                compilerFiles.remove(file);
            }
        }
        return new Usage(cpuNanos, compilerNanos, runnableFiles.size());
    }

    /** Returns whether a thread that the previous sample found runnable still is. */
    synchronized boolean isStillRunnable() {
        return runnableFiles.stream().anyMatch(file -> {
            try {
                return isRunnable(readFields(file));
            } catch (IOException exception) {
                return false;
            }
        });
    }

    private static String[] readFields(Path file) throws IOException {
        String status = Files.readString(file);
        return status.substring(status.lastIndexOf(')') + 2).split(" ", SYSTEM_TIME_INDEX + 2);
    }

    private static boolean isRunnable(String[] fields) {
        return fields[STATE_INDEX].equals("R");
    }

    /** The processor time since the previous sample, of which {@code cpuNanos} omits the compiler's, and the number of threads that run or wait for a core. */
    record Usage(long cpuNanos, long compilerNanos, int runnableCount) {}
}

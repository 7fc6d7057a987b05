package org.gngtree.cluster.system;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Samples the processor time of the platform threads of this process that work for queries. Used by one thread at a time. */
final class QueryThreads {
    /** The name prefixes of the threads that receive queries, relay them and carry their messages. */
    private static final List<String> MESSAGE_THREAD_NAMES = List.of("http", "urgent", "interactive-io");

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** The processor time at the previous sample, by thread id. */
    private Map<Long, Long> previousNanos = Map.of();

    Usage sampleUsage() {
        Map<Long, Long> currentNanos = new HashMap<>();
        Map<SearchClass, Long> nanosByClass = new EnumMap<>(SearchClass.class);
        long totalNanos = 0;
        for (Thread thread : listThreads()) {
            String name = thread.getName();
            for (SearchClass searchClass : SearchClass.values()) {
                if (name.startsWith(searchClass.threadName)) {
                    long nanos = sampleThread(thread, currentNanos);
                    nanosByClass.merge(searchClass, nanos, Long::sum);
                    totalNanos += nanos;
                }
            }
            if (MESSAGE_THREAD_NAMES.stream().anyMatch(name::startsWith)) {
                totalNanos += sampleThread(thread, currentNanos);
            }
        }
        previousNanos = currentNanos;
        return new Usage(totalNanos, nanosByClass);
    }

    /** Returns the time since the previous sample, or 0 if the thread has ended. */
    private long sampleThread(Thread thread, Map<Long, Long> currentNanos) {
        long nanos = THREADS.getThreadCpuTime(thread.threadId());
        currentNanos.put(thread.threadId(), nanos);
        return Math.max(0, nanos - previousNanos.getOrDefault(thread.threadId(), 0L));
    }

    private static List<Thread> listThreads() {
        ThreadGroup group = Objects.requireNonNull(Thread.currentThread().getThreadGroup());
        while (group.getParent() != null) {
            group = group.getParent();
        }
        Thread[] threads = new Thread[2 * THREADS.getThreadCount()];
        int threadCount = group.enumerate(threads);
        return Arrays.asList(threads).subList(0, threadCount);
    }

    /** The processor time since the previous sample. {@code totalNanos} includes the messages. */
    record Usage(long totalNanos, Map<SearchClass, Long> nanosByClass) {
        long getClassNanos(SearchClass searchClass) {
            return nanosByClass.getOrDefault(searchClass, 0L);
        }
    }
}

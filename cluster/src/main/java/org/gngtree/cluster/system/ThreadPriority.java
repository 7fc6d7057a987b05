package org.gngtree.cluster.system;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets the operating system priority of a thread, which {@link Thread#setPriority} does not do on Linux. */
public final class ThreadPriority {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriority.class);
    private static final int PRIO_PROCESS = 0;
    private static final int CALLER = 0;

    /** A ninth of the normal weight, because about five such threads can share a single core with one search. */
    static final int BACKGROUND_NICE_VALUE = 10;

    /** Half of the normal weight, so that small queries precede prints. */
    static final int BATCH_QUERY_NICE_VALUE = 3;

    /** A fifth of the normal weight. The optimizing compiler otherwise takes half of a single core from queries for minutes. */
    private static final int COMPILER_NICE_VALUE = 7;

    /** Queries preempt bulk transfers, which still weigh more than a build thread. */
    private static final int TRANSFER_NICE_VALUE = 5;

    private static final BackgroundThreads BACKGROUND_THREADS = new BackgroundThreads();

    private ThreadPriority() {}

    /** Lowers the priority of the running compiler and bulk transfer threads. Does nothing on other systems than Linux. */
    public static void lowerServicePriorities() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                String name = readThreadName(thread);
                if (name.startsWith("C2 Compiler")) {
                    BACKGROUND_THREADS.addCompilerThread(thread);
                    setNiceValue(getThreadId(thread), COMPILER_NICE_VALUE);
                } else if (name.startsWith("bulk-io-")) {
                    addBackgroundThread(thread, TRANSFER_NICE_VALUE);
                }
            }
        } catch (IOException exception) {
            LOGGER.debug("cannot list the threads of this process", exception);
        }
    }

    /**
     * Gives the calling thread the priority of builds. This is irreversible without privileges, and threads that the caller starts
     * inherit it. Does nothing on other systems than Linux.
     */
    static void lowerToBackground() {
        try {
            addBackgroundThread(Path.of("/proc/thread-self").toRealPath(), BACKGROUND_NICE_VALUE);
        } catch (IOException exception) {
            LOGGER.debug("cannot identify the calling thread", exception);
        }
    }

    /** Like {@link #lowerToBackground}, for large batches. */
    static void lowerToBatchQuery() {
        setNiceValue(CALLER, BATCH_QUERY_NICE_VALUE);
    }

    /** Returns the threads of builds, of bulk transfers and of the compiler. */
    static BackgroundThreads getBackgroundThreads() {
        return BACKGROUND_THREADS;
    }

    private static void addBackgroundThread(Path threadDirectory, int niceValue) {
        BACKGROUND_THREADS.addThread(threadDirectory);
        setNiceValue(getThreadId(threadDirectory), niceValue);
    }

    private static int getThreadId(Path threadDirectory) {
        return Integer.parseInt(threadDirectory.getFileName().toString());
    }

    /** Returns an empty name if the thread has ended. */
    private static String readThreadName(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException exception) {
            return "";
        }
    }

    /** On other systems than Linux, {@code setpriority} would affect the whole process. */
    private static void setNiceValue(int threadId, int niceValue) {
        if (!"Linux".equals(System.getProperty("os.name"))) {
            return;
        }
        try {
            Linker linker = Linker.nativeLinker();
            MethodHandle setPriority = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.of(
                            ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
            if ((int) setPriority.invokeExact(PRIO_PROCESS, threadId, niceValue) != 0) {
                LOGGER.warn("setpriority failed; background work competes with queries");
            }
        } catch (Throwable failure) {
            LOGGER.warn("setpriority is unavailable; background work competes with queries", failure);
        }
    }
}

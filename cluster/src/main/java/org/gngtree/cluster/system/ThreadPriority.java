package org.gngtree.cluster.system;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets the operating system priority of a thread, which {@link Thread#setPriority} does not do on Linux. */
final class ThreadPriority {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriority.class);
    private static final int PRIO_PROCESS = 0;
    private static final int CALLER = 0;
    private static final int MAX_NICE_VALUE = 19;

    private ThreadPriority() {}

    /**
     * Gives the calling thread the lowest priority. This is irreversible without privileges, and threads that the
     * caller starts inherit it. On other systems than Linux {@code setpriority} affects the whole process, so the
     * method does nothing there.
     */
    static void minimizePriority() {
        if (!"Linux".equals(System.getProperty("os.name"))) {
            return;
        }
        try {
            Linker linker = Linker.nativeLinker();
            MethodHandle setPriority = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.of(
                            ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
            if ((int) setPriority.invokeExact(PRIO_PROCESS, CALLER, MAX_NICE_VALUE) != 0) {
                LOGGER.warn("setpriority failed; background work competes with queries");
            }
        } catch (Throwable failure) {
            LOGGER.warn("setpriority is unavailable; background work competes with queries", failure);
        }
    }
}

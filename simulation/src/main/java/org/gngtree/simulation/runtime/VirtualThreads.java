package org.gngtree.simulation.runtime;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import java.util.concurrent.locks.LockSupport;

/** Access to the JDK internals that are needed to run virtual threads on a custom carrier. */
final class VirtualThreads {
    private static final Constructor<?> BUILDER_CONSTRUCTOR;
    private static final Method GET_LOCK_OWNER;

    static {
        try {
            BUILDER_CONSTRUCTOR = Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
                    .getDeclaredConstructor(Executor.class);
            BUILDER_CONSTRUCTOR.setAccessible(true);
            GET_LOCK_OWNER = AbstractOwnableSynchronizer.class.getDeclaredMethod("getExclusiveOwnerThread");
            GET_LOCK_OWNER.setAccessible(true);
        } catch (ReflectiveOperationException | RuntimeException exception) {
            throw new IllegalStateException(
                    "the simulation needs JDK 25 with --add-opens for java.base/java.lang and"
                            + " java.base/java.util.concurrent.locks",
                    exception);
        }
    }

    private VirtualThreads() {}

    /** Returns a builder of virtual threads that submit their continuations to {@code scheduler}. */
    static Thread.Builder createBuilder(Executor scheduler) {
        try {
            return (Thread.Builder) BUILDER_CONSTRUCTOR.newInstance(scheduler);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot create a virtual thread builder", exception);
        }
    }

    /**
     * Returns whether the unmounted {@code thread} waits for a lock that its own process does not hold, such as the
     * lock of a library's cache that another simulation is filling. Every monitor counts, because cluster logic never
     * blocks while it holds one.
     */
    static boolean isWaitingForSharedLock(Thread thread) {
        if (thread.getState() == Thread.State.BLOCKED) {
            return true;
        }
        Object blocker = LockSupport.getBlocker(thread);
        if (blocker == null || !blocker.getClass().getName().endsWith("ReentrantLock$NonfairSync")) {
            return false;
        }
        try {
            Thread owner = (Thread) GET_LOCK_OWNER.invoke(blocker);
            // Each process has its own handler object, so the handler identifies the process of a thread.
            return owner == null || !thread.getUncaughtExceptionHandler().equals(owner.getUncaughtExceptionHandler());
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot read the owner of a lock", exception);
        }
    }
}

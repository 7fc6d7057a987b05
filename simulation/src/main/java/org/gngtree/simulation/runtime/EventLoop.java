package org.gngtree.simulation.runtime;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The clock, the random number generator and the event queue of one simulation. Every event and every virtual thread
 * runs on the platform thread that calls {@link #runUntil}, so the seed determines the whole execution. Events that
 * are due at the same time run in random order.
 */
public final class EventLoop {
    private static final long MAX_EVENTS_PER_INSTANT = 20_000_000;
    private static final int MIN_PURGE_SIZE = 256;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SimulationRandom random;
    private final Trace trace;
    private long nowNanos;
    private int purgeSize = MIN_PURGE_SIZE;

    /** Creates a loop that writes its log to {@code logSink}, if that is not null. */
    public EventLoop(long seed, @Nullable Consumer<String> logSink) {
        this.random = new SimulationRandom(seed);
        this.trace = new Trace(this::getNowNanos, logSink);
    }

    public long getNowNanos() {
        return nowNanos;
    }

    public SimulationRandom getRandom() {
        return random;
    }

    public Trace getTrace() {
        return trace;
    }

    /** Runs {@code action}, which must not block, after {@code delayNanos}. */
    public void scheduleEvent(long delayNanos, Runnable action) {
        scheduleEvent(delayNanos, action, () -> false);
    }

    /** Schedules an event that may be dropped once {@code isCancelled} holds, as most timeouts are. */
    void scheduleEvent(long delayNanos, Runnable action, BooleanSupplier isCancelled) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), random.nextLong(), action, isCancelled));
        if (events.size() > purgeSize) {
            events.removeIf(event -> event.isCancelled.getAsBoolean());
            purgeSize = 2 * events.size() + MIN_PURGE_SIZE;
        }
    }

    /** Runs events until {@code condition} holds or a violation is reported. */
    public void runUntil(BooleanSupplier condition) {
        long instantEventCount = 0;
        while (!trace.hasViolation() && !condition.getAsBoolean()) {
            Event event = events.poll();
            if (event == null) {
                trace.reportViolation("deadlock", "no event is pending");
                return;
            }
            instantEventCount = event.timeNanos == nowNanos ? instantEventCount + 1 : 0;
            if (instantEventCount > MAX_EVENTS_PER_INSTANT) {
                trace.reportViolation("livelock", instantEventCount + " events ran without advancing the clock");
            }
            nowNanos = event.timeNanos;
            trace.addEvent(event.tieBreaker);
            try {
                event.action.run();
            } catch (RuntimeException exception) {
                trace.reportException("an event", exception);
            }
        }
    }

    private record Event(long timeNanos, long tieBreaker, Runnable action, BooleanSupplier isCancelled)
            implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(tieBreaker, other.tieBreaker);
        }
    }
}

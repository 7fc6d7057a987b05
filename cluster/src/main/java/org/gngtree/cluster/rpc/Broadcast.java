package org.gngtree.cluster.rpc;

import java.util.Collection;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gngtree.cluster.runtime.Mailbox;
import org.gngtree.cluster.runtime.Scheduler;

/** Best-effort calls to given nodes. Unlike with a {@link Scatter}, no node substitutes for another. */
public final class Broadcast {
    private Broadcast() {}

    /** Calls all {@code nodes} at once, and returns the replies of those that neither fail nor straggle. */
    public static <R> SortedMap<String, R> callEach(
            Scheduler scheduler, HedgePolicy hedgePolicy, Collection<String> nodes, Function<String, R> call) {
        return callEach(scheduler, hedgePolicy, nodes, nodes.size(), call);
    }

    /** The same, but returns once there are {@code sufficientCount} replies. The other calls continue. */
    public static <R> SortedMap<String, R> callEach(
            Scheduler scheduler,
            HedgePolicy hedgePolicy,
            Collection<String> nodes,
            int sufficientCount,
            Function<String, R> call) {
        SortedMap<String, R> replies = new TreeMap<>();
        CallDurations durations = new CallDurations();
        AtomicInteger pendingCount = new AtomicInteger(nodes.size());
        long startNanoTime = scheduler.getNanoTime();
        Mailbox mailbox = new Mailbox(scheduler);
        for (String node : nodes) {
            Consumer<R> onSuccess = reply -> {
                replies.put(node, reply);
                durations.addNanos(scheduler.getNanoTime() - startNanoTime);
                pendingCount.decrementAndGet();
            };
            mailbox.startCall(() -> call.apply(node), onSuccess, error -> pendingCount.decrementAndGet());
        }
        mailbox.runUntil(
                () -> pendingCount.get() == 0 || replies.size() >= sufficientCount,
                hedgePolicy.getCheckInterval(),
                () -> {
                    if (scheduler.getNanoTime() - startNanoTime > hedgePolicy.getDelayNanos(durations, nodes.size())) {
                        pendingCount.set(0);
                    }
                });
        return replies;
    }
}

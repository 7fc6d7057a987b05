package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, from the heartbeats that the leader receives during one term, which nodes are unresponsive.
 *
 * <p>If the heartbeats of many nodes are overdue at once, the likely cause is the leader: it is new, overloaded or was
 * paused. The timeout then grows with the member count, which gives the leader time to work through its backlog.
 */
final class FailureDetector {
    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

    /** How long after it is due a heartbeat times out. It counts as overdue after half of that. */
    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(4).toNanos();

    private static final long BACKLOG_NANOS_PER_MEMBER = Duration.ofMillis(25).toNanos();
    /** The leader assumes a backlog if more than one in this many live nodes is overdue. */
    private static final int LIVE_NODES_PER_OVERDUE_NODE = 4;

    /** No file exceeds this size. */
    private static final long LOW_SPACE_BYTES = 128L << 20;

    private final long startNanoTime;
    private final long repairDelayNanos;
    private final Map<String, ReceivedHeartbeat> heartbeats = new ConcurrentHashMap<>();
    private volatile Set<String> timedOutNodes = Set.of();
    private volatile Set<String> lowSpaceNodes = Set.of();
    private volatile Map<String, Long> inheritedSilenceNanos = Map.of();
    private long extendedTimeoutNanos;
    private long backlogNanoTime;
    private long repairResumeNanoTime;

    /** Creates a detector for which every node counts as heard at {@code startNanoTime}. */
    FailureDetector(long startNanoTime, Duration repairDelay) {
        this.startNanoTime = startNanoTime;
        this.repairDelayNanos = repairDelay.toNanos();
        this.backlogNanoTime = startNanoTime;
        this.repairResumeNanoTime = startNanoTime;
    }

    /** Counts the {@link #measureSilences} of the previous leader towards the repair delay, until each node sends a heartbeat. */
    void inheritSilences(Map<String, Long> silenceNanos) {
        inheritedSilenceNanos = silenceNanos;
    }

    synchronized void recordHeartbeat(Heartbeat heartbeat, long nanoTime) {
        String name = heartbeat.node();
        if (timedOutNodes.contains(name)) {
            if (getTotalSilenceNanos(name, nanoTime) > repairDelayNanos) {
                // After a long outage the nodes return one by one, and the first must not get the others' files.
                repairResumeNanoTime = nanoTime + extendedTimeoutNanos;
            }
            Set<String> remaining = new TreeSet<>(timedOutNodes);
            remaining.remove(name);
            timedOutNodes = remaining;
            LOG.info("{} is up again", name);
        }
        if (lowSpaceNodes.contains(name) != (heartbeat.usableDiskBytes() < LOW_SPACE_BYTES)) {
            Set<String> changed = new TreeSet<>(lowSpaceNodes);
            if (!changed.remove(name)) {
                changed.add(name);
            }
            lowSpaceNodes = changed;
        }
        heartbeats.put(name, new ReceivedHeartbeat(heartbeat, nanoTime));
    }

    /** Marks as unresponsive those of {@code members} whose timeout has expired. */
    synchronized void checkTimeouts(Collection<String> members, long nanoTime) {
        Set<String> previous = timedOutNodes;
        long intervalNanos = Heartbeat.getInterval(members.size()).toNanos();
        long normalTimeoutNanos = intervalNanos + MAX_DELAY_NANOS;
        long overdueCount = members.stream()
                .filter(name -> !previous.contains(name)
                        && getSilenceNanos(name, nanoTime) > intervalNanos + MAX_DELAY_NANOS / 2)
                .count();
        if (overdueCount * LIVE_NODES_PER_OVERDUE_NODE > members.size() - previous.size()) {
            backlogNanoTime = nanoTime;
        }
        extendedTimeoutNanos = normalTimeoutNanos + members.size() * BACKLOG_NANOS_PER_MEMBER;
        long timeoutNanos = nanoTime - backlogNanoTime < normalTimeoutNanos ? extendedTimeoutNanos : normalTimeoutNanos;
        timedOutNodes = members.stream()
                .filter(name -> previous.contains(name) || getSilenceNanos(name, nanoTime) > timeoutNanos)
                .collect(Collectors.toCollection(TreeSet::new));
        timedOutNodes.stream()
                .filter(name -> !previous.contains(name))
                .forEach(name -> LOG.warn("{} is down: no heartbeat for {} ms", name, timeoutNanos / 1_000_000));
    }

    /** Returns the unresponsive nodes in name order. The set is never modified. */
    Set<String> getTimedOutNodes() {
        return timedOutNodes;
    }

    /** Returns the last heartbeat of {@code name} unless the node is unresponsive. */
    Optional<Heartbeat> findHeartbeat(String name) {
        return Optional.ofNullable(heartbeats.get(name))
                .filter(_ -> !timedOutNodes.contains(name))
                .map(ReceivedHeartbeat::heartbeat);
    }

    /** Returns whether {@code name} has been unresponsive for so long that its replicas should be recreated elsewhere. */
    synchronized boolean isRepairDue(String name, long nanoTime) {
        return timedOutNodes.contains(name)
                && getTotalSilenceNanos(name, nanoTime) > repairDelayNanos
                && nanoTime - repairResumeNanoTime >= 0;
    }

    /** Returns the nodes that may refuse a file for lack of space, in name order. The set is never modified. */
    Set<String> getLowSpaceNodes() {
        return lowSpaceNodes;
    }

    /** Returns for how long each unresponsive one of {@code members} has been silent, under this leader and earlier ones. */
    Map<String, Long> measureSilences(Collection<String> members, long nanoTime) {
        Map<String, Long> silenceNanos = new TreeMap<>();
        members.stream()
                .filter(name -> timedOutNodes.contains(name) || getInheritedNanos(name) > 0)
                .forEach(name -> silenceNanos.put(name, getTotalSilenceNanos(name, nanoTime)));
        return silenceNanos;
    }

    private long getTotalSilenceNanos(String name, long nanoTime) {
        return getSilenceNanos(name, nanoTime) + getInheritedNanos(name);
    }

    private long getInheritedNanos(String name) {
        return heartbeats.containsKey(name) ? 0 : inheritedSilenceNanos.getOrDefault(name, 0L);
    }

    long getSilenceNanos(String name, long nanoTime) {
        ReceivedHeartbeat received = heartbeats.get(name);
        return nanoTime - (received == null ? startNanoTime : received.nanoTime());
    }

    private record ReceivedHeartbeat(Heartbeat heartbeat, long nanoTime) {}
}

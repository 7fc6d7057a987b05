package org.gngtree.simulation.check;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;

/** Records each leader's last poll of the wall clocks, which bounds the time by which that leader may run schedules. */
public final class ClockPollMonitor implements ClusterListener {
    private static final long POLL_INTERVAL_MILLIS = 1000;

    private final SimulatedCluster cluster;
    private final Map<SimulatedNode, Poll> pollsByLeader = new HashMap<>();

    public ClockPollMonitor(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void observeMessage(SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
        if (!method.equals("clock.read")) {
            return;
        }
        Poll poll = pollsByLeader.get(reply ? target : source);
        if (!reply && (poll == null || poll.startEpochMillis != getTrueEpochMillis())) {
            poll = new Poll(getTrueEpochMillis(), new HashMap<>());
            pollsByLeader.put(source, poll);
        }
        if (poll != null) {
            poll.readings.putIfAbsent(target, Long.MIN_VALUE);
            poll.readings.put(source, readClock(source));
        }
    }

    /**
     * Returns whether {@code time} has passed on the true clock, or on the median clock of some majority of the nodes in the
     * last poll of {@code leader}. Replies can be lost, so every majority counts.
     */
    public boolean hasReachedTime(SimulatedNode leader, Instant time) {
        long epochMillis = time.toEpochMilli();
        if (getTrueEpochMillis() >= epochMillis) {
            return true;
        }
        Poll poll = pollsByLeader.get(leader);
        if (poll == null) {
            return false;
        }
        long reachedCount = poll.readings.values().stream()
                .filter(reading -> reading >= epochMillis)
                .count();
        int majorityCount = poll.readings.size() / 2 + 1;
        // A leader without live peers sends no poll, and has only its own clock.
        boolean hasStoppedPolling = getTrueEpochMillis() - poll.startEpochMillis >= POLL_INTERVAL_MILLIS;
        return 2 * reachedCount >= majorityCount || (hasStoppedPolling && readClock(leader) >= epochMillis);
    }

    private long getTrueEpochMillis() {
        return cluster.getClientProcess().getEpochMillis();
    }

    private static long readClock(SimulatedNode node) {
        return node.getMachine().getProcess().getEpochMillis();
    }

    /** {@code readings} includes the leader, and is {@link Long#MIN_VALUE} for a node that has sent no reply. */
    private record Poll(long startEpochMillis, Map<SimulatedNode, Long> readings) {}
}

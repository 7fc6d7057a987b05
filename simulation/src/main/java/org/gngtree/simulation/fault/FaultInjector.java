package org.gngtree.simulation.fault;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.jspecify.annotations.Nullable;

/**
 * Decides when and where faults happen. Each seed enables a random subset of the fault kinds.
 *
 * <p>Faults start at random times, and at trigger points: the messages, disk operations and log entries of the cluster.
 * The n-th occurrence of a trigger point starts a fault with a probability proportional to 1/n, so frequent points
 * do not crowd out rare ones, such as the commit of a version.
 */
public final class FaultInjector implements ClusterListener {
    private final SimulatedCluster cluster;
    private final Faults faults;
    private final SimulationRandom random;
    private final List<FaultKind> kinds;
    private final int maxActiveCount;
    private final double triggerProbability;
    private final long meanIntervalNanos;
    private final Map<String, Integer> triggerCounts = new HashMap<>();
    private int activeCount;
    private boolean enabled;

    public FaultInjector(SimulatedCluster cluster, Faults faults, List<FaultKind> kinds) {
        this.cluster = cluster;
        this.faults = faults;
        this.random = cluster.getRandom();
        this.kinds = kinds;
        this.maxActiveCount = random.nextInt(1, 7);
        this.triggerProbability = random.drawLogUniform(2, 40) / 100.0;
        this.meanIntervalNanos = random.drawNanos(Duration.ofSeconds(2), Duration.ofSeconds(30));
    }

    public void startInjection() {
        enabled = true;
        cluster.getNodes().forEach(faults::backUpDisk);
        scheduleTimedFault();
    }

    /** Starts no further fault. The active ones end at their scheduled times. */
    public void stopInjection() {
        enabled = false;
    }

    public boolean hasActiveFault() {
        return activeCount > 0;
    }

    @Override
    public void observeMessage(SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
        if (enabled) {
            passTrigger((reply ? "reply " : "request ") + method, random.nextBoolean() ? source : target);
        }
    }

    @Override
    public void observeDiskOperation(
            SimulatedNode node, SimulatedDisk.Operation operation, String fileName, @Nullable SimulatedFile file) {
        if (enabled) {
            String fileKind = BlobNames.isBlobName(fileName) ? " " + fileName.split("-", -1)[1] : "";
            passTrigger("disk " + operation + fileKind, node);
        }
    }

    @Override
    public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
        if (committed && command instanceof BuildSources.ReplaceRowFiles) {
            cluster.getTrace().incrementCounter("replacements of row files");
        }
        if (enabled) {
            String trigger =
                    (committed ? "commit " : "proposal ") + command.getClass().getSimpleName();
            passTrigger(trigger, random.drawChance(0.7) ? leader : drawTarget());
        }
    }

    private void passTrigger(String trigger, SimulatedNode node) {
        if (random.drawChance(triggerProbability / triggerCounts.merge(trigger, 1, Integer::sum))) {
            startFault(trigger, node);
        }
    }

    private void scheduleTimedFault() {
        cluster.getLoop().scheduleEvent(random.nextLong(2 * meanIntervalNanos), () -> {
            if (enabled) {
                faults.backUpDisk(drawTarget());
                startFault("timer", drawTarget());
                scheduleTimedFault();
            }
        });
    }

    /** Prefers the leader and the other coordinators, which are few in a large cluster. */
    private SimulatedNode drawTarget() {
        Machine leader = cluster.getLogGroup().findLeader();
        if (leader != null && random.drawChance(0.2)) {
            return cluster.getNode(leader.getName());
        }
        boolean isWorker = random.drawChance(0.8);
        List<SimulatedNode> candidates = cluster.listNodes(node -> node.isWorker() == isWorker);
        return random.drawElement(candidates.isEmpty() ? cluster.getNodes() : candidates);
    }

    private void startFault(String trigger, SimulatedNode node) {
        if (activeCount >= maxActiveCount || !cluster.getNodes().contains(node)) {
            return;
        }
        FaultKind kind = random.drawElement(kinds);
        faults.injectFault(kind, node).ifPresent(recovery -> {
            String description = kind + " on " + node.getName();
            cluster.getTrace().writeLog("fault", "starts " + description + " at " + trigger);
            countFault(kind, node, trigger);
            activeCount++;
            cluster.getLoop().scheduleEvent(drawDurationNanos(kind), () -> {
                cluster.getTrace().writeLog("fault", "ends " + description);
                activeCount--;
                recovery.run();
            });
        });
    }

    private long drawDurationNanos(FaultKind kind) {
        return kind == FaultKind.LONG_PAUSE
                ? random.drawNanos(Duration.ofSeconds(61), Duration.ofSeconds(120))
                : random.drawNanos(Duration.ofMillis(200), Duration.ofSeconds(40));
    }

    private void countFault(FaultKind kind, SimulatedNode node, String trigger) {
        Catalog catalog = cluster.getCommittedCatalog();
        cluster.getTrace().incrementCounter("faults");
        cluster.getTrace()
                .incrementCounter(
                        "fault " + kind + " on " + node.getDescriptor().role());
        cluster.getTrace().incrementCounter("fault at " + trigger);
        catalog.findActiveBuild()
                .ifPresent(build -> cluster.getTrace()
                        .incrementCounter("fault in phase " + build.progress().phase()));
        if (catalog.imports().keySet().stream().anyMatch(catalog::isOwnerActive)) {
            cluster.getTrace().incrementCounter("fault in phase import");
        }
    }
}

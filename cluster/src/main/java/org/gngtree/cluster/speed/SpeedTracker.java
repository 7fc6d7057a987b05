package org.gngtree.cluster.speed;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.runtime.Scheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's view of the slow and the starting nodes. It runs the probes of its {@link SlowNodeDetector}, one at a time. Thread-safe. */
public final class SpeedTracker {
    private static final Logger LOG = LoggerFactory.getLogger(SpeedTracker.class);

    /** Spaces the removals of down nodes from the detector, each of which visits all reported nodes. */
    private static final long REMOVAL_NANOS_PER_MEMBER = 100_000;

    /** The longest wait in a node's queue, during which an overload may cause no refusal. */
    private static final Duration OVERLOAD_EXPIRY = Duration.ofSeconds(10);

    private final Scheduler scheduler;
    private final NodeCaller caller;
    private final Runnable markListener;
    private final SlowNodeDetector detector = new SlowNodeDetector();
    private final Set<String> startingNodes = new TreeSet<>();

    /** The slow workers that shed searches when they went down, and have not been probed since. A slow disk can stop the heartbeats. */
    private final Set<String> timedOutSlowWorkers = new TreeSet<>();

    private final SearchShedding shedding;
    private boolean isProbing;
    private long removalNanoTime;
    private @Nullable Long refusalNanoTime;

    /** {@code markListener} runs when a probe has marked a worker, so that the leader's builds need not wait for its next heartbeat. It may block. */
    public SpeedTracker(Scheduler scheduler, NodeCaller caller, Runnable markListener) {
        this.markListener = markListener;
        this.scheduler = scheduler;
        this.caller = caller;
        removalNanoTime = scheduler.getNanoTime();
        shedding = new SearchShedding(removalNanoTime);
    }

    /** Records {@code report}, starts a probe if one is due, and returns the slow nodes. */
    public synchronized Set<String> addReport(
            SpeedReport report, Catalog catalog, Set<String> timedOutNodes, Duration reportInterval) {
        // A poll can end a node's timeout before its first report arrives.
        startingNodes.addAll(timedOutNodes);
        if (report.isStarting()) {
            startingNodes.add(report.sender());
        } else {
            startingNodes.remove(report.sender());
        }
        startingNodes.retainAll(catalog.members().keySet());
        shedding.getShedQuarterCounts().keySet().stream()
                .filter(name -> timedOutNodes.contains(name) && detector.hasFailedProbe(name))
                .forEach(timedOutSlowWorkers::add);
        long nanoTime = scheduler.getNanoTime();
        if (Boolean.TRUE.equals(report.isRefusingQueries())) {
            refusalNanoTime = nanoTime;
        }
        Predicate<String> isDown =
                name -> timedOutNodes.contains(name) || !catalog.members().containsKey(name);
        Set<String> slowNodes = detector.addReport(
                report.removeNodes(isDown), nanoTime, catalog.members().size() - timedOutNodes.size());
        if (nanoTime - removalNanoTime
                >= REMOVAL_NANOS_PER_MEMBER * catalog.members().size()) {
            removalNanoTime = nanoTime;
            detector.removeNodes(isDown);
        }
        // Behind a slow link, all peers seem late.
        if (!slowNodes.contains(report.sender())) {
            shedding.addReport(report.lateSearchNodes());
        }
        if (shedding.hasPeriodElapsed(reportInterval, nanoTime)) {
            endSheddingPeriod(catalog, timedOutNodes, slowNodes, nanoTime);
        }
        if (!isProbing && !report.isStarting() && timedOutSlowWorkers.remove(report.sender())) {
            startProbe(report.sender(), catalog, /* hasLateSearches= */ true);
        }
        if (!isProbing) {
            detector.selectProbeTarget(nanoTime)
                    .ifPresent(target -> startProbe(target, catalog, /* hasLateSearches= */ false));
        }
        return slowNodes;
    }

    private void endSheddingPeriod(Catalog catalog, Set<String> timedOutNodes, Set<String> slowNodes, long nanoTime) {
        Set<String> absentNodes = new TreeSet<>(listStartingNodes(catalog, timedOutNodes));
        absentNodes.addAll(timedOutNodes);
        Map<Boolean, Set<String>> workersByAbsence = catalog.members().values().stream()
                .map(Member::descriptor)
                .filter(node -> node.role() == NodeRole.WORKER)
                .map(NodeDescriptor::name)
                .collect(Collectors.partitioningBy(absentNodes::contains, Collectors.toSet()));
        Map<String, Integer> oldCounts = shedding.getShedQuarterCounts();
        shedding.endPeriod(
                workersByAbsence.getOrDefault(false, Set.of()),
                workersByAbsence.getOrDefault(true, Set.of()).size(),
                slowNodes,
                nanoTime);
        shedding.getShedQuarterCounts().forEach((name, count) -> {
            if (count > oldCounts.getOrDefault(name, 0)) {
                LOG.info("Searches on {} are late, so other replicas answer for {}/4 of its shards", name, count);
            }
        });
    }

    /** Returns whether a node has recently refused queries, because they exceed the capacity of the workers. */
    public synchronized boolean isOverloaded() {
        return refusalNanoTime != null && scheduler.getNanoTime() - refusalNanoTime < OVERLOAD_EXPIRY.toNanos();
    }

    /** Returns the workers that shed all their searches. */
    public synchronized Set<String> getSlowSearchNodes() {
        Map<String, Integer> counts = new TreeMap<>(shedding.getShedQuarterCounts());
        counts.values().removeIf(count -> count < SearchShedding.QUARTER_COUNT);
        return counts.keySet();
    }

    /** Returns how many quarters of its shards each shedding worker leaves to other replicas; null below feature level 2. */
    public synchronized @Nullable Map<String, Integer> findShedQuarterCounts(Catalog catalog) {
        return catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2 ? shedding.getShedQuarterCounts() : null;
    }

    /** Returns none while over a third of the workers start, because their searches would overload the others. */
    public synchronized Set<String> listStartingNodes(Catalog catalog, Set<String> timedOutNodes) {
        Set<String> liveNodes = new TreeSet<>(startingNodes);
        liveNodes.removeAll(timedOutNodes);
        return liveNodes.isEmpty()
                        || liveNodes.size()
                                <= Math.ceilDiv(catalog.listAcceptingWorkers().size(), Catalog.MAX_REPLICA_COUNT)
                ? liveNodes
                : Set.of();
    }

    /** Names the worker for which most nodes have recently waited, if any. */
    public synchronized Optional<String> describeDelay() {
        return detector.findMostOverdueNode(_ -> true)
                .map(name -> "waiting for " + name + ", which is slower than the other workers");
    }

    /** Two random workers take part, so that a slow one among them spoils only one probe. With {@code hasLateSearches}, a slow {@code target} sheds its searches without a further report. */
    private void startProbe(String target, Catalog catalog, boolean hasLateSearches) {
        List<String> workers = new ArrayList<>(catalog.listAcceptingWorkers());
        workers.removeIf(name -> name.equals(target) || startingNodes.contains(name) || detector.hasFailedProbe(name));
        if (workers.size() < 2) {
            recordProbe(target, false, hasLateSearches);
            return;
        }
        Collections.shuffle(workers, new Random(scheduler.getRandomLong()));
        var request = new ThroughputProbe.Request(target, workers.getLast(), detector.hasFailedProbe(target));
        isProbing = true;
        scheduler.startThread(() -> {
            boolean isSlow = request.wasSlow();
            try {
                isSlow = caller.callNode(workers.getFirst(), ThroughputProbe.COMPARE, request);
            } catch (ApiException error) {
                LOG.debug("Probing {} failed: {}", target, error.getMessage());
            } finally {
                recordProbe(target, isSlow, hasLateSearches);
            }
            if (isSlow && !request.wasSlow()) {
                markListener.run();
            }
        });
    }

    private synchronized void recordProbe(String target, boolean isSlow, boolean hasLateSearches) {
        if (isSlow && !detector.hasFailedProbe(target)) {
            LOG.warn(
                    "{} is slow: its disk or network has under 1/{} of the throughput of another worker",
                    target,
                    ThroughputProbe.SLOWDOWN_FACTOR);
        } else if (!isSlow && detector.hasFailedProbe(target)) {
            LOG.info("{} no longer counts as slow", target);
        }
        detector.recordProbe(target, isSlow, scheduler.getNanoTime());
        if (isSlow && hasLateSearches) {
            shedding.addReport(Set.of(target));
        }
        isProbing = false;
    }
}

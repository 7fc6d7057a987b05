package org.gngtree.cluster.build.source;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's side of the {@link BuildSources} of one build: it chooses them, and decides every replacement of row files. Thread-safe. */
public final class SourcePlanner {
    private static final Logger LOG = LoggerFactory.getLogger(SourcePlanner.class);

    /** How long the reply to a report waits for the decision. Its sender otherwise learns that from a later reply. */
    private static final Duration MAX_DECISION_WAIT = Duration.ofSeconds(1);

    /** Limits the cost of the decisions while all workers report. */
    private static final Duration MIN_DECISION_INTERVAL = Duration.ofMillis(100);

    private final NodeContext node;
    private final Leadership leadership;
    private final SourceChooser chooser;
    private final RowSources sources;
    private final long buildId;
    private final CompletableFuture<Boolean> choice;
    private final ReplacementPolicy policy;
    private final Set<Integer> unreadableShards = new ConcurrentSkipListSet<>();

    /** The holders of the reports since the last decision that are down, or to which a call has failed. */
    private final Set<String> suspectedHolders = ConcurrentHashMap.newKeySet();

    /** The latest generation that needs no further scan by most workers. */
    private volatile int scannedGeneration = BuildSources.NO_GENERATION;

    private CompletableFuture<Boolean> decision = CompletableFuture.completedFuture(true);

    /** Starts to choose the sources, unless an earlier leader has. If that fails, the build reads the chunks. */
    public SourcePlanner(
            NodeContext node, Leadership leadership, SourceChooser chooser, RowSources sources, long buildId) {
        this.node = node;
        this.leadership = leadership;
        this.chooser = chooser;
        this.sources = sources;
        this.buildId = buildId;
        policy = new ReplacementPolicy(sources.getScanDuration());
        choice = node.tasks()
                .forkTask(() -> Tasks.tryAction("Choosing the sources of build " + buildId, () -> {
                    if (findSources() == null) {
                        chooser.chooseSources(leadership.getCatalog(), buildId)
                                .ifPresent(chosen ->
                                        leadership.commitCommand(new BuildSources.ChooseSources(buildId, chosen)));
                    }
                }));
    }

    /** Returns the generation that a pass should read. */
    public int awaitGeneration() {
        choice.join();
        int generation = findGeneration();
        node.catalogClient().awaitRevision(leadership.getCatalog().revision());
        return generation;
    }

    /** Records {@code report} if it concerns this build, and replaces row files if that is due. */
    public void handleReport(HolderReport report) {
        if (report.buildId() != buildId) {
            return;
        }
        if (!isScanning()) {
            policy.addWaits(report.sender(), report.waits(), node.scheduler().getNanoTime());
        }
        unreadableShards.addAll(report.unreadableShards());
        report.waits().stream()
                .filter(wait -> wait.hasFailed() || node.catalogClient().hasHeartbeatTimedOut(wait.holder()))
                .forEach(wait -> suspectedHolders.add(wait.holder()));
        node.tasks().awaitDone(startDecision(), MAX_DECISION_WAIT);
    }

    /** Replaces the holders whose progress in the pass is too slow. {@code progressByHolder} may omit some of the {@code holderCount} holders. Throws if the term has ended. */
    public void monitorPass(Map<String, HolderProgress> progressByHolder, int holderCount, Duration elapsed) {
        if (!leadership.isCurrent()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "build " + buildId + " has another leader");
        }
        if (policy.recordPassProgress(progressByHolder, holderCount, elapsed) && !isScanning()) {
            var _ = startDecision();
        }
    }

    /** Is called between the pass and the pulls. */
    public void finishPass() {
        policy.clearEvidence();
    }

    /** Replaces the holders whose progress with their shards is too slow. {@code holdersByMinDelay} lists those above a predicted delay. */
    public void monitorBacklogs(Function<Duration, List<String>> holdersByMinDelay) {
        if (!isScanning() && policy.recordBacklogs(holdersByMinDelay)) {
            var _ = startDecision();
        }
    }

    /** Starts the scan of {@code generation} with {@code scanStarter}, if it needs one, and permits the next replacement at its end. */
    public void monitorScan(int generation, Supplier<CompletableFuture<?>> scanStarter) {
        long startNanoTime = node.scheduler().getNanoTime();
        CompletableFuture<?> end = null;
        try {
            end = sources.getPlan(generation).hasReplacements(generation) ? scanStarter.get() : null;
        } finally {
            if (end == null) {
                finishScan(generation, null);
            } else {
                var _ = end.thenRun(() -> finishScan(generation, node.tasks().getElapsed(startNanoTime)));
            }
        }
    }

    private synchronized void finishScan(int generation, @Nullable Duration duration) {
        if (generation > scannedGeneration) {
            if (duration != null) {
                policy.recordScan(duration, node.scheduler().getNanoTime());
            }
            scannedGeneration = generation;
        }
    }

    private boolean isScanning() {
        return findGeneration() > scannedGeneration;
    }

    private synchronized CompletableFuture<Boolean> startDecision() {
        if (decision.isDone()) {
            decision = node.tasks().forkTask(() -> {
                node.tasks().sleep(MIN_DECISION_INTERVAL);
                return Tasks.tryAction("Replacing row files", this::replaceLostFiles);
            });
        }
        return decision;
    }

    /** A second scan would compete with the running one, so the losses during a scan share the next. */
    private void replaceLostFiles() {
        BuildSources current = findSources();
        if (current == null || isScanning()) {
            return;
        }
        List<Integer> usedShards = current.listUsedShards(_ -> true);
        Set<String> suspects = new TreeSet<>(suspectedHolders);
        suspectedHolders.removeAll(suspects);
        Set<String> holders = listHolders(current, usedShards);
        boolean isOverloaded = leadership.getSpeedTracker().isOverloaded();
        Set<String> lateHolders = policy.listLateHolders(
                holders,
                node.catalogClient()::isSlow,
                isOverloaded,
                node.scheduler().getNanoTime());
        Set<Integer> lostShards = new TreeSet<>();
        // In an overload the slowest holders are those with the most searches, and the next version would lack their
        // capacity. See journal/K1093-replacements-in-an-overload.md.
        Set<String> backlogged = isOverloaded ? Set.of() : policy.listBackloggedHolders(holders);
        if (lateHolders.isEmpty()
                && backlogged.isEmpty()
                && usedShards.stream().noneMatch(unreadableShards::contains)) {
            lostShards.addAll(chooser.listLostShards(current, current.listUsedShards(suspects::contains)));
            if (lostShards.isEmpty()) {
                return;
            }
        }
        // Failures come in groups, and each generation scans the chunks.
        lostShards.addAll(chooser.listLostShards(current, usedShards));
        usedShards.stream().filter(unreadableShards::contains).forEach(lostShards::add);
        String reason = "down or without a file: " + listHolders(current, lostShards) + ", late: " + lateHolders
                + ", backlogged: " + backlogged + "; " + policy.describeEvidence(lateHolders);
        lostShards.addAll(
                current.listUsedShards(holder -> lateHolders.contains(holder) || backlogged.contains(holder)));
        replaceShards(List.copyOf(lostShards), reason);
    }

    /** Returns the workers whose row files the latest generation reads. */
    public Set<String> listUsedHolders() {
        BuildSources current = findSources();
        return current == null ? Set.of() : listHolders(current, current.listUsedShards(_ -> true));
    }

    private static Set<String> listHolders(BuildSources current, Collection<Integer> shardIndexes) {
        return shardIndexes.stream().map(current.holders()::get).collect(Collectors.toCollection(TreeSet::new));
    }

    /** Has the chunks supply all rows. Returns false if they do already in {@code generation}. */
    public boolean replaceAllRowFiles(int generation, String reason) {
        List<Integer> shardIndexes = sources.getPlan(generation).listShards(_ -> true);
        if (!shardIndexes.isEmpty()) {
            replaceShards(shardIndexes, reason);
        }
        return !shardIndexes.isEmpty();
    }

    private void replaceShards(List<Integer> shardIndexes, String reason) {
        LOG.info("Build {} replaces {} row files by the input chunks: {}", buildId, shardIndexes.size(), reason);
        leadership.commitCommand(new BuildSources.ReplaceRowFiles(buildId, shardIndexes));
    }

    /** Returns whether builders may be waiting for a scan of the chunks, for which their duplicates would wait too. */
    public boolean hasScannedRecently() {
        return isScanning()
                || policy.measureNanosSinceScan(node.scheduler().getNanoTime()) < ReplacementPolicy.MIN_DELAY.toNanos();
    }

    /** Returns the latest generation. */
    public int findGeneration() {
        BuildSources current = findSources();
        return current == null ? BuildSources.NO_GENERATION : current.findGeneration();
    }

    private @Nullable BuildSources findSources() {
        return leadership.getCatalog().requireBuild(buildId).sources();
    }
}

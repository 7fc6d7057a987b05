package org.gngtree.cluster.storage;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.OrphanReport;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * What a restored or recovered catalog knows about the deletions that it lacks. Their edit files are {@link OrphanedFiles}, and their
 * dataset serves no read, edit or build until the operator has applied or discarded them. Immutable. See journal/erasure.md.
 */
public final class LostEdits {
    /** Covers the time in which the running workers report their orphaned files to a recovered cluster. */
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(8);

    private static final Duration REPORT_POLL_INTERVAL = Duration.ofMillis(100);

    private final Catalog catalog;

    /** The reported owner ids of orphaned edit files, by {@link Catalog#computeDatasetKey}. */
    private final Map<String, Set<Long>> ownersByKey = new HashMap<>();

    /** Describes the workers that have not reported their orphaned files, if they can hold all replicas of one. */
    private final @Nullable String awaitedWorkers;

    public LostEdits(Catalog catalog) {
        this.catalog = catalog;
        for (OrphanReport report : catalog.orphanReports().values()) {
            Map<String, SortedSet<Long>> allOwners = Objects.requireNonNullElse(report.editOwners(), Map.of());
            report.lastEditOwners()
                    .forEach((key, lastOwnerId) -> ownersByKey
                            .computeIfAbsent(key, _ -> new TreeSet<>())
                            .addAll(allOwners.containsKey(key) ? allOwners.get(key) : Set.of(lastOwnerId)));
        }
        awaitedWorkers = catalog.findEpoch().clusterId() == null ? null : describeAwaitedWorkers(catalog);
    }

    /** Waits for at most {@link #REPORT_TIMEOUT} until no further report of a worker can show a lost edit of {@code dataset}. */
    public static void awaitReports(
            NodeContext node, Supplier<Catalog> supplier, Function<Catalog, LostEdits> factory, String dataset) {
        long startNanoTime = node.scheduler().getNanoTime();
        for (Catalog catalog = supplier.get();
                factory.apply(catalog).awaitsReports(catalog, dataset)
                        && !node.tasks().hasElapsed(startNanoTime, REPORT_TIMEOUT);
                catalog = supplier.get()) {
            node.tasks().sleep(REPORT_POLL_INTERVAL);
        }
    }

    /** Returns whether {@code catalog} has the report of some worker for its history. */
    public static boolean hasWorkerReport(Catalog catalog) {
        return catalog.listWorkers().stream()
                .map(worker -> catalog.orphanReports().get(worker))
                .anyMatch(report -> report != null && report.historyId().equals(catalog.findHistoryId()));
    }

    /** Returns whether the orphaned file {@code name} is an edit file about which the operator has not decided. */
    public static boolean awaitsDecision(Catalog catalog, String name) {
        return BlobKind.EDIT.matchesName(name)
                && catalog.datasets().values().stream()
                        .anyMatch(dataset ->
                                (belongsTo(catalog, dataset, name) || isSuccessorEdit(catalog, dataset, name))
                                        && !dataset.input().edits().isDecided(BlobNames.getOwnerId(name)));
    }

    /** Returns whether {@code name} is an edit file of {@code dataset}, or the output of one of its compactions. */
    public static boolean belongsTo(Catalog catalog, Dataset dataset, String name) {
        return BlobNames.findDatasetKey(name)
                .filter(catalog.computeDatasetKey(dataset.name())::equals)
                .isPresent();
    }

    /** Returns whether {@code name} is an edit file of a dataset that has replaced {@code dataset} in a lost history. See journal/K1113-lost-dataset-undoes-deletion.md. */
    public static boolean isSuccessorEdit(Catalog catalog, Dataset dataset, String name) {
        return BlobKind.EDIT.matchesName(name)
                && BlobNames.findDatasetKey(name)
                        .filter(key -> isSuccessorKey(catalog, dataset.name(), key))
                        .isPresent();
    }

    /** Below feature level 2, an edit file has no hashes by which a decision could use it. */
    private static boolean isSuccessorKey(Catalog catalog, String dataset, String key) {
        long generation = Catalog.recoverGeneration(dataset, key);
        return generation > catalog.getGeneration(dataset)
                && generation <= catalog.findEpoch().computeIdFloor()
                && catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
    }

    /** Returns whether a file can have been acknowledged with replicas on {@code workers} alone. */
    public static boolean canHoldAllReplicas(Catalog catalog, List<String> workers) {
        return !workers.isEmpty()
                && new Placement(catalog.members().values(), catalog.findMinReplicaCount(1)).isSufficient(workers);
    }

    /** Returns whether this value holds for {@code other} too. */
    @SuppressWarnings("ReferenceEquality") // An unchanged map keeps its identity, and equals would visit every member.
    public boolean appliesTo(Catalog other) {
        return other.orphanReports() == catalog.orphanReports()
                && other.members() == catalog.members()
                && other.epochStart() == catalog.epochStart();
    }

    /** Returns whether the next reports of workers may show a lost deletion of {@code dataset} in {@code current}. */
    private boolean awaitsReports(Catalog current, String dataset) {
        return awaitedWorkers != null
                && current.datasets().containsKey(dataset)
                && current.getGeneration(dataset) <= current.findEpoch().computeIdFloor();
    }

    /** Returns whether {@link #checkReadable} passes. */
    public boolean isReadable(Catalog current, String dataset) {
        return findRefusal(current, dataset).isEmpty();
    }

    /** Returns whether a decision may need the orphaned file {@code name}: an edit file, or the output of a compaction. */
    boolean needsFile(String name) {
        return awaitsDecision(catalog, name)
                || catalog.datasets().values().stream()
                        .anyMatch(dataset -> belongsTo(catalog, dataset, name)
                                && !BlobKind.EDIT.matchesName(name)
                                && !isReadable(catalog, dataset.name()));
    }

    /** Throws if {@code dataset} may have rows or values in {@code current} whose deletion or correction was acknowledged. */
    public void checkReadable(Catalog current, String dataset) {
        Optional<ApiException> refusal = findRefusal(current, dataset);
        if (refusal.isPresent()) {
            throw refusal.get();
        }
    }

    /** Returns the error of {@link #checkReadable}. */
    public Optional<ApiException> findRefusal(Catalog current, String dataset) {
        if (lacksDecision(current, dataset)) {
            return Optional.of(new ApiException(
                    ErrorCode.RECOVERY_REQUIRED,
                    "the restored catalog lacks deletions of rows of dataset '" + dataset
                            + "'; run 'gngtree dataset recover-deletions " + dataset + "' with --apply or --discard"));
        }
        return awaitsReports(current, dataset) ? Optional.of(createReportError(dataset)) : Optional.empty();
    }

    /** Throws if workers that have not reported can hold all replicas of an orphaned file of {@code dataset}. */
    public void checkReported(Catalog current, String dataset) {
        if (awaitsReports(current, dataset)) {
            throw createReportError(dataset);
        }
    }

    private ApiException createReportError(String dataset) {
        return new ApiException(
                ErrorCode.UNAVAILABLE,
                awaitedWorkers + " have not run since the recovery, and may know of deleted rows of dataset '" + dataset
                        + "'; start and adopt them, or remove them");
    }

    /** Throws if a worker has reported an undecided edit file of {@code dataset} whose owner is not among {@code seenOwnerIds}. */
    public void checkComplete(String dataset, Set<Long> seenOwnerIds) {
        Optional<Long> unseenId = streamUndecidedOwners(catalog, dataset)
                .filter(ownerId -> !seenOwnerIds.contains(ownerId))
                .findFirst();
        if (unseenId.isPresent()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "no running worker has the file of the lost edit " + unseenId.get() + " of dataset '" + dataset
                            + "'; start or remove the stopped workers");
        }
    }

    private boolean lacksDecision(Catalog current, String dataset) {
        return !ownersByKey.isEmpty()
                && streamUndecidedOwners(current, dataset).findAny().isPresent();
    }

    private Stream<Long> streamUndecidedOwners(Catalog current, String dataset) {
        Dataset found = current.datasets().get(dataset);
        String ownKey = current.computeDatasetKey(dataset);
        return found == null
                ? Stream.of()
                : ownersByKey.entrySet().stream()
                        .filter(owners ->
                                owners.getKey().equals(ownKey) || isSuccessorKey(current, dataset, owners.getKey()))
                        .flatMap(owners -> owners.getValue().stream())
                        .filter(ownerId -> !found.input().edits().isDecided(ownerId));
    }

    /** The leader records no report while it awaits workers that the catalog lacks, so the catalog cannot name those. */
    private static @Nullable String describeAwaitedWorkers(Catalog catalog) {
        List<String> workers = catalog.listWorkers();
        if (!workers.isEmpty() && !hasWorkerReport(catalog)) {
            return "some workers, which 'gngtree adopt' lists as missed or 'gngtree orphan list' as unreachable,";
        }
        List<String> silentWorkers =
                workers.stream().filter(worker -> !hasReport(catalog, worker)).toList();
        // The former directory of a worker can have had the other replicas.
        List<String> possibleHolders = workers.stream()
                .filter(worker -> !hasCompleteReport(catalog, worker))
                .toList();
        return !silentWorkers.isEmpty() && canHoldAllReplicas(catalog, possibleHolders)
                ? silentWorkers.size() + " workers, such as " + silentWorkers.getFirst() + ","
                : null;
    }

    /** Returns whether it can matter to {@code catalog} that {@code worker} has got a new or copied data directory. */
    static boolean dependsOnDirectory(Catalog catalog, String worker) {
        return !catalog.findHistoryId().isEmpty()
                && catalog.members().containsKey(worker)
                && !hasCompleteReport(catalog, worker)
                && !catalog.listWorkers().stream().allMatch(name -> hasReport(catalog, name));
    }

    private static boolean hasCompleteReport(Catalog catalog, String worker) {
        return hasReport(catalog, worker)
                && Objects.requireNonNull(catalog.orphanReports().get(worker)).replacedDirectory() == null;
    }

    private static boolean hasReport(Catalog catalog, String worker) {
        OrphanReport report = catalog.orphanReports().get(worker);
        return report != null && (report.isPlaceholder() || report.historyId().equals(catalog.findHistoryId()));
    }
}

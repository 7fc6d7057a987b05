package org.gngtree.cluster.storage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.OrphanReport;

/**
 * What a restored or recovered catalog knows about the deletions that it lacks. Their edit files are {@link OrphanedFiles}, and their
 * dataset answers no read until the operator has applied or discarded them. Immutable. See journal/erasure.md.
 */
public final class LostEdits {
    private final Catalog catalog;

    /** See {@link OrphanReport#lastEditOwners}. */
    private final Map<String, Long> lastOwnersByKey = new HashMap<>();

    /** The workers that have not reported their orphaned files, if they can hold all replicas of one. */
    private final List<String> awaitedWorkers;

    public LostEdits(Catalog catalog) {
        this.catalog = catalog;
        catalog.orphanReports()
                .values()
                .forEach(report -> report.lastEditOwners()
                        .forEach((key, ownerId) -> lastOwnersByKey.merge(key, ownerId, Math::max)));
        List<String> silentWorkers = catalog.findEpoch().clusterId() == null
                ? List.of()
                : catalog.listWorkers().stream()
                        .filter(worker -> !hasReport(worker))
                        .toList();
        awaitedWorkers = canHoldAllReplicas(catalog, silentWorkers) ? silentWorkers : List.of();
    }

    /** Returns whether the orphaned file {@code name} is an edit file about which the operator has not decided. */
    public static boolean awaitsDecision(Catalog catalog, String name) {
        return BlobKind.EDIT.matchesName(name)
                && catalog.datasets().values().stream()
                        .anyMatch(dataset -> belongsTo(catalog, dataset, name)
                                && BlobNames.getOwnerId(name)
                                        > dataset.input().edits().recoveredOwnerId());
    }

    /** Returns whether {@code name} is an edit file of {@code dataset}, or the output of one of its compactions. */
    public static boolean belongsTo(Catalog catalog, Dataset dataset, String name) {
        return BlobNames.findDatasetKey(name)
                .filter(catalog.computeDatasetKey(dataset.name())::equals)
                .isPresent();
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
    public boolean awaitsReports(Catalog current, String dataset) {
        return !awaitedWorkers.isEmpty()
                && current.datasets().containsKey(dataset)
                && current.getGeneration(dataset) <= current.findEpoch().computeIdFloor();
    }

    /** Returns whether {@link #checkReadable} passes. */
    public boolean isReadable(Catalog current, String dataset) {
        return !lacksDecision(current, dataset) && !awaitsReports(current, dataset);
    }

    /** Returns whether a decision may need the orphaned file {@code name}: an edit file, or the output of a compaction. */
    boolean needsFile(String name) {
        return awaitsDecision(catalog, name)
                || catalog.datasets().values().stream()
                        .anyMatch(dataset -> belongsTo(catalog, dataset, name)
                                && !BlobKind.EDIT.matchesName(name)
                                && !isReadable(catalog, dataset.name()));
    }

    /** Throws if {@code dataset} may have rows in {@code current} whose deletion was acknowledged. */
    public void checkReadable(Catalog current, String dataset) {
        if (lacksDecision(current, dataset)) {
            throw new ApiException(
                    ErrorCode.RECOVERY_REQUIRED,
                    "the restored catalog lacks deletions of rows of dataset '" + dataset
                            + "'; run 'gngtree dataset recover-deletions " + dataset + "' with --apply or --discard");
        }
        if (awaitsReports(current, dataset)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    awaitedWorkers.size() + " workers, such as " + awaitedWorkers.getFirst()
                            + ", have not run since the recovery, and may know of deleted rows of dataset '" + dataset
                            + "'; start or remove them");
        }
    }

    /** Throws if a worker has reported an edit file of {@code dataset} that is newer than all of {@code names} and than the last decision. */
    public void checkComplete(String dataset, List<String> names) {
        long knownOwnerId = names.stream()
                .mapToLong(BlobNames::getOwnerId)
                .max()
                .orElse(catalog.requireDataset(dataset).input().edits().recoveredOwnerId());
        if (lastOwnersByKey.getOrDefault(catalog.computeDatasetKey(dataset), 0L) > knownOwnerId) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "no running worker has the edit file of the last lost deletion of dataset '" + dataset
                            + "'; start or remove the stopped workers");
        }
    }

    private boolean lacksDecision(Catalog current, String dataset) {
        Dataset found = lastOwnersByKey.isEmpty() ? null : current.datasets().get(dataset);
        return found != null
                && lastOwnersByKey.getOrDefault(current.computeDatasetKey(dataset), 0L)
                        > found.input().edits().recoveredOwnerId();
    }

    private boolean hasReport(String worker) {
        OrphanReport report = catalog.orphanReports().get(worker);
        return report != null
                && (report.historyId().isEmpty() || report.historyId().equals(catalog.findHistoryId()));
    }
}

package org.gngtree.cluster.catalog;

import org.gngtree.cluster.runtime.ReplicatedLog;

/** Maintains {@link Catalog#datasetRevisions}. See journal/dataset-revisions.md. */
final class DatasetRevisions {
    private DatasetRevisions() {}

    /** Returns the revision of the dataset or the deleted dataset {@code name}, or 0 if the name was never used. */
    static long findRevision(Catalog catalog, String name) {
        Long stored = catalog.datasetRevisions().get(name);
        return stored != null ? stored : countFileChanges(catalog, name);
    }

    /** Returns the revision that the next change of the rows of dataset {@code name} creates. */
    static long computeNextRevision(Catalog catalog, String name, long numberFloor) {
        // Twice the floor exceeds each lost revision, also one that countFileChanges has derived.
        return Math.max(findRevision(catalog, name), 2 * numberFloor) + 1;
    }

    /** Returns the epoch in which {@link #computeNextRevision} has created {@code revision}. */
    static long computeEpoch(long revision) {
        return revision / (2 * ReplicatedLog.TERMS_PER_EPOCH);
    }

    /** Returns whether {@code changed} has gained or lost a file since {@code base}, or has skipped file ids in a recovery. */
    @SuppressWarnings("ReferenceEquality") // An unchanged input keeps its identity, which spares the count.
    static boolean hasFileChange(Catalog base, Dataset changed) {
        Dataset previous = base.datasets().get(changed.name());
        return previous == null
                || (previous.input() != changed.input()
                        && countFileChanges(previous.input()) != countFileChanges(changed.input()));
    }

    /**
     * The revision of a dataset that last changed under catalog format 5 or older. It depends on the state alone, because
     * each coordinator replays those commands from another snapshot.
     */
    private static long countFileChanges(Catalog catalog, String name) {
        Dataset dataset = catalog.datasets().get(name);
        return dataset == null ? 2 * (catalog.getGeneration(name) - 1) : countFileChanges(dataset.input());
    }

    /** Each file id stands for an addition and, unless its file is present, a removal. */
    private static long countFileChanges(DatasetInput input) {
        return 2 * input.lastFileId()
                - input.files().stream()
                        .filter(file -> file.endBuildId() == null)
                        .mapToLong(InputFile::countFiles)
                        .sum();
    }
}

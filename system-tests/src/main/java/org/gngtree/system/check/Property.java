package org.gngtree.system.check;

import java.util.List;

/** What the checker tests, each with the number of cases below which a history proves too little. */
public enum Property {
    ATOMIC_VERSIONS("P1", "every version is one committed build, and never changes", 50),
    VERSION_ORDER("P1", "an answer has the requested version, and no node returns to an older one", 100),
    REVISION_ORDER(
            "P1", "a revision stands for one state, and an answer has a committed one of at least min_revision", 100),
    IMMUTABLE_FILES("P1", "a version's files are byte-identical on every node and at every time", 1),
    VALID_TREE("P2", "verify finds every input row in one leaf and inside all its boxes", 1),
    EXACT_KNN("P3", "a kNN answer equals the full scan of its version", 30),
    EXACT_RADIUS("P3", "a radius answer equals the full scan of its version", 10),
    EXACT_BOX("P3", "a box answer equals the full scan of its version", 10),
    EXACT_BATCHES("P3", "a batch has one exact answer per query, all from one version", 10),
    EXACT_PAGES("P3", "a page holds the hits with the smallest ids above after_id", 10),
    EXACT_LABELS("P3", "an answer has the imported label of each hit", 10),
    UNINDEXED_ROWS("P3", "an answer with include_unindexed covers every acknowledged import", 1),
    EXACT_FILTERS("P3", "a filtered answer equals the full scan of the matching rows", 10),
    EXACT_CANDIDATES("P3", "a candidate list has the votes of the full scans of its version", 3),
    EXACT_ROWS("P3", "a read by id returns the imported values, or 404 for a row that is absent", 30),
    EXPLICIT_ERRORS("P3", "an error is a problem object: 503, or a 4xx that the request deserves", 0),
    AVAILABLE_QUERIES("P1", "queries succeed in the given time windows", 10),
    REPRODUCIBLE_DIGEST("P4", "a committed digest equals that of the reference build", 2),
    DURABLE_APPENDS("P5", "an acknowledged import or generate stays, whole and once", 2),
    REMOVED_FILES("P2", "the file list follows each append and removal, and later builds omit removed rows", 1),
    DELETED_ROWS(
            "P3",
            "reads and builds apply exactly the deletions and corrections of their revision, and every complete one",
            30),
    EXPORTED_ROWS(
            "P5",
            "an export has every committed edit, and its restore has exactly the rows, values and digest of its revision",
            12),
    SCHEDULED_BUILDS("P5", "each due time has at most one build, which commits, and none is passed over", 1),
    DURABLE_BUILDS("P5", "an acknowledged build stays listed, and commits unless it is cancelled", 2),
    IDEMPOTENT_RETRIES("P5", "a repeated submission or import creates one build or session", 2),
    MONOTONIC_PROGRESS("P5", "progress and state never go backwards, across all clients", 30);

    /** The properties that need the extended workload. Their violations count in any history. */
    static final List<Property> EXTENDED_PROPERTIES = List.of(
            EXACT_BATCHES,
            EXACT_PAGES,
            EXACT_LABELS,
            EXACT_FILTERS,
            UNINDEXED_ROWS,
            EXACT_CANDIDATES,
            EXACT_ROWS,
            REMOVED_FILES,
            SCHEDULED_BUILDS);

    private final String promise;
    private final String description;
    private final int minCaseCount;

    Property(String promise, String description, int minCaseCount) {
        this.promise = promise;
        this.description = description;
        this.minCaseCount = minCaseCount;
    }

    public String getPromise() {
        return promise;
    }

    public String getDescription() {
        return description;
    }

    public int getMinCaseCount() {
        return minCaseCount;
    }
}

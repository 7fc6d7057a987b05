package org.gngtree.system.history;

/** The requests that the workload sends. */
public enum OperationType {
    BEGIN_IMPORT,
    UPLOAD_CHUNK,
    COMMIT_IMPORT,
    ABORT_IMPORT,
    GENERATE,
    GET_DATASET,
    GET_ROW,
    ROLLBACK,
    SUBMIT_BUILD,
    GET_BUILD,
    LIST_BUILDS,
    CANCEL_BUILD,
    QUERY,
    VERIFY
}

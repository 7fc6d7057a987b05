package org.gngtree.system.history;

/** The requests that the workload sends. */
public enum OperationType {
    BEGIN_IMPORT,
    UPLOAD_CHUNK,
    UPLOAD_LABELS,
    LOAD_FILE,
    COMMIT_IMPORT,
    ABORT_IMPORT,
    GENERATE,
    REMOVE_FILE,
    LIST_FILES,
    GET_DATASET,
    GET_ROW,
    ROLLBACK,
    SUBMIT_BUILD,
    GET_BUILD,
    LIST_BUILDS,
    CANCEL_BUILD,
    QUERY,
    QUERY_BATCH,
    CANDIDATES,
    VERIFY,
    GENERATE_SCHEDULED_DATASET,
    SET_SCHEDULE,
    GET_SCHEDULE,
    DELETE_SCHEDULE,
    /** This and the following requests concern the dataset of the {@link DeletionPlan}. */
    IMPORT_DELETION_ROWS,
    DELETE_ROWS,
    GET_DELETION,
    UPDATE_ROWS,
    BUILD_REMAINING_ROWS,
    QUERY_REMAINING_ROWS,
    GET_REMAINING_ROW
}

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
    GET_REMAINING_ROW,
    BEGIN_EXPORT,
    /** Downloads a part or the manifest. The reply is binary. */
    DOWNLOAD_EXPORT_FILE,
    END_EXPORT,
    /** This and the following requests concern a copy of that dataset. */
    BEGIN_RESTORE,
    UPLOAD_RESTORE_PART,
    COMMIT_RESTORE,
    BUILD_RESTORED_ROWS,
    QUERY_RESTORED_ROWS,
    DELETE_RESTORED_DATASET
}

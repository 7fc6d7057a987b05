package org.gngtree.api;

/**
 * The operations of a cluster. Every node implements them, and the Java client implements them over HTTP.
 *
 * <p>All methods block, are thread-safe and fail with {@link ApiException}. After a retryable error the outcome of a
 * write is unknown; repeating the call, with the same idempotency key where it takes one, applies it once. A write
 * that was refused with a status below 500 never takes effect.
 */
public interface ClusterApi
        extends ImportApi,
                DatasetApi,
                DeletionApi,
                ExportApi,
                BuildApi,
                ScheduleApi,
                QueryApi,
                CandidatesApi,
                MemberApi,
                OrphanApi,
                UpgradeApi,
                TokenApi,
                RecoveryApi,
                VectorFileApi {}

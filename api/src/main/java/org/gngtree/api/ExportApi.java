package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/**
 * The operations that export a dataset to a directory of Parquet parts with a manifest, and restore one from it. Either the workers access
 * the directory, or the client transfers each file. The contract of {@link ClusterApi} applies.
 */
public interface ExportApi {
    /** The limit of a part or a manifest that a restore reads. */
    int MAX_FILE_BYTES = 512 << 20;

    /** {@code POST /v1/datasets/{name}/export}: the workers write the current revision to an empty directory, in parallel. */
    ExportSummary writeExport(String dataset, ExportLocation location, @Nullable String idempotencyKey);

    /** {@code POST /v1/datasets/{name}/restore}: the workers read an export in parallel, and create the dataset from it. */
    DatasetStatus loadExport(String dataset, ExportLocation location, @Nullable String idempotencyKey);

    /** {@code POST /v1/datasets/{name}/exports}: holds the current revision until {@link #endExport}, or until the export is idle for 15 minutes. */
    ExportSession beginExport(String dataset, @Nullable String idempotencyKey);

    /** {@code GET /v1/datasets/{name}/exports/{id}/parts/{index}}: returns one Parquet file, with the same bytes each time. */
    byte[] getExportPart(String dataset, long exportId, int partIndex);

    /** {@code POST /v1/datasets/{name}/exports/{id}/manifest}: returns the file {@link ExportDirectory#MANIFEST_NAME}, which is written last. */
    byte[] createExportManifest(String dataset, long exportId, PartDigests digests);

    /** {@code DELETE /v1/datasets/{name}/exports/{id}}: releases the revision. Repeating it has no effect. */
    void endExport(String dataset, long exportId);

    /**
     * {@code POST /v1/datasets/{name}/restores}: opens an import that creates the dataset from the export with {@code manifest}. It ends
     * with {@link ImportApi#commitImport}, whose chunks are the parts, or with {@link ImportApi#abortImport}.
     */
    RestoreSession beginRestore(String dataset, byte[] manifest, @Nullable String idempotencyKey);

    /** {@code PUT /v1/datasets/{name}/restores/{id}/parts/{index}}: stores the rows of a part, unless it differs from the manifest. */
    void uploadRestorePart(String dataset, long importId, int partIndex, byte[] part);
}

package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations that add rows to a dataset. The contract of {@link ClusterApi} applies. */
public interface ImportApi {
    /** {@code POST /v1/datasets/{name}/imports}: opens an import that creates the dataset or appends to it. */
    ImportSession beginImport(String dataset, ImportRequest request, @Nullable String idempotencyKey);

    /**
     * {@code PUT /v1/imports/{id}/chunks/{index}[?file=NAME]}: stores little-endian float32 rows. Indexes start at 0.
     * Consecutive chunks with the same {@code fileName} form one imported file.
     */
    void uploadChunk(long importId, int chunkIndex, @Nullable String fileName, byte[] rows);

    /**
     * {@code PUT /v1/imports/{id}/chunks/{index}/labels}: stores the {@link ChunkColumns} of a chunk, before or after its
     * rows. An import has labels for all its chunks or for none. The body also holds every attribute column of the import.
     */
    void uploadColumns(long importId, int chunkIndex, ChunkColumns columns);

    /** Like {@link #uploadColumns}, for an import without attribute columns. */
    default void uploadLabels(long importId, int chunkIndex, List<String> labels) {
        uploadColumns(importId, chunkIndex, new ChunkColumns(labels, null));
    }

    /** {@code POST /v1/imports/{id}/load}: the workers read files in parallel and store the chunks that are missing. */
    void loadFiles(long importId, LoadRequest request);

    /** {@code POST /v1/file-digests}: the workers read files in parallel. Returns {@code {"digests": [...]}}. */
    List<String> digestFiles(DigestRequest request);

    /** {@code GET /v1/imports}: returns the open imports as {@code {"imports": [...]}} in id order. */
    List<OpenImport> listImports();

    /**
     * {@code POST /v1/imports/{id}/commit?chunk_count=N}: appends the chunks atomically, in index order, except those of
     * the files that {@link DatasetStatus#matchedFiles} reports as skipped. With {@link ImportRequest#replaceBy}, {@link DeletionApi#getDeletion} for the
     * returned revision tells when no request sees the replaced rows.
     */
    DatasetStatus commitImport(long importId, int chunkCount, CommitRequest request);

    default DatasetStatus commitImport(long importId, int chunkCount) {
        return commitImport(importId, chunkCount, CommitRequest.DEFAULT);
    }

    /** {@code DELETE /v1/imports/{id}}: discards an uncommitted import. */
    void abortImport(long importId, @Nullable String idempotencyKey);

    default void abortImport(long importId) {
        abortImport(importId, null);
    }

    /** {@code POST /v1/datasets/{name}/generate}: appends synthetic rows, which the workers generate in parallel. */
    DatasetStatus generateDataset(String dataset, GenerateRequest request, @Nullable String idempotencyKey);

    /** {@code GET /v1/datasets/{name}/file-identities}: returns the present and removed files as {@code {"files": [...]}}. */
    List<FileIdentity> listFileIdentities(String dataset);
}

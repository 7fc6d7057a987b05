package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportedFile;

/**
 * Commits an import only after checking it against the files that others have committed since the command began. The
 * condition also keeps the delayed commit of a killed command from applying after its repetition.
 */
final class CommitCheck {
    /** An attempt fails only if another import has committed, so this many parallel imports all succeed. */
    private static final int MAX_ATTEMPT_COUNT = 128;

    private final ClusterApi client;
    private final String dataset;
    private final Validator validator;
    private long lastFileId;

    interface Validator {
        /** Throws if the import conflicts with {@code addedFiles}. */
        void checkAddedFiles(List<ImportedFile> addedFiles) throws IOException;
    }

    /** The command has already seen the files up to {@code lastFileId}. */
    CommitCheck(ClusterApi client, String dataset, long lastFileId, Validator validator) {
        this.client = client;
        this.dataset = dataset;
        this.lastFileId = lastFileId;
        this.validator = validator;
    }

    DatasetStatus commitImport(long importId, int chunkCount) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            try {
                return client.commitImport(importId, chunkCount, lastFileId);
            } catch (ApiException failure) {
                if (failure.getCode() != ErrorCode.CONFLICT
                        || !String.valueOf(failure.getMessage()).contains("last_file_id")) {
                    throw failure;
                }
            }
            List<ImportedFile> addedFiles = client.listFiles(dataset).stream()
                    .filter(file -> file.id() > lastFileId)
                    .toList();
            try {
                validator.checkAddedFiles(addedFiles);
            } catch (IOException refusal) {
                throw new ApiException(ErrorCode.CONFLICT, String.valueOf(refusal.getMessage()), refusal);
            }
            lastFileId =
                    addedFiles.isEmpty() ? lastFileId : addedFiles.getLast().id();
        }
        // This code leaves the import open.
        throw new ApiException(
                ErrorCode.UNAVAILABLE,
                ("import %d is not committed, because other imports added files to dataset %s before each of its %d"
                                + " attempts; repeat the command when they commit less often, which resumes it without a new upload")
                        .formatted(importId, dataset, MAX_ATTEMPT_COUNT));
    }
}

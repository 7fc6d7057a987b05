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
    /** The last attempt is unconditional, so that frequent commits of other clients cannot starve a large import. */
    private static final int MAX_ATTEMPT_COUNT = 32;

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
        for (int attempt = 1; attempt < MAX_ATTEMPT_COUNT; attempt++) {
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
        return client.commitImport(importId, chunkCount);
    }
}

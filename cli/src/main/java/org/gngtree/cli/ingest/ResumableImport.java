package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.CommitRequest;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.cli.console.Console;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.storage.ContentDigest;
import org.gngtree.formats.storage.InputFile;

/**
 * Stores and commits files. The idempotency key derives from their paths and fingerprints, so a repeated command resumes
 * the open import of an interrupted one.
 */
final class ResumableImport {
    private static final Set<ErrorCode> FINAL_ERROR_CODES =
            Set.of(ErrorCode.INVALID_REQUEST, ErrorCode.CONFLICT, ErrorCode.REQUEST_TOO_LARGE);

    /** Raise this when a release reads any file differently, so that it resumes no import of an earlier release. */
    private static final int READER_VERSION = 3;

    private final GngTreeClient client;
    private final Console console;
    private final FileImport.Settings settings;
    private final VectorFiles files;
    private final FileFingerprints fingerprints;
    private final List<String> names;
    private final ImportRequest request;
    private final CommitRequest commitRequest;

    private String key;
    private ImportSession session;

    /** Opens an import of {@code files}, or finds the open one. {@code getName} returns the name that the dataset records. */
    ResumableImport(
            GngTreeClient client,
            Console console,
            FileImport.Settings settings,
            VectorFiles files,
            FileFingerprints fingerprints,
            Function<InputFile, String> getName,
            CommitRequest commitRequest) {
        this.commitRequest = commitRequest;
        this.client = client;
        this.console = console;
        this.settings = settings;
        this.files = files;
        this.fingerprints = fingerprints;
        Map<String, String> fingerprintsByName = nameFingerprints(getName);
        names = List.copyOf(fingerprintsByName.keySet());
        request = createRequest(fingerprintsByName);
        // A link may have another target on another machine, so the key contains none. The files imply their column
        // lengths.
        ImportRequest keyedRequest = createRequest(nameFingerprints(InputFile::getAbsoluteLocation))
                .withSchema(files.getSchema().withColumnLengths(null));
        String keyPrefix = ContentDigest.digestText(READER_VERSION + ApiJson.MAPPER.writeValueAsString(keyedRequest));
        // A key stays bound to its import, so each closed import of these files uses up one number.
        int keyNumber = 0;
        do {
            key = keyPrefix + "-" + keyNumber++;
            session = readSession();
        } while (!session.open());
    }

    /** Aborts the import if no repetition can complete it. After any other failure it stays open for resumption. */
    DatasetStatus completeImport() throws IOException {
        try {
            try {
                return transferAndCommit();
            } catch (ApiException failure) {
                if (failure.getCode() != ErrorCode.CONFLICT) {
                    throw failure;
                }
                return resolveConflict(failure);
            }
        } catch (InvalidVectorFileException | ApiException failure) {
            if (!(failure instanceof ApiException refusal) || FINAL_ERROR_CODES.contains(refusal.getCode())) {
                try {
                    client.abortImport(session.id());
                } catch (ApiException abortFailure) {
                    failure.addSuppressed(abortFailure);
                }
            }
            throw failure;
        }
    }

    private DatasetStatus resolveConflict(ApiException conflict) throws IOException {
        session = readSession();
        int chunkCount = createTransfer().getChunkCount();
        if (!session.open()) {
            // Identical commands share one import. Repeating its commit succeeds if another has committed it.
            try {
                return client.commitImport(session.id(), chunkCount, commitRequest);
            } catch (ApiException failure) {
                conflict.addSuppressed(failure);
                throw conflict;
            }
        }
        if (session.storedChunkIndexes().size() == chunkCount) {
            throw conflict;
        }
        // The commit has dropped the chunks that were lost.
        console.printMessage(String.valueOf(conflict.getMessage()));
        return transferAndCommit();
    }

    private DatasetStatus transferAndCommit() throws IOException {
        ChunkTransfer transfer = createTransfer();
        if (!session.storedChunkIndexes().isEmpty()) {
            console.printMessage("resuming import %d, which has %d of %d chunks"
                    .formatted(session.id(), session.storedChunkIndexes().size(), transfer.getChunkCount()));
        }
        if (settings.readsOnWorkers()) {
            transfer.loadOnWorkers(settings.createS3Settings(), this::readSession);
        } else {
            transfer.uploadChunks();
        }
        return client.commitImport(session.id(), transfer.getChunkCount(), commitRequest);
    }

    private ImportSession readSession() {
        return client.beginImport(settings.dataset(), request, key);
    }

    private ChunkTransfer createTransfer() {
        return new ChunkTransfer(client, console, session, files.getFiles(), names);
    }

    private Map<String, String> nameFingerprints(Function<InputFile, String> getName) {
        Map<String, String> fingerprintsByName = new LinkedHashMap<>();
        for (VectorFile file : files.getFiles()) {
            String location = getName.apply(file.input());
            String name = location;
            for (int copyNumber = 2; fingerprintsByName.containsKey(name); copyNumber++) {
                name = location + " (" + copyNumber + ")";
            }
            fingerprintsByName.put(name, fingerprints.getFingerprint(file.input()));
        }
        return fingerprintsByName;
    }

    private ImportRequest createRequest(Map<String, String> fingerprintsByName) {
        DatasetSchema schema = files.getSchema();
        return new ImportRequest(
                        files.getDimension(),
                        files.getRowCount(),
                        schema.labelColumn() != null,
                        fingerprintsByName,
                        settings.allowsDuplicates())
                .withSchema(schema)
                .withFilePolicy(settings.replacesFiles(), settings.skipsImported())
                .withReplaceBy(settings.replaceBy());
    }
}

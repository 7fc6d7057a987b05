package org.gngtree.cli.ingest;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.ImportedFile;
import org.gngtree.cli.console.Console;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.InvalidVectorFileException;
import org.gngtree.formats.ReadOptions;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.S3Access;
import org.jspecify.annotations.Nullable;

/**
 * Imports files so that repeating an interrupted command never duplicates rows. The idempotency key derives from the
 * files' fingerprints, so a repetition finds the earlier import. It resumes one that is open, reports one whose commit
 * is unacknowledged, and appends again after an acknowledged one.
 */
public final class FileImport {
    private static final int FINGERPRINT_BYTES = 16;

    private final GngTreeClient client;
    private final Console console;
    private final Settings settings;

    /** The options of one command. */
    public record Settings(
            String dataset,
            ReadOptions readOptions,
            @Nullable S3Access s3Access,
            boolean skipsImported,
            boolean readsOnWorkers) {}

    /** The dataset after the command, and the import to acknowledge, which is null if every file was skipped. */
    public record Result(DatasetStatus status, @Nullable Long importId) {}

    public FileImport(GngTreeClient client, Console console, Settings settings) {
        this.client = client;
        this.console = console;
        this.settings = settings;
    }

    /** Appends all of {@code inputs} that are not skipped, or none. */
    public Result importFiles(List<InputFile> inputs) throws IOException {
        Optional<DatasetStatus> existing = findDataset();
        List<ImportedFile> presentFiles = settings.skipsImported() ? listPresentFiles(existing) : List.of();
        List<InputFile> newInputs = selectNewFiles(inputs, presentFiles);
        if (newInputs.size() > ImportRequest.MAX_FILE_COUNT) {
            throw new IllegalArgumentException(
                    "an import takes at most " + ImportRequest.MAX_FILE_COUNT + " files, got " + newInputs.size());
        }
        List<VectorFile> newFiles = VectorFiles.inspectFiles(newInputs, settings.readOptions());
        if (newFiles.isEmpty()) {
            if (newInputs.size() == inputs.size()) {
                throw new IOException(inputs.getFirst().getLocation() + ": has no rows");
            }
            reportRepetitions(inputs, newInputs, presentFiles);
            return new Result(existing.orElseThrow(), null);
        }
        VectorFiles files = VectorFiles.concatenateFiles(newFiles);
        if (existing.isPresent() && existing.get().dimension() != files.getDimension()) {
            // The cluster refuses another dimension too, but cannot name the file.
            throw new InvalidVectorFileException(
                    newFiles.getFirst().input().getLocation(),
                    0,
                    "has dimension %d, but dataset %s has dimension %d"
                            .formatted(
                                    files.getDimension(),
                                    settings.dataset(),
                                    existing.get().dimension()));
        }
        Result result = appendFiles(files);
        reportRepetitions(inputs, newInputs, presentFiles);
        return result;
    }

    /**
     * Records that the user has seen {@code result}, so that the same command appends again. A failure is only a
     * warning: the acknowledgement may have been applied, and then a retry of the command would duplicate the rows.
     */
    public void acknowledgeResult(Result result) {
        Long importId = result.importId();
        if (importId == null) {
            return;
        }
        try {
            client.acknowledgeImport(importId);
        } catch (ApiException failure) {
            console.printMessage("import " + importId + " is committed, but its acknowledgement failed, so the next"
                    + " import of the same files may report this one instead of appending: " + failure.getMessage());
        }
    }

    private Result appendFiles(VectorFiles files) throws IOException {
        List<InputFile> inputs =
                files.getFiles().stream().map(VectorFile::input).toList();
        Map<String, String> fingerprints = new LinkedHashMap<>();
        for (InputFile input : inputs) {
            String name = input.getAbsoluteLocation();
            for (int copyNumber = 2; fingerprints.containsKey(name); copyNumber++) {
                name = input.getAbsoluteLocation() + " (" + copyNumber + ")";
            }
            fingerprints.put(name, computeFingerprint(input));
        }
        ImportRequest request = new ImportRequest(
                files.getDimension(),
                files.getRowCount(),
                settings.readOptions().labelColumn() != null,
                fingerprints,
                !settings.skipsImported());
        String keyPrefix = hashText(fingerprints.values() + " " + settings.skipsImported());
        // A key stays bound to its import, so each acknowledged or aborted import of these files uses up one number.
        for (int attempt = 0; ; attempt++) {
            String key = keyPrefix + "-" + attempt;
            Supplier<ImportSession> readSession = () -> client.beginImport(settings.dataset(), request, key);
            ImportSession session = readSession.get();
            if (session.open()) {
                ChunkTransfer transfer = new ChunkTransfer(
                        client, console, session, files.getFiles(), List.copyOf(fingerprints.keySet()));
                return new Result(completeImport(session, transfer, readSession), session.id());
            }
            if (session.unacknowledged()) {
                Optional<DatasetStatus> existing = findDataset();
                if (selectNewFiles(inputs, listPresentFiles(existing)).isEmpty()) {
                    console.printMessage("an interrupted command has already committed these files as import "
                            + session.id() + "; nothing was appended");
                    return new Result(existing.orElseThrow(), session.id());
                }
                // Its files were removed since. Left unacknowledged, it would later match the files appended now.
                client.acknowledgeImport(session.id());
            }
        }
    }

    /** Aborts the import if a file is invalid. After any other failure it stays open, so that it can be resumed. */
    private DatasetStatus completeImport(
            ImportSession session, ChunkTransfer transfer, Supplier<ImportSession> readSession) throws IOException {
        if (!session.storedChunkIndexes().isEmpty()) {
            console.printMessage("resuming import %d, which has %d of %d chunks"
                    .formatted(session.id(), session.storedChunkIndexes().size(), transfer.getChunkCount()));
        }
        try {
            if (settings.readsOnWorkers()) {
                transfer.loadOnWorkers(settings.readOptions(), settings.s3Access(), readSession);
            } else {
                transfer.uploadChunks(settings.readOptions().labelColumn() != null);
            }
        } catch (InvalidVectorFileException | ApiException failure) {
            if (!(failure instanceof ApiException refusal) || refusal.getCode() == ErrorCode.INVALID_REQUEST) {
                client.abortImport(session.id());
            }
            throw failure;
        }
        return client.commitImport(session.id(), transfer.getChunkCount());
    }

    private Optional<DatasetStatus> findDataset() {
        return client.listDatasets().stream()
                .filter(dataset -> dataset.name().equals(settings.dataset()))
                .findFirst();
    }

    private List<ImportedFile> listPresentFiles(Optional<DatasetStatus> dataset) {
        if (dataset.isEmpty()) {
            return List.of();
        }
        return client.listFiles(settings.dataset()).stream()
                .filter(file -> !file.removed())
                .toList();
    }

    private List<InputFile> selectNewFiles(List<InputFile> inputs, List<ImportedFile> presentFiles) {
        Set<String> fingerprints =
                presentFiles.stream().map(ImportedFile::fingerprint).collect(Collectors.toSet());
        return inputs.stream()
                .filter(input -> !fingerprints.contains(computeFingerprint(input)))
                .toList();
    }

    private void reportRepetitions(List<InputFile> inputs, List<InputFile> newInputs, List<ImportedFile> presentFiles) {
        if (newInputs.size() < inputs.size()) {
            console.printMessage("skipped %d of %d files, which dataset %s already holds"
                    .formatted(inputs.size() - newInputs.size(), inputs.size(), settings.dataset()));
        }
        Set<String> presentNames = presentFiles.stream().map(ImportedFile::name).collect(Collectors.toSet());
        for (InputFile input : newInputs) {
            if (presentNames.contains(input.getAbsoluteLocation())) {
                console.printMessage(input.getLocation() + " was modified, or read with other options, since its"
                        + " last import; the dataset now holds the rows of both imports");
            }
        }
    }

    private String computeFingerprint(InputFile input) {
        ReadOptions options = settings.readOptions();
        return hashText(ApiJson.MAPPER.writeValueAsString(Arrays.asList(
                input.getAbsoluteLocation(),
                input.getRevision(),
                options.vectorColumns(),
                options.ignoredColumns(),
                options.labelColumn(),
                options.hasHeader(),
                options.hasDecimalComma())));
    }

    private static String hashText(String text) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8));
            return HexFormat.of().formatHex(digest, 0, FINGERPRINT_BYTES);
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every JDK provides SHA-256", exception);
        }
    }
}

package org.gngtree.cli.ingest;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.LoadRequest;
import org.gngtree.cli.console.Console;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.AxisNames;
import org.gngtree.formats.ColumnOrder;
import org.gngtree.formats.TitleOrderCheck;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.ContentDigest;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.S3Access;
import org.jspecify.annotations.Nullable;

/**
 * Imports files so that repeating an interrupted command never duplicates rows. The idempotency key derives from the
 * files' paths and fingerprints, so a repetition finds the earlier import. It resumes one that is open, reports one whose commit
 * is unacknowledged, and appends again after an acknowledged one.
 */
public final class FileImport {
    private static final Set<ErrorCode> FINAL_ERROR_CODES =
            Set.of(ErrorCode.INVALID_REQUEST, ErrorCode.CONFLICT, ErrorCode.REQUEST_TOO_LARGE);

    /**
     * Raise this when a release reads any file differently, so that it resumes no import of an earlier release. It is no
     * part of the idempotency key, which all releases must share.
     */
    private static final int READER_VERSION = 1;

    /** A command that is still running acknowledges its commit within these polls, unless it stalls. */
    private static final int ACKNOWLEDGEMENT_POLL_COUNT = 10;

    private static final Duration ACKNOWLEDGEMENT_POLL_INTERVAL = Duration.ofMillis(500);

    private final GngTreeClient client;
    private final Console console;
    private final Settings settings;

    /** The options of one command. */
    public record Settings(
            String dataset,
            ReadOptions readOptions,
            @Nullable S3Access s3Access,
            boolean skipsImported,
            boolean readsOnWorkers) {
        LoadRequest.@Nullable S3Settings createS3Settings() {
            return s3Access == null
                    ? null
                    : new LoadRequest.S3Settings(
                            s3Access.endpoint().toString(),
                            s3Access.region(),
                            s3Access.accessKeyId(),
                            s3Access.secretAccessKey());
        }
    }

    /** The dataset after the command, and the import to acknowledge, which is null if every file was skipped. */
    public record Result(DatasetStatus status, @Nullable Long importId) {}

    public FileImport(GngTreeClient client, Console console, Settings settings) {
        this.client = client;
        this.console = console;
        this.settings = settings;
    }

    /** Appends all of {@code inputs} that are not skipped, or none. */
    public Result importFiles(List<InputFile> inputs) throws IOException {
        try {
            return attemptImport(inputs);
        } catch (ApiException failure) {
            if (!settings.skipsImported()
                    || failure.getCode() != ErrorCode.CONFLICT
                    || !String.valueOf(failure.getMessage()).endsWith("repeat the import without that file")) {
                throw failure;
            }
            // Another command has committed one of the selected files, which a new selection skips.
            return attemptImport(inputs);
        }
    }

    private Result attemptImport(List<InputFile> inputs) throws IOException {
        Optional<DatasetStatus> existing = findDataset();
        long lastFileId = 0;
        if (existing.isPresent()) {
            lastFileId = client.listFiles(settings.dataset()).stream()
                    .mapToLong(ImportedFile::id)
                    .max()
                    .orElse(0);
            // The status must not be older than lastFileId.
            existing = findDataset();
        }
        Result result;
        try (NewRows newRows = new NewRows()) {
            result = selectAndAppendFiles(inputs, existing, lastFileId, newRows);
        }
        boolean hadUnnamedRows = existing.filter(dataset ->
                        dataset.rowCount() > 0 && dataset.columnNames().isEmpty())
                .isPresent();
        List<String> names = result.status().columnNames();
        if (!names.isEmpty() && settings.readOptions().vectorColumns().isEmpty() && hadUnnamedRows) {
            console.printMessage(
                    "dataset %s had rows without column names, which are matched by position to its new axes %s"
                            .formatted(settings.dataset(), String.join(", ", names)));
        }
        return result;
    }

    private Result selectAndAppendFiles(
            List<InputFile> inputs, Optional<DatasetStatus> existing, long lastFileId, NewRows newRows)
            throws IOException {
        Function<VectorFiles, CommitCheck.Validator> validatorFactory =
                files -> added -> checkAddedFiles(added, files, existing, newRows);
        ReadOptions options = settings.readOptions()
                .withColumnOrder(existing.map(DatasetStatus::columnNames).orElse(List.of()));
        if (!settings.skipsImported()) {
            checkFileCount(inputs.size());
            // Inspection comes first, because it refuses most invalid files after a few bytes.
            List<VectorFile> files = VectorFiles.inspectFiles(inputs, options);
            Optional<ReadOptions> reordered = findUnrecordedOrder(files, existing, Map.of());
            if (reordered.isPresent()) {
                files = VectorFiles.inspectFiles(inputs, reordered.get());
            }
            return appendFiles(
                    concatenateFiles(inputs, files, existing),
                    new FileFingerprints(client, settings, inputs),
                    lastFileId,
                    validatorFactory);
        }
        FileFingerprints fingerprints = new FileFingerprints(client, settings, inputs);
        List<FileIdentity> identities = listIdentities(existing);
        FileSelection selection = new FileSelection(settings.dataset(), inputs, options, fingerprints, identities);
        Optional<ReadOptions> reordered =
                findUnrecordedOrder(selection.getNewFiles(), existing, selection.getInputsByFileId());
        if (reordered.isPresent()) {
            selection = new FileSelection(settings.dataset(), inputs, reordered.get(), fingerprints, identities);
        }
        checkFileCount(selection.getNewFiles().size());
        ChangedFileCheck changeCheck =
                new ChangedFileCheck(settings.dataset(), identities, fingerprints, selection::hasContents);
        for (InputFile input : inputs) {
            changeCheck.checkPath(input);
        }
        Result result;
        if (selection.getNewFiles().isEmpty() && existing.isPresent()) {
            result = new Result(existing.get(), null);
        } else {
            VectorFiles files = concatenateFiles(inputs, selection.getNewFiles(), existing);
            checkNewFiles(
                    files.getFiles(),
                    changeCheck,
                    new KnownFiles(identities, fingerprints),
                    existing,
                    lastFileId,
                    newRows);
            try {
                result = appendFiles(files, fingerprints, lastFileId, validatorFactory);
            } catch (ApiException failure) {
                SkippedImports.rethrowUnlessRedundant(
                        failure, files, () -> new KnownFiles(listIdentities(findDataset()), fingerprints));
                console.printMessage("another command has meanwhile imported the new files; nothing was appended");
                result = new Result(client.getDataset(settings.dataset()), null);
            }
        }
        selection.getMessages().forEach(console::printMessage);
        return result;
    }

    private void checkNewFiles(
            List<VectorFile> files,
            ChangedFileCheck changeCheck,
            KnownFiles knownFiles,
            Optional<DatasetStatus> existing,
            long lastFileId,
            NewRows newRows)
            throws IOException {
        PartialCopyCheck copyCheck = new PartialCopyCheck();
        for (VectorFile file : files) {
            changeCheck.checkIdentity(file);
            changeCheck.checkColumnOrder(file, knownFiles);
            RowRange firstRows;
            try (VectorFile.RowCursor cursor = file.openCursor()) {
                firstRows = RowRange.readRows(cursor, 0, changeCheck.countComparedRows(file), file.dimension());
            }
            changeCheck.checkFirstRows(file, firstRows);
            copyCheck.addFile(file, firstRows);
        }
        List<ImportedFile> heldFiles = existing.isPresent() ? client.listFiles(settings.dataset()) : List.of();
        Set<Long> heldRowCounts = heldFiles.stream()
                .filter(held -> !held.removed())
                .map(ImportedFile::rowCount)
                .collect(Collectors.toSet());
        // With --on-workers, the command itself reads one chunk of a file, unless the file can be a sorted copy.
        ToLongFunction<VectorFile> rowCounter =
                file -> settings.readsOnWorkers() && !heldRowCounts.contains(file.rowCount())
                        ? Math.min(file.rowCount(), ImportSession.MAX_CHUNK_BYTES / Float.BYTES / file.dimension())
                        : file.rowCount();
        newRows.addFiles(files, rowCounter, false);
        if (existing.isPresent()) {
            // A later file can be an exact copy that knownFiles lacks. The commit checks those files.
            StoredRows.checkFiles(
                    client,
                    existing.get(),
                    heldFiles.stream().filter(held -> held.id() <= lastFileId).toList(),
                    newRows);
        }
        copyCheck.checkFiles();
        if (files.size() > 1 && settings.readOptions().labelColumn() == null) {
            new CommandRows(newRows).checkFiles();
        } else if (files.size() > 1) {
            try (NewRows labelledRows = new NewRows()) {
                labelledRows.addFiles(files, rowCounter, true);
                new CommandRows(labelledRows).checkFiles();
            }
        }
    }

    /** Repeats the checks of {@code files} against {@code existing} for files that were committed since. */
    private void checkAddedFiles(
            List<ImportedFile> addedFiles, VectorFiles files, Optional<DatasetStatus> existing, NewRows newRows)
            throws IOException {
        DatasetStatus current = client.getDataset(settings.dataset());
        boolean hadNames =
                existing.filter(dataset -> !dataset.columnNames().isEmpty()).isPresent();
        if (!hadNames
                && settings.readOptions().vectorColumns().isEmpty()
                && (ColumnOrder.compareNames(files.getColumnNames(), current.columnNames()) == ColumnOrder.OVERLAPPING
                        || (existing.isEmpty()
                                && findUnrecordedOrder(files.getFiles(), Optional.of(current), Map.of())
                                        .isPresent()))) {
            throw new IOException(
                    files.getFiles().getFirst().input().getLocation()
                            + ": another import has meanwhile given dataset " + settings.dataset()
                            + " other columns or another column order; list the columns in the dataset's order with --vector-column");
        }
        if (!settings.skipsImported()) {
            return;
        }
        Set<Long> addedIds = addedFiles.stream().map(ImportedFile::id).collect(Collectors.toSet());
        KnownFiles knownFiles = new KnownFiles(
                listIdentities(Optional.of(current)).stream()
                        .filter(held -> addedIds.contains(held.id()))
                        .toList(),
                new FileFingerprints(client, settings, List.of()));
        for (VectorFile file : files.getFiles()) {
            Optional<FileIdentity> copy = knownFiles.findByRows(file);
            if (copy.isPresent()) {
                throw new IOException(
                        "%s: another import has meanwhile added %s, which has the same rows; repeat the import"
                                .formatted(
                                        file.input().getLocation(), copy.get().name()));
            }
        }
        StoredRows.checkFiles(client, current, addedFiles, newRows);
    }

    private static void checkFileCount(int fileCount) {
        if (fileCount > ImportRequest.MAX_FILE_COUNT) {
            throw new IllegalArgumentException(
                    "an import takes at most " + ImportRequest.MAX_FILE_COUNT + " files, got " + fileCount);
        }
    }

    private VectorFiles concatenateFiles(
            List<InputFile> inputs, List<VectorFile> newFiles, Optional<DatasetStatus> existing) throws IOException {
        if (newFiles.isEmpty()) {
            throw new IOException(inputs.getFirst().getLocation() + ": has no rows");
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
        if (existing.isPresent()) {
            new AxisNames(existing.get().columnNames(), existing.get().listColumnAliases()).checkAliases(newFiles);
        }
        return files;
    }

    /** Returns options with the column order of the dataset's first file, if only that relates {@code files} to the axes. */
    private Optional<ReadOptions> findUnrecordedOrder(
            List<VectorFile> files, Optional<DatasetStatus> existing, Map<Long, InputFile> inputsByFileId)
            throws IOException {
        if (existing.isEmpty() || existing.get().rowCount() == 0) {
            return Optional.empty();
        }
        boolean hasUnrelatedNames =
                UnrecordedNames.hasUnrelatedNames(files, existing.get().columnNames());
        if (!hasUnrelatedNames && files.stream().allMatch(file -> file.titles().isEmpty())) {
            return Optional.empty();
        }
        List<FileIdentity> heldFiles = client.listFileIdentities(settings.dataset());
        if (!heldFiles.isEmpty()) {
            UnrecordedNames.checkTitles(
                    heldFiles.getFirst(),
                    inputsByFileId.get(heldFiles.getFirst().id()),
                    files,
                    settings);
        }
        // A removed first file may have had the wrong order, so the oldest present file must agree.
        FileIdentity successor =
                UnrecordedNames.findSuccessor(heldFiles, inputsByFileId).orElse(null);
        if (successor != null) {
            UnrecordedNames.checkTitles(successor, inputsByFileId.get(successor.id()), files, settings);
        }
        UnrecordedNames.checkSkippedTitles(heldFiles, inputsByFileId, files, settings);
        if (!hasUnrelatedNames) {
            return Optional.empty();
        }
        Optional<List<String>> names = heldFiles.stream()
                .findFirst()
                .flatMap(firstFile ->
                        UnrecordedNames.findNames(firstFile, inputsByFileId.get(firstFile.id()), files, settings));
        if (names.isEmpty()) {
            VectorFiles.checkPositions(files);
            UnrecordedNames.checkSkippedFile(heldFiles, inputsByFileId, files, settings);
        }
        if (successor != null) {
            UnrecordedNames.checkStoredOrder(
                    successor, inputsByFileId.get(successor.id()), files, names.orElse(null), settings);
        }
        if (names.isPresent()
                && heldFiles.getFirst().removed()
                && settings.readOptions().vectorColumns().isEmpty()
                && (successor == null
                        || !UnrecordedNames.hasRelatedHeader(
                                successor, inputsByFileId.get(successor.id()), names.get(), settings))) {
            throw new IOException(files.getFirst().input().getLocation()
                    + ": the dataset has not recorded its column names, and its removed first file "
                    + heldFiles.getFirst().name()
                    + " has other columns or another column order than a new file;"
                    + " list the column names in the dataset's order with --vector-column");
        }
        return names.map(settings.readOptions()::withColumnOrder);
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

    private static Map<String, String> nameFingerprints(
            VectorFiles files, FileFingerprints fileFingerprints, Function<InputFile, String> getLocation) {
        Map<String, String> fingerprints = new LinkedHashMap<>();
        for (VectorFile file : files.getFiles()) {
            String location = getLocation.apply(file.input());
            String name = location;
            for (int copyNumber = 2; fingerprints.containsKey(name); copyNumber++) {
                name = location + " (" + copyNumber + ")";
            }
            fingerprints.put(name, fileFingerprints.getFingerprint(file.input()));
        }
        return fingerprints;
    }

    private ImportRequest createRequest(VectorFiles files, Map<String, String> fingerprints) {
        return new ImportRequest(
                        files.getDimension(),
                        files.getRowCount(),
                        settings.readOptions().labelColumn() != null,
                        fingerprints,
                        !settings.skipsImported())
                .withSchema(
                        files.getColumnNames(),
                        Boolean.TRUE.equals(settings.readOptions().normalizes()));
    }

    private Result appendFiles(
            VectorFiles files,
            FileFingerprints fileFingerprints,
            long lastFileId,
            Function<VectorFiles, CommitCheck.Validator> validatorFactory)
            throws IOException {
        files.listOmissionMessages().forEach(console::printMessage);
        // A link may have another target later or on another machine, so the dataset records targets and the key has
        // none.
        Map<String, String> fingerprints = nameFingerprints(files, fileFingerprints, InputFile::getRealLocation);
        ImportRequest request = createRequest(files, fingerprints)
                .withReaderVersion(READER_VERSION)
                .withTitleWords(TitleOrderCheck.listTitleWords(files.getFiles().getFirst()));
        String keyPrefix = ContentDigest.digestText(ApiJson.MAPPER.writeValueAsString(
                createRequest(files, nameFingerprints(files, fileFingerprints, InputFile::getAbsoluteLocation))));
        // A key stays bound to its import, so each acknowledged or aborted import of these files uses up one number.
        for (int attempt = 0; ; attempt++) {
            String key = keyPrefix + "-" + attempt;
            Supplier<ImportSession> readSession = () -> beginImport(request, key);
            ImportSession opened = readSession.get();
            InterruptedImports interrupted = awaitAcknowledgements(opened, readSession, files, fileFingerprints);
            ImportSession session = opened.unacknowledgedImports().isEmpty() ? opened : readSession.get();
            if (session.open()) {
                Optional<Result> repetition = findRepetition(session, interrupted);
                if (repetition.isPresent()) {
                    return repetition.get();
                }
                CommitCheck commitCheck = new CommitCheck(client, settings.dataset(), lastFileId, added -> {
                    validatorFactory.apply(files).checkAddedFiles(added);
                    Optional<IOException> refusal = awaitAcknowledgements(
                                    readSession.get(), readSession, files, fileFingerprints)
                            .findRefusal();
                    if (refusal.isPresent()) {
                        throw refusal.get();
                    }
                });
                Function<ImportSession, ChunkTransfer> transferFactory = current -> new ChunkTransfer(
                        client, console, current, files.getFiles(), List.copyOf(fingerprints.keySet()));
                return new Result(completeImport(session, transferFactory, readSession, commitCheck), session.id());
            }
            if (session.unacknowledged()) {
                Optional<DatasetStatus> existing = findDataset();
                KnownFiles knownFiles = new KnownFiles(listIdentities(existing), fileFingerprints);
                List<FileIdentity> identities = files.getFiles().stream()
                        .flatMap(file -> knownFiles.findInAnyFormat(file.input()).stream())
                        .toList();
                long removedCount =
                        identities.stream().filter(FileIdentity::removed).count();
                if (identities.size() == files.getFiles().size() && removedCount < identities.size()) {
                    return reportRepetition(existing.orElseThrow(), session.id(), removedCount);
                }
                // All its files were removed since, or the dataset was deleted. Left unacknowledged, it would later
                // match the files appended now.
                client.acknowledgeImport(session.id());
            }
        }
    }

    /** Waits while the unacknowledged imports of {@code session} would refuse the command, and returns those that remain. */
    private static InterruptedImports awaitAcknowledgements(
            ImportSession session,
            Supplier<ImportSession> readSession,
            VectorFiles files,
            FileFingerprints fingerprints) {
        InterruptedImports interrupted = new InterruptedImports(
                session.unacknowledgedImports(),
                files.getFiles().stream().map(VectorFile::input).toList(),
                fingerprints);
        for (int pollCount = 0;
                pollCount < ACKNOWLEDGEMENT_POLL_COUNT
                        && interrupted.findRepeatedImport().isEmpty()
                        && interrupted.findRefusal().isPresent();
                pollCount++) {
            LockSupport.parkNanos(ACKNOWLEDGEMENT_POLL_INTERVAL.toNanos());
            interrupted = interrupted.retainImports(readSession.get().unacknowledgedImports());
        }
        return interrupted;
    }

    private ImportSession beginImport(ImportRequest request, String key) {
        try {
            return client.beginImport(settings.dataset(), request, key);
        } catch (ApiException failure) {
            if (failure.getCode() != ErrorCode.INVALID_REQUEST
                    || !String.valueOf(failure.getMessage()).contains("reader_version")) {
                throw failure;
            }
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "the cluster runs a release before 0.4.0, with which a repeated import could duplicate rows;"
                            + " upgrade the cluster, or import with the command of its release",
                    failure);
        }
    }

    /** Aborts the open {@code session} if an interrupted command with another key has committed some of its files. */
    private Optional<Result> findRepetition(ImportSession session, InterruptedImports interrupted) throws IOException {
        Optional<ImportSession.UnacknowledgedImport> match = interrupted.findRepeatedImport();
        Optional<IOException> refusal = interrupted.findRefusal();
        if (match.isEmpty() && refusal.isEmpty()) {
            return Optional.empty();
        }
        client.abortImport(session.id());
        ImportSession.UnacknowledgedImport repeated = match.orElseThrow(refusal::get);
        return Optional.of(reportRepetition(
                client.getDataset(settings.dataset()),
                repeated.id(),
                repeated.files().stream().filter(ImportedFile::removed).count()));
    }

    private Result reportRepetition(DatasetStatus status, long importId, long removedCount) {
        console.printMessage("an interrupted command has already committed these files as import "
                + importId + "; nothing was appended"
                + (removedCount == 0 ? "" : ". Since then, " + removedCount + " of them were removed"));
        return new Result(status, importId);
    }

    /** Aborts the import if no repetition can complete it. After any other failure it stays open for resumption. */
    private DatasetStatus completeImport(
            ImportSession session,
            Function<ImportSession, ChunkTransfer> transferFactory,
            Supplier<ImportSession> readSession,
            CommitCheck commitCheck)
            throws IOException {
        try {
            try {
                return transferAndCommit(session, transferFactory.apply(session), readSession, commitCheck);
            } catch (ApiException failure) {
                if (failure.getCode() != ErrorCode.CONFLICT) {
                    throw failure;
                }
                ImportSession current = readSession.get();
                ChunkTransfer transfer = transferFactory.apply(current);
                if (!current.open()) {
                    return confirmCommit(session.id(), transfer.getChunkCount(), commitCheck, failure);
                }
                if (current.storedChunkIndexes().size() == transfer.getChunkCount()) {
                    throw failure;
                }
                // The commit has dropped the chunks that were lost.
                console.printMessage(String.valueOf(failure.getMessage()));
                return transferAndCommit(current, transfer, readSession, commitCheck);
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

    /** Identical commands share one import. Repeating its commit succeeds if another has committed it, and fails after an abort. */
    private static DatasetStatus confirmCommit(
            long importId, int chunkCount, CommitCheck commitCheck, ApiException conflict) {
        try {
            return commitCheck.commitImport(importId, chunkCount);
        } catch (ApiException failure) {
            conflict.addSuppressed(failure);
            throw conflict;
        }
    }

    private DatasetStatus transferAndCommit(
            ImportSession session, ChunkTransfer transfer, Supplier<ImportSession> readSession, CommitCheck commitCheck)
            throws IOException {
        if (!session.storedChunkIndexes().isEmpty()) {
            console.printMessage("resuming import %d, which has %d of %d chunks"
                    .formatted(session.id(), session.storedChunkIndexes().size(), transfer.getChunkCount()));
        }
        if (settings.readsOnWorkers()) {
            transfer.loadOnWorkers(settings.createS3Settings(), readSession);
        } else {
            transfer.uploadChunks(settings.readOptions().labelColumn() != null);
        }
        return commitCheck.commitImport(session.id(), transfer.getChunkCount());
    }

    private Optional<DatasetStatus> findDataset() {
        return client.listDatasets().stream()
                .filter(dataset -> dataset.name().equals(settings.dataset()))
                .findFirst();
    }

    private List<FileIdentity> listIdentities(Optional<DatasetStatus> dataset) {
        return dataset.isEmpty() ? List.of() : client.listFileIdentities(settings.dataset());
    }
}

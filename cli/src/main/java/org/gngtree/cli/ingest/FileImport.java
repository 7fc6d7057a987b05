package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.CommitRequest;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.Deletion;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.FileState;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.LoadRequest;
import org.gngtree.api.MatchedFile;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.console.EditMessages;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.S3Access;
import org.jspecify.annotations.Nullable;

/** The command {@code dataset import}. Repeating it appends nothing, because the commit skips the files that the dataset holds. */
public final class FileImport {
    private final GngTreeClient client;
    private final Console console;
    private final Settings settings;

    /** The options of one command. */
    public record Settings(
            String dataset,
            ReadOptions readOptions,
            @Nullable S3Access s3Access,
            boolean skipsImported,
            boolean allowsDuplicates,
            boolean replacesFiles,
            @Nullable String replaceBy,
            boolean replacesSkippedRows,
            boolean readsOnWorkers) {
        LoadRequest.@Nullable S3Settings createS3Settings() {
            return s3Access == null
                    ? null
                    : new LoadRequest.S3Settings(
                            s3Access.endpoint().toString(),
                            s3Access.region(),
                            s3Access.accessKeyId(),
                            s3Access.secretAccessKey(),
                            s3Access.sessionToken());
        }
    }

    public FileImport(GngTreeClient client, Console console, Settings settings) {
        this.client = client;
        this.console = console;
        this.settings = settings;
    }

    /** Appends all of {@code inputs} that are not skipped, or none. */
    public DatasetStatus importFiles(List<InputFile> inputs) throws IOException {
        try (FileFingerprints fingerprints = new FileFingerprints(client, settings, inputs)) {
            Optional<DatasetStatus> existing = findDataset();
            existing.ifPresent(this::checkNormalization);
            List<FileIdentity> identities = listIdentities(existing);
            if (identities.isEmpty()) {
                checkFileCount(inputs.size());
            }
            ReadOptions options = settings.readOptions()
                    .withSchema(existing.map(DatasetStatus::getSchema).orElse(null));
            FileSelection selection = new FileSelection(settings, options, inputs, fingerprints, identities);
            if (existing.isPresent()) {
                UnnamedLabelCheck.checkFiles(
                        client, settings, existing.get().getSchema(), selection.getSelectedFiles());
            }
            boolean isComplete = selection.getSelectedFiles().stream().allMatch(file -> file.rowCount() == 0)
                    && (settings.skipsImported() || !selection.getSkippedFiles().isEmpty());
            DatasetStatus status = isComplete && existing.isPresent()
                    ? client.getDataset(settings.dataset())
                    : appendFiles(
                            concatenateFiles(inputs, selection.getSelectedFiles()),
                            selection,
                            fingerprints,
                            existing.orElse(null));
            // No commit has checked the generation if all files are skipped, and at feature level 1 not atomically.
            checkSkippedFiles(selection, existing.orElse(null), status);
            List<MatchedFile> matchedFiles = new ArrayList<>(selection.getSkippedFiles());
            matchedFiles.addAll(Objects.requireNonNullElse(status.matchedFiles(), List.of()));
            selection.getMessages().forEach(console::printMessage);
            reportMatches(matchedFiles, inputs.size());
            if (!existing.map(DatasetStatus::getSchema).equals(Optional.of(status.getSchema()))) {
                console.printMessage("schema of dataset " + settings.dataset() + ": "
                        + status.getSchema().formatDescription());
            }
            if (settings.replaceBy() != null) {
                awaitDeletions(status.revision());
            }
            return status.withCommitResult(
                    null,
                    settings.replaceBy() == null ? null : Objects.requireNonNullElse(status.deletedRowCount(), 0L));
        }
    }

    /** The files that this command skips may be those of an interrupted one, whose replaced rows a node still serves. */
    private void awaitDeletions(long revision) {
        Deletion deletion = client.getDeletion(settings.dataset(), revision);
        EditMessages.announceWait(console, deletion.state(), revision);
        client.awaitDeletion(deletion);
    }

    private DatasetStatus appendFiles(
            VectorFiles files, FileSelection selection, FileFingerprints fingerprints, @Nullable DatasetStatus original)
            throws IOException {
        files.listMessages().forEach(console::printMessage);
        if (original != null) {
            reportMissingAttributes(original, files.getSchema());
        }
        return new ResumableImport(
                        client,
                        console,
                        settings,
                        files,
                        fingerprints,
                        selection::getRecordedName,
                        createCommitRequest(selection, original))
                .completeImport();
    }

    private void reportMissingAttributes(DatasetStatus dataset, DatasetSchema imported) {
        List<String> names = dataset.attributeColumns().stream()
                .map(AttributeDefinition::name)
                .filter(name -> imported.findAttribute(name).isEmpty())
                .toList();
        if (!names.isEmpty()) {
            console.printMessage("the files lack the attributes " + names + " of dataset " + dataset.name()
                    + ", which are null in their rows");
        }
    }

    /** Throws if files were skipped for those of {@code original}, and {@code current} shows that this dataset has been deleted. */
    private void checkSkippedFiles(FileSelection selection, @Nullable DatasetStatus original, DatasetStatus current) {
        if (original != null
                && !selection.getSkippedFiles().isEmpty()
                && current.generation() != original.generation()) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "dataset '%s' was deleted during the import, which had skipped %d files because of it; repeat the command"
                            .formatted(
                                    settings.dataset(),
                                    selection.getSkippedFiles().size()));
        }
    }

    private CommitRequest createCommitRequest(FileSelection selection, @Nullable DatasetStatus original) {
        List<Long> skippedFileIds =
                selection.getSkippedFiles().stream().map(MatchedFile::fileId).toList();
        return original == null || skippedFileIds.isEmpty()
                ? CommitRequest.DEFAULT
                : new CommitRequest(
                        settings.replaceBy() == null || settings.replacesSkippedRows() ? null : skippedFileIds,
                        original.generation());
    }

    private void reportMatches(List<MatchedFile> files, int inputCount) {
        int heldCount = 0;
        int editedCount = 0;
        for (MatchedFile file : files) {
            switch (file.outcome()) {
                case SKIPPED -> {
                    FileState state = file.state();
                    if (state == null) {
                        heldCount++;
                    } else if (state.hasRows()) {
                        editedCount++;
                    } else {
                        console.printMessage(
                                "skipped %s, which equals file %d of dataset %s. That file %s. To append these rows again, %s"
                                        .formatted(
                                                file.name(),
                                                file.fileId(),
                                                settings.dataset(),
                                                state.formatPredicate(),
                                                FileIdentity.FORCED_IMPORT_ADVICE));
                    }
                }
                case SKIPPED_AS_REMOVED ->
                    console.printMessage(
                            "skipped %s, which was removed from dataset %s as file %d; to restore it, import it without --skip-imported"
                                    .formatted(file.name(), settings.dataset(), file.fileId()));
                case REPLACED ->
                    console.printMessage("%s has replaced file %d of dataset %s"
                            .formatted(file.name(), file.fileId(), settings.dataset()));
            }
        }
        if (editedCount > 0) {
            console.printMessage(
                    "skipped %d of %d files, of which dataset %s has deleted or corrected some rows and keeps the others"
                            .formatted(editedCount, inputCount, settings.dataset()));
        }
        if (heldCount > 0) {
            console.printMessage("skipped %d of %d files, which dataset %s already holds%s"
                    .formatted(
                            heldCount,
                            inputCount,
                            settings.dataset(),
                            settings.skipsImported() ? "" : "; --allow-duplicates appends them again"));
        }
    }

    /** A held file with another normalization would otherwise be reported as changed. */
    private void checkNormalization(DatasetStatus dataset) {
        boolean isNormalized = Boolean.TRUE.equals(settings.readOptions().normalizes());
        dataset.getSchema()
                .mergeWith(
                        new DatasetSchema(dataset.dimension(), List.of(), null, List.of(), isNormalized),
                        dataset.name());
    }

    private static void checkFileCount(int fileCount) {
        if (fileCount > ImportRequest.MAX_FILE_COUNT) {
            throw new IllegalArgumentException(
                    "an import takes at most " + ImportRequest.MAX_FILE_COUNT + " files, got " + fileCount);
        }
    }

    private static VectorFiles concatenateFiles(List<InputFile> inputs, List<VectorFile> selectedFiles)
            throws IOException {
        checkFileCount(selectedFiles.size());
        if (selectedFiles.isEmpty()) {
            throw new IOException(inputs.getFirst().getLocation() + ": has no rows");
        }
        return VectorFiles.concatenateFiles(selectedFiles);
    }

    private Optional<DatasetStatus> findDataset() {
        return client.listDatasets().stream()
                .filter(dataset -> dataset.name().equals(settings.dataset()))
                .findFirst();
    }

    /** Sends the request in any case, because it needs the permission to import. The list of datasets omits those that the token does not open. */
    private List<FileIdentity> listIdentities(Optional<DatasetStatus> dataset) {
        try {
            List<FileIdentity> identities = client.listFileIdentities(settings.dataset());
            return dataset.isEmpty() || settings.allowsDuplicates() ? List.of() : identities;
        } catch (ApiException failure) {
            if (failure.getCode() != ErrorCode.NOT_FOUND) {
                throw failure;
            }
            return List.of();
        }
    }
}

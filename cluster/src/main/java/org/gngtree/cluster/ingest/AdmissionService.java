package org.gngtree.cluster.ingest;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.MatchedFile;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ContentHashes;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.InputFile;
import org.gngtree.cluster.catalog.RowPairHashes;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.orphan.LostDatasets;
import org.jspecify.annotations.Nullable;

/** Compares imports with the exact states of a dataset's files, which need the edit files that a command cannot read. Thread-safe. */
public final class AdmissionService {
    private final EditCache edits;
    private final LostDatasets lostDatasets;
    private final RowPairScanner scanner;

    AdmissionService(EditCache edits, LostDatasets lostDatasets, RowPairScanner scanner) {
        this.scanner = scanner;
        this.lostDatasets = lostDatasets;
        this.edits = edits;
    }

    /** Returns the files that an import can repeat, with their states. */
    public List<FileIdentity> listIdentities(Dataset dataset) {
        return edits.createFileStates(dataset.input()).listRepeatableIdentities();
    }

    /** Throws if the import {@code source} has a file whose earlier import an edit has aborted, or a restore has lost with its edits, since it would restore the edited rows. */
    static void checkEditedFiles(Catalog catalog, Import source) {
        Dataset target = catalog.datasets().get(source.dataset());
        Set<String> editedContents = catalog.imports().values().stream()
                .filter(earlier -> earlier.dataset().equals(source.dataset()))
                .flatMap(earlier -> earlier.listEditedContents().stream())
                .collect(Collectors.toCollection(HashSet::new));
        Set<Long> lostHashes = Objects.requireNonNullElse(
                target == null ? null : target.input().edits().lostContentHashes(), Set.of());
        if (target == null
                || (editedContents.isEmpty() && lostHashes.isEmpty())
                || source.files().allowsDuplicates()) {
            return;
        }
        Set<String> heldContents = target.input().listHeldContents();
        source.files().fingerprints().forEach((name, fingerprint) -> {
            String contents = FileIdentity.getContentPrefix(fingerprint);
            if (heldContents.contains(contents)) {
                return;
            }
            if (editedContents.contains(contents)) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        name
                                + ": a deletion or correction has matched rows of this file while it was being imported, and has aborted that import."
                                + " Edit those rows in the file. To append them nevertheless, "
                                + FileIdentity.FORCED_IMPORT_ADVICE);
            }
            if (lostHashes.contains(ContentHashes.hashContents(fingerprint))) {
                throw ContentHashes.createRefusal(name);
            }
        });
    }

    /** Throws if a file of the open import {@code source} conflicts with the dataset. Leaves an incomplete import to the command. */
    void checkFiles(Catalog catalog, Import source, int chunkCount) {
        Dataset target = catalog.datasets().get(source.dataset());
        if (source.chunks().size() == chunkCount) {
            checkLostDatasets(catalog, source, target);
        }
        if (target != null
                && source.options().restoration() == null
                && source.chunks().size() == chunkCount) {
            source.computeDatasetSchema(catalog);
            source.checkAdmission(edits.createFileStates(target.input()));
            checkLostRows(catalog, source, target);
        }
    }

    /** Throws if a file of {@code source} that {@code target} does not know has an edited row of a lost import, whatever its chunk boundaries. */
    private void checkLostRows(Catalog catalog, Import source, Dataset target) {
        SortedSet<Long> hashes = target.input().edits().lostContentHashes();
        if (hashes == null || !hashes.contains(RowPairHashes.MARKER)) {
            return;
        }
        Set<Long> knownHashes = target.input().listIdentities().stream()
                .flatMap(file -> ContentHashes.listHashes(file).stream())
                .collect(Collectors.toSet());
        List<InputFile> files = source.listCheckedFiles().stream()
                .filter(file -> !ContentHashes.matchesFile(knownHashes, file.toIdentity()))
                .toList();
        Optional<InputFile> match = scanner.findMatchingFile(catalog, target.dimension(), files, hashes);
        if (match.isPresent()) {
            throw ContentHashes.createRefusal(match.get().name());
        }
    }

    /** Throws if {@code source} would append a file with rows that were edited in a lost dataset of the same name. */
    private void checkLostDatasets(Catalog catalog, Import source, @Nullable Dataset target) {
        Set<Long> hashes = lostDatasets.loadContentHashes(catalog, source.dataset());
        if (hashes.isEmpty()) {
            return;
        }
        Set<Long> heldHashes = Stream.ofNullable(target)
                .flatMap(dataset -> dataset.input().listIdentities().stream())
                .filter(file -> !file.removed())
                .flatMap(file -> ContentHashes.listHashes(file).stream())
                .collect(Collectors.toSet());
        for (InputFile file : source.listCheckedFiles()) {
            if (ContentHashes.matchesFile(hashes, file.toIdentity())
                    && !ContentHashes.matchesFile(heldHashes, file.toIdentity())) {
                throw ContentHashes.createRefusal(file.name());
            }
        }
    }

    /** Returns {@link Import#matchedFiles} with the states of the files for whose sake others were skipped. */
    @Nullable
    List<MatchedFile> listMatchedFiles(Catalog catalog, long importId) {
        Import source = catalog.requireImport(importId);
        List<MatchedFile> matches = source.matchedFiles();
        if (matches == null || matches.stream().noneMatch(AdmissionService::isSkipped)) {
            return matches;
        }
        Map<Long, FileIdentity> filesById = listIdentities(catalog.requireDataset(source.dataset())).stream()
                .collect(Collectors.toMap(FileIdentity::id, Function.identity()));
        return matches.stream()
                .map(match -> {
                    FileIdentity original = filesById.get(match.fileId());
                    return isSkipped(match) && original != null && !original.removed()
                            ? MatchedFile.createSkipped(match.name(), original)
                            : match;
                })
                .toList();
    }

    private static boolean isSkipped(MatchedFile match) {
        return match.outcome() == MatchedFile.Outcome.SKIPPED;
    }
}

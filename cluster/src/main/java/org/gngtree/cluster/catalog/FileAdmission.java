package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.FileState;
import org.gngtree.api.MatchedFile;

/**
 * Decides which files a commit appends, skips, replaces or refuses. Since only the commit decides, no repetition or
 * concurrent import can store a file twice. See journal/identity-at-commit.md.
 */
final class FileAdmission {
    private final Import source;
    private final Map<String, List<FileIdentity>> filesByKey = new HashMap<>();
    private final Map<String, List<FileIdentity>> presentFilesByName = new HashMap<>();
    private final Set<Long> replacedFileIds = new HashSet<>();
    private final List<PendingFile> appendedFiles = new ArrayList<>();
    private final List<PendingFile> skippedFiles = new ArrayList<>();
    private final List<MatchedFile> matchedFiles = new ArrayList<>();
    private final DatasetInput input;

    /**
     * Whether a skipped file is attributed to a copy with rows, if there is one, and whether the path of an erased file is held.
     * Release 0.5.0 records the first copy, and ignores such a path.
     */
    private final boolean usesLevel2Rules;

    /** Throws if a file of the complete import {@code source} conflicts with those of {@code states}. */
    FileAdmission(FileStates states, Import source, boolean usesLevel2Rules) {
        this.input = states.getInput();
        this.usesLevel2Rules = usesLevel2Rules;
        this.source = source;
        List<PendingFile> files = PendingFile.listFiles(source);
        if (files.stream().anyMatch(PendingFile::hasIdentity)) {
            int[] hashes = files.stream()
                    .map(this::identifyFile)
                    .flatMapToInt(file -> IntStream.concat(
                            Arrays.stream(MergedFiles.hashKeys(file)),
                            IntStream.of(
                                    FileIdentity.formatErasedName(file.name()).hashCode())))
                    .sorted()
                    .toArray();
            for (FileIdentity known : states.listIdentities(merged -> merged.mayContainKey(hashes))) {
                indexFile(known);
                if (!known.removed()) {
                    presentFilesByName
                            .computeIfAbsent(known.name(), _ -> new ArrayList<>())
                            .add(known);
                }
            }
        }
        // Replacements come first, so that no file is skipped for one that this commit removes.
        files.stream().filter(PendingFile::hasIdentity).map(this::identifyFile).forEach(this::checkName);
        for (PendingFile file : files) {
            boolean isNew = source.files().allowsDuplicates() || !file.hasIdentity() || admitFile(identifyFile(file));
            (isNew ? appendedFiles : skippedFiles).add(file);
        }
    }

    List<String> listAppendedColumnFiles() {
        return appendedFiles.stream()
                .flatMap(file -> file.labels().stream())
                .map(Import.Part::blobName)
                .toList();
    }

    /** Returns the files that the commit removes, which may be merged. */
    Set<Long> getReplacedFileIds() {
        return replacedFileIds;
    }

    List<MatchedFile> getMatchedFiles() {
        return List.copyOf(matchedFiles);
    }

    /** Discards the chunks of the skipped files, and returns the dataset's new input. */
    DatasetInput applyTo(CatalogEditor editor) {
        skippedFiles.stream()
                .flatMap(file -> Stream.concat(file.rows().stream(), file.labels().stream()))
                .forEach(part -> editor.removeBlob(part.blobName()));
        return input.removeFiles(replacedFileIds, editor.getNextId())
                .recordRemovals(replacedFileIds)
                .appendFiles(appendedFiles, editor.getNextId());
    }

    /** Returns the identity that {@code file} has if it is appended next. */
    private FileIdentity identifyFile(PendingFile file) {
        FileIdentity identity = file.toInputFile(input.lastFileId() + appendedFiles.size() + 1, 0, 0)
                .toIdentity();
        return Optional.ofNullable(source.options().comparedChecksums())
                .map(checksums -> checksums.get(file.name()))
                .map(identity::withChunks)
                .orElse(identity);
    }

    /** An erased file cannot be removed, so it yields its path to a file that was appended despite it. */
    private List<FileIdentity> listVersions(String name) {
        List<FileIdentity> versions = presentFilesByName.getOrDefault(name, List.of());
        return versions.isEmpty() && usesLevel2Rules
                ? presentFilesByName.getOrDefault(FileIdentity.formatErasedName(name), List.of())
                : versions;
    }

    private void checkName(FileIdentity file) {
        List<FileIdentity> versions = listVersions(file.name());
        List<String> keys = listKeys(file);
        if (versions.isEmpty()
                || versions.stream()
                        .anyMatch(held -> listKeys(held).stream().anyMatch(keys::contains) && isCopy(file, held))) {
            return;
        }
        FileIdentity held = versions.getLast();
        if (!Boolean.TRUE.equals(source.files().replacesFiles()) || held.hasErasedName()) {
            if (!source.files().allowsDuplicates()) {
                throw createRefusal(file, held, "has the same path");
            }
        } else if (versions.size() > 1) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    file.name() + ": dataset '" + source.dataset() + "' holds " + versions.size()
                            + " files with this path, so --replace is ambiguous; remove those to replace, as with "
                            + held.formatRemoval(source.dataset()) + ", and " + FileIdentity.FORCED_IMPORT_ADVICE);
        } else if (held.state() != FileState.PRESENT) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    file.name()
                            + ": --replace could restore the rows that were deleted or corrected in the file with this path; if the new contents lack them, run "
                            + held.formatRemoval(source.dataset()) + ", and " + FileIdentity.FORCED_IMPORT_ADVICE);
        } else if (replacedFileIds.add(held.id())) {
            matchedFiles.add(new MatchedFile(file.name(), MatchedFile.Outcome.REPLACED, held.id()));
        }
    }

    /** Returns whether {@code file} is appended. */
    private boolean admitFile(FileIdentity file) {
        List<FileIdentity> revisions = listKeys(file).stream()
                .flatMap(key -> filesByKey.getOrDefault(key, List.of()).stream())
                .toList();
        Comparator<FileIdentity> idOrder = Comparator.comparingLong(FileIdentity::id);
        Optional<FileIdentity> corrected =
                revisions.stream().max(idOrder).filter(latest -> isCorrectedCopy(file, latest));
        List<FileIdentity> equalFiles = revisions.stream()
                .filter(known -> !replacedFileIds.contains(known.id()))
                .filter(known -> corrected
                        .filter(latest -> latest.supersedesRevision(known))
                        .isEmpty())
                .toList();
        List<FileIdentity> heldFiles = equalFiles.stream()
                .filter(known -> !known.removed() && !isCorrectedCopy(file, known))
                .sorted(Comparator.comparing(
                        known -> usesLevel2Rules && !known.resolveState().hasRows()))
                .toList();
        Optional<FileIdentity> original =
                heldFiles.stream().filter(held -> isCopy(file, held)).findFirst();
        if (original.isPresent()) {
            matchedFiles.add(new MatchedFile(
                    file.name(), MatchedFile.Outcome.SKIPPED, original.get().id()));
            return false;
        }
        if (!heldFiles.isEmpty()) {
            FileIdentity held = heldFiles.getFirst();
            throw createRefusal(
                    file, held, hasSameVectors(file, held) ? FileIdentity.OTHER_COLUMNS : FileIdentity.OTHER_READING);
        }
        // A file at a held path replaces a version of itself, which can be a return to a removed one.
        if (!equalFiles.isEmpty()
                && Boolean.TRUE.equals(source.files().skipsRemoved())
                && !presentFilesByName.containsKey(file.name())) {
            matchedFiles.add(new MatchedFile(
                    file.name(),
                    MatchedFile.Outcome.SKIPPED_AS_REMOVED,
                    equalFiles.getFirst().id()));
            return false;
        }
        // Other columns do not show that a file lacks the edited rows, unless a later revision has been examined since.
        revisions.stream().max(idOrder).ifPresent(latest -> checkReturn(file, latest));
        equalFiles.stream()
                .filter(known -> hasSameBytes(file, known) || isCopy(file, known))
                .max(idOrder)
                .ifPresent(latest -> checkReturn(file, latest));
        Set<Long> lostHashes = input.edits().lostContentHashes();
        if (lostHashes != null
                && revisions.stream().allMatch(FileIdentity::removed)
                && ContentHashes.matchesFile(lostHashes, file)) {
            throw ContentHashes.createRefusal(file.name());
        }
        indexFile(file);
        return true;
    }

    /** Throws if {@code file} could restore what an edit was meant to delete or correct in {@code removed}. */
    private void checkReturn(FileIdentity file, FileIdentity removed) {
        if (removed.state() == FileState.REMOVED_BEFORE_EDIT) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "%s: has the vectors of file %d of dataset %s. That file %s. Pass --skip-imported to omit it. To append these rows nevertheless, %s"
                            .formatted(
                                    file.name(),
                                    removed.id(),
                                    source.dataset(),
                                    removed.resolveState().formatPredicate(),
                                    FileIdentity.FORCED_IMPORT_ADVICE));
        }
    }

    private void indexFile(FileIdentity file) {
        listKeys(file)
                .forEach(key ->
                        filesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(file));
    }

    /** Two files are equal if they share a key. The chunk checksums serve a file that has no digest of its vectors. */
    static List<String> listKeys(FileIdentity file) {
        return Stream.concat(
                        Stream.ofNullable(file.fingerprint()).map(FileIdentity::getContentPrefix),
                        Stream.concat(Stream.ofNullable(file.vectorDigest()), Stream.of(formatRowChecksums(file))))
                .toList();
    }

    /** Returns whether {@code file} adds nothing to the equal file {@code held}. */
    private static boolean isCopy(FileIdentity file, FileIdentity held) {
        return hasSameVectors(file, held) && (!hasColumns(file) || (hasColumns(held) && hasSameColumns(file, held)));
    }

    /** Returns whether {@code file} has exactly the values with which {@code removed} was removed. Other differences show no correction. */
    private boolean isCorrectedCopy(FileIdentity file, FileIdentity removed) {
        return removed.acceptsCorrectedCopy()
                && file.columnDigest() != null
                && file.columnDigest().equals(input.edits().correctedDigests().get(removed.id()))
                && !isCopy(file, removed);
    }

    private static boolean hasSameBytes(FileIdentity file, FileIdentity known) {
        return file.fingerprint() != null
                && listKeys(known).contains(FileIdentity.getContentPrefix(file.fingerprint()));
    }

    /** Without digests or the same chunk boundaries, only the row counts can contradict the equal fingerprints. */
    private static boolean hasSameVectors(FileIdentity file, FileIdentity held) {
        if (file.vectorDigest() != null && held.vectorDigest() != null) {
            return file.vectorDigest().equals(held.vectorDigest());
        }
        return file.listChunkRowCounts().equals(held.listChunkRowCounts())
                ? formatRowChecksums(file).equals(formatRowChecksums(held))
                : file.countRows() == held.countRows();
    }

    private static boolean hasSameColumns(FileIdentity file, FileIdentity held) {
        if (file.columnDigest() != null && held.columnDigest() != null) {
            return file.columnDigest().equals(held.columnDigest());
        }
        return !file.listChunkRowCounts().equals(held.listChunkRowCounts())
                || file.chunks().equals(held.chunks());
    }

    private static boolean hasColumns(FileIdentity file) {
        return file.chunks().getFirst().labelChecksum() != null;
    }

    /** No fingerprint that is valid Unicode equals the result. */
    private static String formatRowChecksums(FileIdentity file) {
        return file.chunks().stream()
                .map(chunk -> "\uD800" + chunk.rowCount() + ":" + chunk.rowChecksum())
                .collect(Collectors.joining());
    }

    private ApiException createRefusal(FileIdentity file, FileIdentity held, String relation) {
        return new ApiException(
                ErrorCode.CONFLICT,
                held.id() > input.lastFileId()
                        ? file.name() + ": differs from " + held.name() + " of the same import, which " + relation
                                + ". Omit one of them, or pass --allow-duplicates to keep both"
                        : held.describeConflict(file.name(), source.dataset(), relation));
    }
}

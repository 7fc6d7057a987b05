package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.MatchedFile;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.VectorFormat;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.PartitionPaths;
import org.jspecify.annotations.Nullable;

/**
 * Selects the inputs that a command sends to the cluster. It omits those that the commit would skip, and refuses those
 * that the commit would refuse, before any upload. Only this selection recognizes a file for which the catalog has no digest.
 */
final class FileSelection {
    private final FileImport.Settings settings;
    private final ReadOptions options;
    private final FileFingerprints fingerprints;
    private final KnownFiles knownFiles;

    /** The dataset's file that each input equals, and adds nothing to. */
    private final Map<InputFile, FileIdentity> originals = new HashMap<>();

    /** The held file that has the vectors of each input, with other labels or attributes. */
    private final Map<InputFile, FileIdentity> relabelledFiles = new HashMap<>();

    /** The earlier input that has the bytes and the partition values of each input. */
    private final Map<InputFile, InputFile> earlierCopies = new HashMap<>();

    private final Map<InputFile, FileIdentity> replacedFiles = new HashMap<>();
    private final Set<InputFile> inspectedInputs = new HashSet<>();
    private final Map<InputFile, VectorFile> inspectedFiles = new HashMap<>();
    private final List<VectorFile> selectedFiles = new ArrayList<>();
    private final List<MatchedFile> skippedFiles = new ArrayList<>();
    private final List<String> messages = new ArrayList<>();

    /** {@code options} include the dataset's schema, and {@code identities} are its files. */
    FileSelection(
            FileImport.Settings settings,
            ReadOptions options,
            List<InputFile> inputs,
            FileFingerprints fingerprints,
            List<FileIdentity> identities)
            throws IOException {
        this.settings = settings;
        this.options = options;
        this.fingerprints = fingerprints;
        Map<String, FileIdentity> latestByDigest = new HashMap<>();
        identities.stream()
                .filter(file -> file.vectorDigest() != null)
                .sorted(Comparator.comparingLong(FileIdentity::id))
                .forEach(file -> latestByDigest.put(file.vectorDigest(), file));
        // Only the commit can tell a copy of a superseded revision from the corrected version of the latest.
        knownFiles = new KnownFiles(
                identities.stream()
                        .filter(file -> file.removed()
                                ? settings.skipsImported()
                                : !latestByDigest
                                        .getOrDefault(file.vectorDigest(), file)
                                        .supersedesRevision(file))
                        .toList(),
                fingerprints);
        if (settings.allowsDuplicates()) {
            selectedFiles.addAll(VectorFiles.inspectFiles(inputs, options));
            return;
        }
        List<InputFile> distinctInputs = inputs.stream().distinct().toList();
        matchInputs(distinctInputs, identities);
        checkPaths(distinctInputs, identities);
        selectFiles(distinctInputs);
    }

    List<VectorFile> getSelectedFiles() {
        return selectedFiles;
    }

    private Set<Long> collectReplacedIds() {
        return replacedFiles.values().stream().map(FileIdentity::id).collect(Collectors.toSet());
    }

    /** Returns the name that the dataset records. A link may have another target later, so that is the target's. */
    String getRecordedName(InputFile input) {
        FileIdentity replaced = replacedFiles.get(input);
        return replaced == null ? input.getRealLocation() : replaced.name();
    }

    List<MatchedFile> getSkippedFiles() {
        return skippedFiles;
    }

    /** Returns what to tell the user once the selected files are committed. */
    List<String> getMessages() {
        return messages;
    }

    private void matchInputs(List<InputFile> inputs, List<FileIdentity> identities) throws IOException {
        List<FileIdentity> filesWithoutDigest = identities.stream()
                .filter(file -> !KnownFiles.hasContentFingerprint(file))
                .toList();
        HeldPaths pathsWithoutDigest = new HeldPaths(filesWithoutDigest, _ -> false);
        Map<List<Object>, InputFile> unmatchedInputs = new LinkedHashMap<>();
        for (InputFile input : inputs) {
            matchBytes(input, inputs.size() == 1);
            if (!originals.containsKey(input)
                    && !pathsWithoutDigest.listVersions(input).isEmpty()) {
                matchWithoutSchema(input);
            }
            if (!originals.containsKey(input)) {
                // A single input is inspected while its digest is computed.
                List<Object> key = inputs.size() == 1
                        ? List.of()
                        : List.of(
                                fingerprints.getFingerprint(input),
                                VectorFormat.findFormat(input.getLocation()),
                                PartitionPaths.parseValues(input.getAbsoluteLocation()));
                InputFile earlier = unmatchedInputs.putIfAbsent(key, input);
                if (earlier != null) {
                    earlierCopies.put(input, earlier);
                }
            }
        }
        matchNewBytes(unmatchedInputs.values(), !filesWithoutDigest.isEmpty());
    }

    /** Matches {@code inputs} by their rows. The schema need not fit one that the dataset holds without a digest. */
    private void matchNewBytes(Collection<InputFile> inputs, boolean hasFilesWithoutDigest) throws IOException {
        List<VectorFile> files;
        try {
            files = inspectInputs(inputs);
        } catch (InvalidVectorFileException refusal) {
            if (!hasFilesWithoutDigest) {
                throw refusal;
            }
            for (InputFile input : inputs) {
                matchWithoutSchema(input);
            }
            earlierCopies.forEach((copy, earlier) -> {
                if (originals.containsKey(earlier)) {
                    originals.put(copy, originals.get(earlier));
                }
            });
            files = inspectInputs(inputs.stream()
                    .filter(input -> !originals.containsKey(input))
                    .toList());
        }
        for (VectorFile file : files) {
            matchRows(file);
        }
    }

    /** Parses a file with held bytes only if the dataset has rows of it, and the command may read it differently. */
    private void matchBytes(InputFile input, boolean isOnlyInput) throws IOException {
        List<FileIdentity> candidates = knownFiles.listByBytes(input);
        if (candidates.isEmpty()) {
            return;
        }
        // The record of a file without rows may lack its path, and have the checksums of corrected rows.
        Optional<FileIdentity> original = !candidates.getFirst().resolveState().hasRows()
                ? Optional.of(candidates.getFirst())
                : candidates.stream()
                        .filter(known -> !known.removed() && hasSameReading(input, known))
                        .findFirst();
        if (original.isPresent()) {
            originals.put(input, original.get());
            return;
        }
        try {
            for (VectorFile file : inspectInputs(List.of(input))) {
                matchRows(file);
            }
        } catch (InvalidVectorFileException refusal) {
            if (isOnlyInput) {
                throw settings.replacesFiles()
                        ? refusal
                        : createConflict(input, candidates.getFirst(), FileIdentity.OTHER_READING);
            }
            if (candidates.stream().noneMatch(known -> hasSamePartitionValues(input, known))) {
                throw refusal;
            }
            // The command's options are meant for its other files.
            originals.put(input, candidates.getFirst());
        }
    }

    /** The same bytes are other rows in .u8bin and .i8bin. The target of a link may have no extension. */
    private boolean hasSameReading(InputFile input, FileIdentity known) {
        Optional<VectorFormat> format = VectorFormat.findFormat(known.name());
        return (format.isEmpty() || format.equals(VectorFormat.findFormat(input.getLocation())))
                && hasSamePartitionValues(input, known)
                && (fingerprints.getFingerprint(input).equals(known.fingerprint())
                        || (fingerprints.hasDefaultOptions() && !settings.replacesFiles()));
    }

    /** Partition directories supply columns, which a fingerprint does not cover. */
    private static boolean hasSamePartitionValues(InputFile input, FileIdentity known) {
        return PartitionPaths.parseValues(input.getAbsoluteLocation()).equals(PartitionPaths.parseValues(known.name()));
    }

    /** Reads {@code input} as release 0.1.0 did, since the dataset's schema need not fit a file that it holds already. */
    private void matchWithoutSchema(InputFile input) throws IOException {
        try {
            knownFiles
                    .findByRows(
                            VectorFiles.open(
                                            List.of(input),
                                            settings.readOptions().toBuilder()
                                                    .setAllowsIntegerColumns(true)
                                                    .setAllowsRounding(true)
                                                    .build())
                                    .getFiles()
                                    .getFirst(),
                            known -> !KnownFiles.hasContentFingerprint(known))
                    .filter(KnownFiles.RowMatch::isCopy)
                    .ifPresent(match -> originals.put(input, match.known()));
        } catch (InvalidVectorFileException _) {
            // The inspection with the schema reports a file that is invalid there too.
        }
    }

    private void matchRows(VectorFile file) throws IOException {
        // The chunk checksums of a file that was merged can be those after its correction, so the commit compares the
        // digests.
        Optional<KnownFiles.RowMatch> match = knownFiles.findByRows(
                file,
                known -> !known.acceptsCorrectedCopy()
                        || knownFiles.listByBytes(file.input()).contains(known));
        if (match.isEmpty()) {
            match = knownFiles.findInOwnColumnOrder(
                    file, known -> known.vectorDigest() == null && !KnownFiles.hasContentFingerprint(known));
        }
        match.ifPresent(found -> (found.isCopy() ? originals : relabelledFiles).put(file.input(), found.known()));
    }

    /** Inspects those of {@code inputs} that were not inspected before. */
    private List<VectorFile> inspectInputs(Collection<InputFile> inputs) throws IOException {
        List<InputFile> newInputs = inputs.stream()
                .filter(input -> !inspectedInputs.contains(input))
                .toList();
        List<VectorFile> files = VectorFiles.inspectFiles(newInputs, options, List.copyOf(originals.keySet()));
        inspectedInputs.addAll(newInputs);
        files.forEach(file -> inspectedFiles.put(file.input(), file));
        return files;
    }

    /** Refuses or replaces each held file whose path has other contents now, even if those are empty or held too. */
    private void checkPaths(List<InputFile> inputs, List<FileIdentity> identities) throws IOException {
        Set<Object> commandContents = originals.values().stream()
                .flatMap(FileSelection::streamContents)
                .collect(Collectors.toSet());
        Predicate<FileIdentity> isInCommand = file -> streamContents(file).anyMatch(commandContents::contains);
        HeldPaths paths = new HeldPaths(identities, isInCommand);
        for (InputFile input : inputs) {
            List<FileIdentity> versions = paths.listVersions(input);
            FileIdentity held = versions.stream()
                    .filter(file -> !file.removed())
                    .findFirst()
                    .orElse(null);
            FileIdentity original = originals.get(input);
            if (held == null) {
                if (original == null && !versions.isEmpty() && settings.skipsImported() && hasRows(input)) {
                    messages.add(input.getLocation()
                            + " was modified since its removal; the dataset now holds its new contents");
                }
            } else if (!settings.replacesFiles() || held.hasErasedName()) {
                // Held files may exchange their names. Log rotation is refused, since an edit with a backup looks the
                // same.
                if (original == null || versions.stream().noneMatch(isInCommand)) {
                    throw createConflict(input, held, describeRelation(input, held));
                }
            } else if (original == null
                    || versions.stream()
                            .filter(file -> !file.removed())
                            .flatMap(FileSelection::streamContents)
                            .noneMatch(streamContents(original).toList()::contains)) {
                if (original == null && !hasRows(input)) {
                    throw new IOException(
                            "%s: has no rows, so it cannot replace a file; run 'gngtree dataset remove-file %s --id %d'"
                                    .formatted(input.getLocation(), settings.dataset(), held.id()));
                }
                replacedFiles.put(input, held);
            }
        }
    }

    private boolean hasRows(InputFile input) {
        VectorFile file = inspectedFiles.get(earlierCopies.getOrDefault(input, input));
        return file != null && file.rowCount() > 0;
    }

    /** Returns values that {@code file} shares with its duplicates in the dataset. */
    private static Stream<Object> streamContents(FileIdentity file) {
        return Stream.<@Nullable Object>of(
                        file.fingerprint(), file.vectorDigest(), file.chunks().isEmpty() ? null : file.chunks())
                .flatMap(Stream::ofNullable);
    }

    private void selectFiles(List<InputFile> inputs) throws IOException {
        Set<Long> replacedIds = collectReplacedIds();
        List<InputFile> selectedInputs = new ArrayList<>();
        for (InputFile input : inputs) {
            FileIdentity original = originals.get(input);
            InputFile earlierCopy = earlierCopies.get(input);
            if (original == null) {
                checkEqualFiles(input, replacedIds);
            }
            if (replacedFiles.containsKey(input)) {
                selectedInputs.add(input);
            } else if (original != null && !replacedIds.contains(original.id())) {
                skippedFiles.add(MatchedFile.createSkipped(input.getLocation(), original));
            } else if (earlierCopy != null) {
                messages.add("skipped " + input.getLocation() + ", which is a copy of " + earlierCopy.getLocation());
            } else {
                selectedInputs.add(input);
            }
        }
        inspectInputs(selectedInputs);
        selectedInputs.stream()
                .map(inspectedFiles::get)
                .filter(Objects::nonNull)
                .forEach(selectedFiles::add);
        if (selectedFiles.stream().map(VectorFile::getSchema).distinct().count() > 1) {
            // Separate inspections have proposed different schemas, but an import has one.
            selectedFiles.clear();
            selectedFiles.addAll(VectorFiles.inspectFiles(selectedInputs, options, List.copyOf(originals.keySet())));
        }
    }

    /** Refuses an input that is no copy, although a file that stays in the dataset has its bytes or its vectors. */
    private void checkEqualFiles(InputFile input, Set<Long> replacedIds) throws IOException {
        Optional<FileIdentity> held = Stream.concat(
                        knownFiles.listByBytes(input).stream(), Stream.ofNullable(relabelledFiles.get(input)))
                .filter(file -> !file.removed() && !replacedIds.contains(file.id()))
                .findFirst();
        if (held.isPresent()) {
            throw createConflict(input, held.get(), describeRelation(input, held.get()));
        }
    }

    private String describeRelation(InputFile input, FileIdentity held) {
        if (held.equals(relabelledFiles.get(input))) {
            return FileIdentity.OTHER_COLUMNS;
        }
        if (knownFiles.listByBytes(input).contains(held)) {
            return FileIdentity.OTHER_READING;
        }
        return "has the same path"
                + (held.hasErasedName() || held.name().equals(input.getAbsoluteLocation())
                        ? ""
                        : " once symbolic links are resolved");
    }

    private IOException createConflict(InputFile input, FileIdentity held, String relation) {
        return new IOException(held.describeConflict(input.getLocation(), settings.dataset(), relation));
    }
}

package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.ImportSession.UnacknowledgedImport;
import org.gngtree.api.ImportedFile;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.InputLocations;

/**
 * Compares a command with committed imports that have another idempotency key and were never acknowledged. An earlier
 * release derives another key from the same command if it finds other column names or files, or resolves a path
 * differently. See journal/K118-repeated-import-format.md and journal/K158-repeated-import-path.md.
 */
final class InterruptedImports {
    private final List<UnacknowledgedImport> imports;
    private final List<InputFile> inputs;
    private final FileFingerprints fingerprints;

    private record NamedContents(String name, String fingerprint) {}

    InterruptedImports(List<UnacknowledgedImport> imports, List<InputFile> inputs, FileFingerprints fingerprints) {
        this.imports = imports;
        this.inputs = inputs;
        this.fingerprints = fingerprints;
    }

    /** Keeps the imports that are among {@code current}. One that was committed after this command began is not repeated by it. */
    InterruptedImports retainImports(List<UnacknowledgedImport> current) {
        Set<Long> ids = current.stream().map(UnacknowledgedImport::id).collect(Collectors.toSet());
        return new InterruptedImports(
                imports.stream().filter(earlier -> ids.contains(earlier.id())).toList(), inputs, fingerprints);
    }

    /**
     * Returns an import of a release before 0.4.0 with the command's contents and no others, and one of its paths. One with
     * a reader version and another key belongs to another command, which may still be running.
     */
    Optional<UnacknowledgedImport> findRepeatedImport() {
        return imports.stream()
                .filter(earlier -> earlier.readerVersion() == null
                        && hasSameContents(earlier)
                        && findInput(earlier.files(), UnaryOperator.identity()).isPresent())
                .findFirst();
    }

    private boolean hasSameContents(UnacknowledgedImport earlier) {
        // Earlier releases stored a file once more for each link to it.
        return earlier.files().size() >= inputs.size()
                && earlier.files().stream()
                        .map(ImportedFile::fingerprint)
                        .collect(Collectors.toSet())
                        .equals(inputs.stream()
                                .map(fingerprints::getFingerprint)
                                .collect(Collectors.toSet()));
    }

    /** Returns the refusal of a command that shares a file with an import, and so may or may not be its repetition. */
    Optional<IOException> findRefusal() {
        return imports.stream()
                .flatMap(earlier -> findSharedInput(earlier).stream()
                        .map(input -> new IOException(
                                ("%s: a running command or an interrupted command has already committed it as import %d,"
                                                + " which has other files, paths or options than this command: those with the ids %d to %d in 'gngtree dataset files'."
                                                + " If that command is still running, repeat this one later."
                                                + " Otherwise pass --skip-imported to append only new files. To append this file again,"
                                                + " first finish that import by repeating its command, or acknowledge it through the HTTP API")
                                        .formatted(
                                                input.getLocation(),
                                                earlier.id(),
                                                earlier.files().getFirst().id(),
                                                earlier.files().getLast().id()))))
                .findFirst();
    }

    /**
     * Returns an input that can be a present file of {@code earlier}. A recorded path that does not exist here may have been
     * renamed, or be on another mount point or kind of storage. One that exists is another file, which a concurrent command may be importing.
     */
    private Optional<InputFile> findSharedInput(UnacknowledgedImport earlier) {
        List<ImportedFile> presentFiles =
                earlier.files().stream().filter(file -> !file.removed()).toList();
        List<ImportedFile> movedFiles = presentFiles.stream()
                .filter(file -> FileNames.isMissing(file.name())
                        || InputLocations.isS3Location(inputs.getFirst().getLocation())
                                != InputLocations.isS3Location(file.name()))
                .toList();
        boolean ignoresNames = hasSameContents(earlier);
        return findInput(presentFiles, UnaryOperator.identity())
                .or(() -> findInput(movedFiles, name -> ignoresNames ? "" : name.substring(name.lastIndexOf('/') + 1)));
    }

    /** Returns an input with the fingerprint of one of {@code files}, and the same result of {@code selectPart} for its path. */
    private Optional<InputFile> findInput(List<ImportedFile> files, UnaryOperator<String> selectPart) {
        Set<NamedContents> contents = new HashSet<>();
        for (ImportedFile file : files) {
            String fingerprint = file.fingerprint();
            if (fingerprint != null) {
                Stream.of(file.name(), FileNames.resolveLinks(file.name()))
                        .forEach(name -> contents.add(
                                new NamedContents(selectPart.apply(name), FileIdentity.getContentPrefix(fingerprint))));
            }
        }
        // Earlier releases recorded link/../a.csv as a.csv.
        return inputs.stream()
                .filter(input -> Stream.of(
                                input.getAbsoluteLocation(),
                                input.getRealLocation(),
                                FileNames.normalizePath(input.getLocation()))
                        .map(name -> new NamedContents(selectPart.apply(name), fingerprints.getContentPrefix(input)))
                        .anyMatch(contents::contains))
                .findFirst();
    }
}

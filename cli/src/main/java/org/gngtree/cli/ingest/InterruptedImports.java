package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ImportSession.UnacknowledgedImport;
import org.gngtree.api.ImportedFile;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.storage.InputFile;

/**
 * Compares a command with committed imports that have another idempotency key and were never acknowledged. An earlier
 * release derives another key from the same command if it finds other column names or files, or resolves a path
 * differently. See journal/K118-repeated-import-format.md and journal/K158-repeated-import-path.md.
 */
final class InterruptedImports {
    private final List<UnacknowledgedImport> imports;
    private final List<InputFile> inputs;
    private final FileFingerprints fingerprints;

    private record NamedContents(String baseName, String fingerprint) {}

    InterruptedImports(List<UnacknowledgedImport> imports, List<VectorFile> files, FileFingerprints fingerprints) {
        this.imports = imports;
        this.inputs = files.stream().map(VectorFile::input).toList();
        this.fingerprints = fingerprints;
    }

    /** Returns an import with the command's contents and no others, under any paths. */
    Optional<UnacknowledgedImport> findRepeatedImport() {
        Set<String> expectedFingerprints =
                inputs.stream().map(fingerprints::getFingerprint).collect(Collectors.toSet());
        // Earlier releases stored a file once more for each link to it.
        return imports.stream()
                .filter(earlier -> earlier.files().size() >= inputs.size()
                        && earlier.files().stream()
                                .map(ImportedFile::fingerprint)
                                .collect(Collectors.toSet())
                                .equals(expectedFingerprints))
                .findFirst();
    }

    /** Returns the refusal of a command that shares a file with an import, and so may or may not be its repetition. */
    Optional<IOException> findRefusal() {
        return imports.stream()
                .flatMap(earlier -> findSharedInput(earlier).stream()
                        .map(input ->
                                new IOException(("%s: an interrupted command has already committed it as import %d,"
                                                + " which has other files than this command: those with the ids %d to %d in 'gngtree dataset files'."
                                                + " Pass --skip-imported to append only new files. To append this file again,"
                                                + " first finish that import by importing exactly its files")
                                        .formatted(
                                                input.getLocation(),
                                                earlier.id(),
                                                earlier.files().getFirst().id(),
                                                earlier.files().getLast().id()))))
                .findFirst();
    }

    /** Returns an input whose base name and fingerprint are those of a present file of {@code earlier}. */
    private Optional<InputFile> findSharedInput(UnacknowledgedImport earlier) {
        Set<NamedContents> presentFiles = new HashSet<>();
        for (ImportedFile file : earlier.files()) {
            String fingerprint = file.fingerprint();
            if (!file.removed() && fingerprint != null) {
                streamNames(fingerprint, file.name(), FileNames.resolveLinks(file.name()))
                        .forEach(presentFiles::add);
            }
        }
        return inputs.stream()
                .filter(input -> streamNames(
                                fingerprints.getFingerprint(input),
                                input.getAbsoluteLocation(),
                                input.getRealLocation())
                        .anyMatch(presentFiles::contains))
                .findFirst();
    }

    /** Omits the directories, which depend on links, mount points and the release that recorded them. */
    private static Stream<NamedContents> streamNames(String fingerprint, String... locations) {
        return Stream.of(locations)
                .map(location -> new NamedContents(location.substring(location.lastIndexOf('/') + 1), fingerprint));
    }
}

package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gngtree.api.FileIdentity;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.storage.InputFile;

/**
 * Refuses a file that {@code --skip-imported} can neither skip nor append, because the dataset holds another version of
 * it. Only the user knows whether that version is obsolete. See journal/file-identity.md.
 */
final class ChangedFileCheck {
    private static final String SAME_BYTES = "has the same bytes and was read with other options or in another format";

    private final String dataset;
    private final FileFingerprints fingerprints;
    private final Predicate<FileIdentity> isInCommand;
    private final Map<String, List<FileIdentity>> filesByName = new HashMap<>();
    private final Map<String, FileIdentity> filesByContent = new HashMap<>();
    private final NavigableMap<Long, List<FileIdentity>> filesByFirstChunkRowCount = new TreeMap<>();

    /** {@code isInCommand} tells whether a file of the command, under any name, has the contents of a known file. */
    ChangedFileCheck(
            String dataset,
            List<FileIdentity> files,
            FileFingerprints fingerprints,
            Predicate<FileIdentity> isInCommand) {
        this.dataset = dataset;
        this.fingerprints = fingerprints;
        this.isInCommand = isInCommand;
        for (FileIdentity file : files) {
            // The name may be that of a link. If the command has the file's contents, the link's target is another
            // file.
            String target =
                    file.removed() || isInCommand.test(file) ? file.name() : FileNames.resolveLinks(file.name());
            Stream.of(file.name(), target)
                    .distinct()
                    .forEach(name -> filesByName
                            .computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(file));
            if (!file.removed()) {
                addFile(file);
            }
        }
    }

    private void addFile(FileIdentity file) {
        String fingerprint = file.fingerprint();
        if (fingerprint != null) {
            filesByContent.put(FileIdentity.getContentPrefix(fingerprint), file);
        }
        filesByFirstChunkRowCount
                .computeIfAbsent((long) file.chunks().getFirst().rowCount(), _ -> new ArrayList<>())
                .add(file);
    }

    /** {@code file} must differ from every file of the dataset. */
    void checkIdentity(VectorFile file) throws IOException {
        FileIdentity sameContent = filesByContent.get(fingerprints.getContentPrefix(file.input()));
        if (sameContent != null) {
            throw createError(file.input(), sameContent, SAME_BYTES);
        }
        // A renamed copy of the held file is no exemption: log rotation and an edit with a backup look the same.
        checkNoneIsPresent(file.input(), listVersions(file.input()));
    }

    /** Refuses a file whose header was corrected, or was not recognized by the release that imported it. */
    void checkColumnOrder(VectorFile file, KnownFiles knownFiles) throws IOException {
        Optional<FileIdentity> known = knownFiles.findInOwnColumnOrder(file, candidate -> !candidate.removed());
        if (known.isPresent()) {
            throw createError(file.input(), known.get(), "has the same rows in another column order");
        }
    }

    /** Refuses a file that has replaced one of the dataset, even if it is empty or its new contents are held too. */
    void checkPath(InputFile input) throws IOException {
        List<FileIdentity> versions = listVersions(input);
        if (versions.stream().noneMatch(isInCommand)) {
            checkNoneIsPresent(input, versions);
        }
    }

    private List<FileIdentity> listVersions(InputFile input) {
        return Stream.of(input.getAbsoluteLocation(), input.getRealLocation())
                .flatMap(name -> filesByName.getOrDefault(name, List.of()).reversed().stream())
                .toList();
    }

    private void checkNoneIsPresent(InputFile input, List<FileIdentity> versions) throws IOException {
        Optional<FileIdentity> present =
                versions.stream().filter(file -> !file.removed()).findFirst();
        if (present.isPresent()) {
            if (String.valueOf(present.get().fingerprint()).startsWith(fingerprints.getContentPrefix(input))) {
                throw createError(input, present.get(), SAME_BYTES);
            }
            boolean hasSameName = present.get().name().equals(input.getAbsoluteLocation());
            throw createError(
                    input,
                    present.get(),
                    "has the same path" + (hasSameName ? "" : " once symbolic links are resolved"));
        }
    }

    /** Returns the number of rows that {@link #checkFirstRows} needs, and at least 1. */
    int countComparedRows(VectorFile file) {
        return Math.toIntExact(Objects.requireNonNullElse(filesByFirstChunkRowCount.floorKey(file.rowCount()), 1L));
    }

    /** Row checksums are sums, so one read of at most a chunk serves all lengths. */
    void checkFirstRows(VectorFile file, RowRange rows) throws IOException {
        NavigableMap<Long, List<FileIdentity>> candidates = filesByFirstChunkRowCount.headMap(file.rowCount(), true);
        List<String> labels = rows.labels();
        long checksum = 0;
        int firstRow = 0;
        for (Map.Entry<Long, List<FileIdentity>> entry : candidates.entrySet()) {
            int endRow = entry.getKey().intValue();
            checksum += rows.sumRows(firstRow, endRow);
            List<String> firstLabels = labels.isEmpty() ? labels : labels.subList(0, endRow);
            for (FileIdentity known : entry.getValue()) {
                if (KnownFiles.matchesChunk(known.chunks().getFirst(), checksum, firstLabels)) {
                    throw createError(file.input(), known, "has the same first " + endRow + " rows");
                }
            }
            firstRow = endRow;
        }
    }

    private IOException createError(InputFile input, FileIdentity known, String relation) {
        return createError(input, dataset, known.id(), known.name(), relation);
    }

    static IOException createError(InputFile input, String dataset, long fileId, String fileName, String relation) {
        return new IOException(("%s: differs from the imported file %s, which %s. Import it without --skip-imported;"
                        + " if it replaces that file, first run 'gngtree dataset remove-file %s --id %d'")
                .formatted(input.getLocation(), fileName, relation, dataset, fileId));
    }
}

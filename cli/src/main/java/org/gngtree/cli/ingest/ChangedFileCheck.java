package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.gngtree.api.FileIdentity;
import org.gngtree.formats.VectorFile;

/**
 * Refuses a file that {@code --skip-imported} can neither skip nor append, because the dataset holds another version of
 * it. Only the user knows whether that version is obsolete. See journal/file-identity.md.
 */
final class ChangedFileCheck {
    private final String dataset;
    private final FileFingerprints fingerprints;
    private final Map<String, FileIdentity> filesByName = new HashMap<>();
    private final Map<String, FileIdentity> filesByContent = new HashMap<>();
    private final NavigableMap<Long, List<FileIdentity>> filesByFirstChunkRowCount = new TreeMap<>();

    ChangedFileCheck(String dataset, List<FileIdentity> files, FileFingerprints fingerprints) {
        this.dataset = dataset;
        this.fingerprints = fingerprints;
        files.stream().filter(file -> !file.removed()).forEach(this::addFile);
    }

    private void addFile(FileIdentity file) {
        filesByName.put(file.name(), file);
        filesByName.putIfAbsent(FileNames.resolveLinks(file.name()), file);
        String fingerprint = file.fingerprint();
        if (fingerprint != null) {
            filesByContent.put(FileFingerprints.getContentPrefix(fingerprint), file);
        }
        filesByFirstChunkRowCount
                .computeIfAbsent((long) file.chunks().getFirst().rowCount(), _ -> new ArrayList<>())
                .add(file);
    }

    /** {@code file} must differ from every file of the dataset. */
    void checkIdentity(VectorFile file) throws IOException {
        FileIdentity sameContent = filesByContent.get(fingerprints.getContentPrefix(file.input()));
        if (sameContent != null) {
            throw createError(file, sameContent, "has the same bytes and was read with other options");
        }
        String location = file.input().getAbsoluteLocation();
        FileIdentity sameName = filesByName.get(location);
        if (sameName != null) {
            throw createError(file, sameName, "has the same path");
        }
        FileIdentity sameTarget = filesByName.get(FileNames.resolveLinks(location));
        if (sameTarget != null) {
            throw createError(file, sameTarget, "has the same path once symbolic links are resolved");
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
                    throw createError(file, known, "has the same first " + endRow + " rows");
                }
            }
            firstRow = endRow;
        }
    }

    private IOException createError(VectorFile file, FileIdentity known, String relation) {
        return new IOException(("%s: differs from the imported file %s, which %s. Import it without --skip-imported;"
                        + " if it replaces that file, first run 'gngtree dataset remove-file %s --id %d'")
                .formatted(file.input().getLocation(), known.name(), relation, dataset, known.id()));
    }
}

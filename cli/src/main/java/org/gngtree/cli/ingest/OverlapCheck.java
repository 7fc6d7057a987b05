package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.ImportSession;
import org.gngtree.formats.VectorFile;

/**
 * Refuses the new files of a {@code --skip-imported} command that resemble a held file or each other. These heuristics
 * gain no further cases, because only a key column can identify an edited copy. See journal/K5-renamed-partial-copy.md.
 */
final class OverlapCheck implements AutoCloseable {
    private final ClusterApi client;
    private final FileImport.Settings settings;
    private final FileFingerprints fingerprints;
    private final List<VectorFile> files;
    private final NewRows newRows = new NewRows();
    private long lastFileId;

    OverlapCheck(
            ClusterApi client, FileImport.Settings settings, FileFingerprints fingerprints, List<VectorFile> newFiles) {
        this.client = client;
        this.settings = settings;
        this.fingerprints = fingerprints;
        files = settings.skipsImported() ? newFiles : List.of();
    }

    /** Compares the new files with each other, and with the dataset's {@code identities} except {@code replacedIds}. */
    void checkNewFiles(List<FileIdentity> identities, Set<Long> replacedIds) throws IOException {
        if (files.isEmpty()) {
            return;
        }
        lastFileId = identities.isEmpty() ? 0 : identities.getLast().id();
        List<FileIdentity> heldFiles = identities.stream()
                .filter(file -> !file.removed() && !replacedIds.contains(file.id()))
                .toList();
        Set<Long> heldRowCounts =
                heldFiles.stream().map(FileIdentity::countRows).collect(Collectors.toSet());
        // With --on-workers, the command itself reads one chunk of a file, unless the file can be a sorted copy.
        ToLongFunction<VectorFile> rowCounter =
                file -> settings.readsOnWorkers() && !heldRowCounts.contains(file.rowCount())
                        ? Math.min(file.rowCount(), ImportSession.MAX_CHUNK_BYTES / Float.BYTES / file.dimension())
                        : file.rowCount();
        PartialCopyCheck copyCheck = new PartialCopyCheck();
        compareChecksums(heldFiles, copyCheck);
        newRows.addFiles(files, rowCounter, false);
        compareStoredRows(heldFiles);
        copyCheck.checkFiles();
        if (files.size() > 1 && files.getFirst().getSchema().labelColumn() == null) {
            new CommandRows(newRows).checkFiles();
        } else if (files.size() > 1) {
            try (NewRows labelledRows = new NewRows()) {
                labelledRows.addFiles(files, rowCounter, true);
                new CommandRows(labelledRows).checkFiles();
            }
        }
    }

    /** Compares the new files with those that other imports have added since. The commit decides about equal ones. */
    void checkAddedFiles(Supplier<List<FileIdentity>> readIdentities) throws IOException {
        if (files.isEmpty()) {
            return;
        }
        List<FileIdentity> addedFiles = new ArrayList<>(readIdentities.get());
        addedFiles.removeIf(file -> file.removed() || file.id() <= lastFileId);
        KnownFiles knownFiles = new KnownFiles(addedFiles, fingerprints);
        for (VectorFile file : files) {
            if (!addedFiles.removeAll(knownFiles.listByBytes(file.input()))) {
                knownFiles.findByRows(file, _ -> true).ifPresent(match -> addedFiles.remove(match.known()));
            }
        }
        compareStoredRows(addedFiles);
    }

    private void compareChecksums(List<FileIdentity> heldFiles, PartialCopyCheck copyCheck) throws IOException {
        KnownFiles knownFiles = new KnownFiles(heldFiles, fingerprints);
        NavigableMap<Long, List<FileIdentity>> filesByFirstChunkRowCount = heldFiles.stream()
                .collect(Collectors.groupingBy(
                        file -> (long) file.chunks().getFirst().rowCount(), TreeMap::new, Collectors.toList()));
        for (VectorFile file : files) {
            // The header was corrected, or the release that imported the file did not recognize it.
            Optional<KnownFiles.RowMatch> reordered =
                    knownFiles.findInOwnColumnOrder(file, _ -> true).filter(KnownFiles.RowMatch::isCopy);
            if (reordered.isPresent()) {
                throw createError(file, reordered.get().known(), "has the same rows in another column order");
            }
            NavigableMap<Long, List<FileIdentity>> candidates =
                    filesByFirstChunkRowCount.headMap(file.rowCount(), true);
            RowRange firstRows =
                    StoredRows.readRows(file, 0, candidates.isEmpty() ? 1 : Math.toIntExact(candidates.lastKey()));
            checkFirstRows(file, firstRows, candidates);
            copyCheck.addFile(file, firstRows);
        }
    }

    /** Row checksums are sums, so one read of at most a chunk serves the first chunks of all {@code candidates}. */
    private void checkFirstRows(VectorFile file, RowRange rows, NavigableMap<Long, List<FileIdentity>> candidates)
            throws IOException {
        long checksum = 0;
        int firstRow = 0;
        for (Map.Entry<Long, List<FileIdentity>> entry : candidates.entrySet()) {
            int endRow = entry.getKey().intValue();
            checksum += rows.sumRows(firstRow, endRow);

            for (FileIdentity known : entry.getValue()) {
                if (matchesChunk(known.chunks().getFirst(), checksum, rows, endRow)) {
                    throw createError(file, known, "has the same first " + endRow + " rows");
                }
            }
            firstRow = endRow;
        }
    }

    private static boolean matchesChunk(
            FileIdentity.ChunkChecksums chunk, long rowChecksum, RowRange rows, int rowCount) {
        if (!chunk.rowChecksum().equals(Long.toHexString(rowChecksum))) {
            return false;
        }
        String columnChecksum = rows.computeColumnChecksum(rowCount);
        return chunk.labelChecksum() == null
                || columnChecksum == null
                || chunk.labelChecksum().equals(columnChecksum);
    }

    private void compareStoredRows(List<FileIdentity> heldFiles) throws IOException {
        if (heldFiles.isEmpty()) {
            return;
        }
        Set<Long> ids = heldFiles.stream().map(FileIdentity::id).collect(Collectors.toSet());
        StoredRows.checkFiles(
                client,
                client.getDataset(settings.dataset()),
                client.listFiles(settings.dataset()).stream()
                        .filter(file -> ids.contains(file.id()))
                        .toList(),
                newRows);
    }

    private IOException createError(VectorFile file, FileIdentity known, String relation) {
        return FileConflictException.createOverlap(
                file.input(), settings.dataset(), known.id(), known.name(), relation);
    }

    @Override
    public void close() {
        newRows.close();
    }
}

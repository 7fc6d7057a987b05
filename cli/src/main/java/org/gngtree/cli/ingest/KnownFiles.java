package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.gngtree.api.FileIdentity;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.LabelChecksum;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.storage.InputFile;

/** Recognizes the files that a dataset holds or has removed. See journal/file-identity.md. */
final class KnownFiles {
    private final FileFingerprints fingerprints;
    private final Map<String, FileIdentity> presentByFingerprint = new HashMap<>();
    private final Map<String, FileIdentity> removedByContent = new HashMap<>();
    private final Map<Long, List<FileIdentity>> filesByRowCount;

    KnownFiles(List<FileIdentity> files, FileFingerprints fingerprints) {
        this.fingerprints = fingerprints;
        for (FileIdentity file : files) {
            String fingerprint = file.fingerprint();
            if (fingerprint != null && file.removed()) {
                removedByContent.put(FileFingerprints.getContentPrefix(fingerprint), file);
            } else if (fingerprint != null) {
                presentByFingerprint.put(fingerprint, file);
            }
        }
        filesByRowCount = files.stream()
                .sorted(Comparator.comparing(FileIdentity::removed))
                .collect(Collectors.groupingBy(file -> file.chunks().stream()
                        .mapToLong(FileIdentity.ChunkChecksums::rowCount)
                        .sum()));
    }

    /** Returns a present file with the same bytes and read options, or else a removed one with the same bytes. */
    Optional<FileIdentity> findByFingerprint(InputFile input) {
        return Optional.ofNullable(presentByFingerprint.get(fingerprints.getFingerprint(input)))
                .or(() -> Optional.ofNullable(removedByContent.get(fingerprints.getContentPrefix(input))));
    }

    /** Returns a file with the same rows, whatever its bytes. Labels are compared if both files have them. */
    Optional<FileIdentity> findByRows(VectorFile file) throws IOException {
        List<FileIdentity> candidates = filesByRowCount.getOrDefault(file.rowCount(), List.of());
        Optional<FileIdentity> match = compareRows(file, candidates);
        if (match.isPresent()
                || candidates.isEmpty()
                || file.options().columnOrder().isEmpty()) {
            return match;
        }
        // A file that was imported before the dataset had column names is stored in its own column order.
        return compareRows(VectorFile.inspectFile(file.input(), file.options().withColumnOrder(List.of())), candidates);
    }

    /** Reads {@code file} once for each way in which the {@code candidates} are cut into chunks. */
    private static Optional<FileIdentity> compareRows(VectorFile file, List<FileIdentity> candidates)
            throws IOException {
        Map<List<Integer>, List<FileIdentity>> candidatesByLayout = candidates.stream()
                .collect(Collectors.groupingBy(
                        known -> known.chunks().stream()
                                .map(FileIdentity.ChunkChecksums::rowCount)
                                .toList(),
                        LinkedHashMap::new,
                        Collectors.toCollection(ArrayList::new)));
        for (List<FileIdentity> matches : candidatesByLayout.values()) {
            removeMismatches(file, matches);
            if (!matches.isEmpty()) {
                return Optional.of(matches.getFirst());
            }
        }
        return Optional.empty();
    }

    private static void removeMismatches(VectorFile file, List<FileIdentity> matches) throws IOException {
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            long firstRow = 0;
            for (int index = 0; firstRow < file.rowCount() && !matches.isEmpty(); index++) {
                int chunkIndex = index;
                int rowCount = matches.getFirst().chunks().get(index).rowCount();
                float[] values = new float[rowCount * file.dimension()];
                List<String> labels = cursor.readRows(firstRow, rowCount, values, 0);
                long rowChecksum = RowChecksum.sumRows(RowBlock.wrap(file.dimension(), 0, values));
                matches.removeIf(known -> !matchesChunk(known.chunks().get(chunkIndex), rowChecksum, labels));
                firstRow += rowCount;
            }
        }
    }

    static boolean matchesChunk(FileIdentity.ChunkChecksums chunk, long rowChecksum, List<String> labels) {
        return chunk.rowChecksum().equals(Long.toHexString(rowChecksum))
                && (chunk.labelChecksum() == null
                        || labels.isEmpty()
                        || chunk.labelChecksum().equals(Long.toHexString(LabelChecksum.hashLabels(labels))));
    }
}

package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.gngtree.api.FileIdentity;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.LabelChecksum;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFormat;
import org.gngtree.formats.storage.InputFile;

/** Recognizes the files that a dataset holds or has removed. See journal/file-identity.md. */
final class KnownFiles {
    private final FileFingerprints fingerprints;
    private final Map<String, List<FileIdentity>> presentByFingerprint = new HashMap<>();
    private final Map<String, FileIdentity> removedByContent = new HashMap<>();
    private final Map<Long, List<FileIdentity>> filesByRowCount;

    KnownFiles(List<FileIdentity> files, FileFingerprints fingerprints) {
        this.fingerprints = fingerprints;
        for (FileIdentity file : files) {
            String fingerprint = file.fingerprint();
            if (fingerprint != null && file.removed()) {
                removedByContent.put(FileIdentity.getContentPrefix(fingerprint), file);
            } else if (fingerprint != null) {
                presentByFingerprint
                        .computeIfAbsent(fingerprint, _ -> new ArrayList<>())
                        .add(file);
            }
        }
        filesByRowCount = files.stream()
                .sorted(Comparator.comparing(FileIdentity::removed))
                .collect(Collectors.groupingBy(file -> file.chunks().stream()
                        .mapToLong(FileIdentity.ChunkChecksums::rowCount)
                        .sum()));
    }

    /** Returns a present file with the same bytes, format and read options, or else a removed one with the same bytes. */
    Optional<FileIdentity> findByFingerprint(InputFile input) {
        // The same bytes are other rows in .u8bin and .i8bin. The target of a link may have no extension.
        return findByFingerprint(
                input,
                file -> VectorFormat.findFormat(file.name()).isEmpty()
                        || VectorFormat.findFormat(file.name()).equals(VectorFormat.findFormat(input.getLocation())));
    }

    /** Accepts any format, because a link, whose name is not recorded, can select another one than its target. */
    Optional<FileIdentity> findInAnyFormat(InputFile input) {
        return findByFingerprint(input, _ -> true);
    }

    private Optional<FileIdentity> findByFingerprint(InputFile input, Predicate<FileIdentity> hasFormat) {
        return presentByFingerprint.getOrDefault(fingerprints.getFingerprint(input), List.of()).stream()
                .filter(hasFormat)
                .findFirst()
                .or(() -> Optional.ofNullable(removedByContent.get(fingerprints.getContentPrefix(input))));
    }

    /** Returns a file with the same rows, whatever its bytes. A present one must also have the labels of {@code file}, if any. */
    Optional<FileIdentity> findByRows(VectorFile file) throws IOException {
        Optional<FileIdentity> match = compareRows(file, listCandidates(file));
        // Release 0.1.0 and the clients store a file in its own column order, and give it no content fingerprint.
        return match.isPresent()
                ? match
                : findInOwnColumnOrder(
                        file,
                        known -> !String.valueOf(known.fingerprint())
                                .startsWith(FileIdentity.CONTENT_FINGERPRINT_PREFIX));
    }

    /** Returns a file that satisfies {@code condition} and has the rows of {@code file} as its columns are written. */
    Optional<FileIdentity> findInOwnColumnOrder(VectorFile file, Predicate<FileIdentity> condition) throws IOException {
        if (file.options().columnOrder().isEmpty()) {
            return Optional.empty();
        }
        return compareRows(
                new VectorFile(
                        file.input(), file.options().withFileOrder(), file.dimension(), file.rowCount(), List.of()),
                listCandidates(file).stream().filter(condition).toList());
    }

    private List<FileIdentity> listCandidates(VectorFile file) {
        return filesByRowCount.getOrDefault(file.rowCount(), List.of()).stream()
                .filter(known -> known.removed()
                        || file.options().labelColumn() == null
                        || known.chunks().getFirst().labelChecksum() != null)
                .toList();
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

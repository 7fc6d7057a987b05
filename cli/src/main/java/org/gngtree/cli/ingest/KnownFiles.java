package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.FileIdentity;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.storage.InputFile;

/**
 * Recognizes the files that a dataset holds or has removed, so that the command need not send them. It compares rows by
 * their chunk checksums, which the files of all releases and clients have. See journal/identity-at-commit.md.
 */
final class KnownFiles {
    private final FileFingerprints fingerprints;
    private final Map<String, List<FileIdentity>> filesByContent;
    private final Map<Long, List<FileIdentity>> filesByRowCount;

    /** A known file with the vectors of an input. {@code isCopy} is false if it is held with other labels or attributes. */
    record RowMatch(FileIdentity known, boolean isCopy) {}

    KnownFiles(List<FileIdentity> files, FileFingerprints fingerprints) {
        this.fingerprints = fingerprints;
        List<FileIdentity> presentFirst = files.stream()
                .sorted(Comparator.comparing(FileIdentity::resolveState))
                .toList();
        filesByContent = presentFirst.stream()
                .collect(Collectors.groupingBy(
                        file -> FileIdentity.getContentPrefix(String.valueOf(file.fingerprint()))));
        filesByRowCount = presentFirst.stream().collect(Collectors.groupingBy(FileIdentity::countRows));
    }

    /** Returns false for a file of release 0.1.0 or of a client, which was stored in its own column order. */
    static boolean hasContentFingerprint(FileIdentity file) {
        return String.valueOf(file.fingerprint()).startsWith(FileIdentity.CONTENT_FINGERPRINT_PREFIX);
    }

    /** Returns the files with the bytes of {@code input}, the present ones first. */
    List<FileIdentity> listByBytes(InputFile input) {
        return filesByContent.isEmpty()
                ? List.of()
                : filesByContent.getOrDefault(fingerprints.getContentPrefix(input), List.of());
    }

    /** Returns a file with the vectors of {@code file}: preferably a present copy, then any present one. */
    Optional<RowMatch> findByRows(VectorFile file, Predicate<FileIdentity> condition) throws IOException {
        Map<List<Integer>, List<FileIdentity>> candidatesByLayout = streamCandidates(file.rowCount())
                .filter(condition)
                .collect(Collectors.groupingBy(
                        FileIdentity::listChunkRowCounts, LinkedHashMap::new, Collectors.toList()));
        List<RowMatch> matches = new ArrayList<>();
        for (List<FileIdentity> candidates : candidatesByLayout.values()) {
            matches.addAll(compareRows(file, candidates));
        }
        return matches.stream()
                .min(Comparator.comparing((RowMatch match) -> match.known().removed())
                        .thenComparing(match -> !match.isCopy())
                        .thenComparing(match -> match.known().resolveState()));
    }

    /** Like {@link #findByRows}, but reads the columns of {@code file} as a first import would. */
    Optional<RowMatch> findInOwnColumnOrder(VectorFile file, Predicate<FileIdentity> condition) throws IOException {
        if (file.options().listStoredNames().isEmpty()
                || streamCandidates(file.rowCount()).noneMatch(condition)) {
            return Optional.empty();
        }
        return findByRows(file.bindInFileOrder(), condition);
    }

    private Stream<FileIdentity> streamCandidates(long rowCount) {
        return rowCount == 0 ? Stream.empty() : filesByRowCount.getOrDefault(rowCount, List.of()).stream();
    }

    /** {@code candidates} have the same chunk boundaries. Reading ends at the first chunk that none of them has. */
    private static List<RowMatch> compareRows(VectorFile file, List<FileIdentity> candidates) throws IOException {
        List<RowMatch> matches = new ArrayList<>();
        candidates.forEach(known -> matches.add(new RowMatch(known, true)));
        List<Integer> rowCounts = candidates.getFirst().listChunkRowCounts();
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            long firstRow = 0;
            for (int index = 0; index < rowCounts.size() && !matches.isEmpty(); index++) {
                int chunkIndex = index;
                FileIdentity.ChunkChecksums chunk =
                        readChecksums(cursor, firstRow, rowCounts.get(index), file.dimension());
                matches.removeIf(match ->
                        !match.known().chunks().get(chunkIndex).rowChecksum().equals(chunk.rowChecksum()));
                matches.replaceAll(match -> chunk.labelChecksum() == null
                                || match.known().removed()
                                || chunk.equals(match.known().chunks().get(chunkIndex))
                        ? match
                        : new RowMatch(match.known(), false));
                firstRow += chunk.rowCount();
            }
        }
        return matches;
    }

    /** Returns the checksums that the cluster would record for a chunk of these rows. */
    private static FileIdentity.ChunkChecksums readChecksums(
            VectorFile.RowCursor cursor, long firstRow, int rowCount, int dimension) throws IOException {
        RowRange rows = RowRange.readRows(cursor, firstRow, rowCount, dimension);
        return new FileIdentity.ChunkChecksums(
                rowCount,
                Long.toHexString(RowChecksum.sumRows(RowBlock.wrap(dimension, 0, rows.values()))),
                rows.computeColumnChecksum());
    }
}

package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.api.ImportedFile;
import org.gngtree.formats.VectorFile;

/** The files with which a new file is compared, indexed by evenly spaced rows. See journal/K5-renamed-partial-copy.md. */
abstract class AnchoredRows {
    /** A copy with the length of the shortest new file contains this many anchors, within {@link #MAX_INTERVAL_COUNT}. */
    private static final int ANCHORS_PER_COPY = 8;

    /** Bounds the anchors of all files, apart from {@link #MIN_FILE_INTERVAL_COUNT}. */
    private static final int MAX_INTERVAL_COUNT = 4096;

    private static final int MIN_FILE_INTERVAL_COUNT = 2;

    private final long anchorSpacing;
    private final Map<Long, List<Anchor>> anchorsByHash = new HashMap<>();

    /** A row of a known file, by which a new file is aligned with it. */
    record Anchor(ImportedFile file, long row) {}

    /** {@code knownRowCount} is the total of all files that will be added. */
    AnchoredRows(long knownRowCount, NewRows newRows) {
        long minNewRowCount = newRows.getFiles().stream()
                .mapToLong(NewRows.HashedFile::countHashes)
                .min()
                .orElseThrow();
        anchorSpacing = Math.max(
                minNewRowCount / ANCHORS_PER_COPY, Math.ceilDiv(Math.max(1, knownRowCount), MAX_INTERVAL_COUNT));
    }

    abstract long hashRow(ImportedFile file, long row);

    abstract IOException createError(VectorFile file, ImportedFile known, String relation);

    Stream<Map.Entry<Long, Anchor>> fetchHashes(Stream<Anchor> anchors) {
        return anchors.map(this::hashAnchor);
    }

    /** Prepares {@link #hashRow} for {@code rows}, if it needs requests. */
    void prefetchRows(Stream<Anchor> rows) {}

    final Map.Entry<Long, Anchor> hashAnchor(Anchor anchor) {
        return Map.entry(hashRow(anchor.file(), anchor.row()), anchor);
    }

    final void addAnchors(List<ImportedFile> files) {
        fetchHashes(files.stream().flatMap(this::listAnchors))
                .forEach(entry -> anchorsByHash
                        .computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
                        .add(entry.getValue()));
    }

    /** Returns the number of consecutive known rows that always include an anchor. */
    long getAnchorSpacing() {
        return anchorSpacing;
    }

    List<Anchor> getAnchors(long hash) {
        return anchorsByHash.getOrDefault(hash, List.of());
    }

    /** One anchor is near the start, for a copy with another first row of which only one chunk is searched. */
    Stream<Anchor> listAnchors(ImportedFile file) {
        long intervalCount = Math.max(MIN_FILE_INTERVAL_COUNT, Math.ceilDiv(file.rowCount(), anchorSpacing));
        return Stream.concat(
                        listSamples(file, intervalCount + 1),
                        Stream.of(new Anchor(file, Math.min(file.rowCount() - 1, NewRows.BATCH_ROW_COUNT) / 2)))
                .distinct();
    }

    /** The samples are evenly spaced from the first row to the last. */
    private static Stream<Anchor> listSamples(ImportedFile file, long maxSampleCount) {
        long sampleCount = Math.min(file.rowCount(), maxSampleCount);
        return LongStream.range(0, sampleCount)
                .mapToObj(index -> new Anchor(file, index * (file.rowCount() - 1) / Math.max(1, sampleCount - 1)));
    }

    /** Returns the distinct hashes in row order. */
    List<Long> hashSamples(ImportedFile file, long maxSampleCount) {
        return fetchHashes(listSamples(file, maxSampleCount))
                .map(Map.Entry::getKey)
                .distinct()
                .toList();
    }
}

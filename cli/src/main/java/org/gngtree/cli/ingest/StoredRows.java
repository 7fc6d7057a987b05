package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.QueryRequest;
import org.gngtree.formats.VectorFile;

/** Fetches and caches the hashes of rows in the present files of a dataset. See journal/K5-renamed-partial-copy.md. */
final class StoredRows {
    private static final int THREAD_COUNT = 16;

    /** A copy with the length of the shortest new file contains this many anchors, within {@link #MAX_INTERVAL_COUNT}. */
    private static final int ANCHORS_PER_COPY = 8;

    /** Bounds the requests for the anchors of all files, apart from {@link #MIN_FILE_INTERVAL_COUNT}. */
    private static final int MAX_INTERVAL_COUNT = 4096;

    private static final int MIN_FILE_INTERVAL_COUNT = 2;
    private static final int MAX_INDEX_HIT_COUNT = 16;

    private final ClusterApi client;
    private final String dataset;
    private final List<ImportedFile> presentFiles;
    private final long anchorSpacing;
    private final Map<Long, RowHashes> storedHashesById = new ConcurrentHashMap<>();
    private final Map<Long, List<Anchor>> anchorsByHash;
    private boolean hasIndex;

    /** A row of a held file, by which a new file is aligned with it. */
    record Anchor(ImportedFile file, long row) {}

    /** Reads the anchors of the dataset's {@code files}, for new files of at least {@code minNewRowCount} rows. */
    StoredRows(ClusterApi client, String dataset, List<ImportedFile> files, long minNewRowCount, boolean hasIndex) {
        this.client = client;
        this.dataset = dataset;
        this.hasIndex = hasIndex;
        presentFiles = files.stream().filter(file -> !file.removed()).toList();
        long rowCount = presentFiles.stream().mapToLong(ImportedFile::rowCount).sum();
        anchorSpacing = Math.max(minNewRowCount / ANCHORS_PER_COPY, Math.ceilDiv(rowCount, MAX_INTERVAL_COUNT));
        anchorsByHash = fetchHashes(presentFiles.stream().flatMap(this::listAnchors))
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    }

    List<ImportedFile> getFiles() {
        return presentFiles;
    }

    /** Returns the number of consecutive stored rows that always include an anchor. */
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
                        Stream.of(new Anchor(file, Math.min(file.rowCount() - 1, RowHashes.BATCH_ROW_COUNT) / 2)))
                .distinct();
    }

    /** The samples are evenly spaced from the first row to the last. */
    private static Stream<Anchor> listSamples(ImportedFile file, long maxSampleCount) {
        long sampleCount = Math.min(file.rowCount(), maxSampleCount);
        return LongStream.range(0, sampleCount)
                .mapToObj(index -> new Anchor(file, index * (file.rowCount() - 1) / Math.max(1, sampleCount - 1)));
    }

    Set<Long> hashSamples(ImportedFile file, long maxSampleCount) {
        return fetchHashes(listSamples(file, maxSampleCount))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private Stream<Map.Entry<Long, Anchor>> fetchHashes(Stream<Anchor> anchors) {
        return anchors.gather(Gatherers.mapConcurrent(
                THREAD_COUNT,
                anchor -> Map.entry(hashRow(anchor.file(), anchor.row()).whole(), anchor)));
    }

    RowHashes hashRow(ImportedFile file, long row) {
        long id = file.firstId() + row;
        RowHashes hashes = storedHashesById.get(id);
        if (hashes == null) {
            hashes = RowHashes.hashValues(client.getRow(dataset, id).vector());
            storedHashesById.put(id, hashes);
        }
        return hashes;
    }

    /** Returns rows of present files that equal {@code vector} in the latest version, if that version answers. */
    List<Anchor> searchIndex(float[] vector) {
        if (!hasIndex) {
            return List.of();
        }
        try {
            QueryRequest query = QueryRequest.createRadius(vector, 0).withPage(null, MAX_INDEX_HIT_COUNT);
            return Arrays.stream(client.runQuery(dataset, query).ids())
                    .boxed()
                    .flatMap(id -> presentFiles.stream()
                            .filter(file -> id >= file.firstId() && id - file.firstId() < file.rowCount())
                            .map(file -> new Anchor(file, id - file.firstId())))
                    .toList();
        } catch (ApiException _) {
            // An import must not depend on a version, which can be damaged or overloaded.
            hasIndex = false;
            return List.of();
        }
    }

    IOException createError(VectorFile file, ImportedFile known, String relation) {
        return ChangedFileCheck.createError(file.input(), dataset, known.id(), known.name(), relation);
    }
}

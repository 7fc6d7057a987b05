package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.QueryRequest;
import org.gngtree.cli.ingest.AnchoredRows.Anchor;
import org.gngtree.formats.VectorFile;

/** Compares new files with the rows of a dataset's present files, whose hashes it fetches and caches. */
final class StoredRows extends AnchoredRows {
    private static final int THREAD_COUNT = 16;
    private static final int MAX_INDEX_HIT_COUNT = 16;

    private final ClusterApi client;
    private final String dataset;
    private final Map<Long, RowHashes> storedHashesById = new ConcurrentHashMap<>();
    private final List<ImportedFile> presentFiles;
    private boolean hasIndex;

    private StoredRows(ClusterApi client, DatasetStatus status, List<ImportedFile> heldFiles, NewRows newRows) {
        super(status.rowCount(), newRows);
        this.client = client;
        dataset = status.name();
        presentFiles = heldFiles.stream().filter(file -> !file.removed()).toList();
        hasIndex = !status.versions().isEmpty();
    }

    /** Refuses a file of {@code newRows} that is another version of one of {@code heldFiles}. */
    static void checkFiles(ClusterApi client, DatasetStatus status, List<ImportedFile> heldFiles, NewRows newRows)
            throws IOException {
        List<ImportedFile> remainingFiles = heldFiles;
        while (true) {
            StoredRows rows = new StoredRows(client, status, remainingFiles, newRows);
            try {
                rows.addAnchors(rows.presentFiles);
                for (NewRows.HashedFile hashed : newRows.getFiles()) {
                    rows.checkFile(hashed);
                }
                return;
            } catch (ApiException failure) {
                if (failure.getCode() != ErrorCode.NOT_FOUND) {
                    throw failure;
                }
                remainingFiles = rows.listRemainingFiles();
                if (remainingFiles.size() == rows.presentFiles.size()) {
                    throw failure;
                }
            }
        }
    }

    /** Returns those of {@link #presentFiles} that no concurrent command has removed. */
    private List<ImportedFile> listRemainingFiles() {
        Set<Long> presentIds = client.listFiles(dataset).stream()
                .filter(file -> !file.removed())
                .map(ImportedFile::id)
                .collect(Collectors.toSet());
        return presentFiles.stream()
                .filter(file -> presentIds.contains(file.id()))
                .toList();
    }

    private void checkFile(NewRows.HashedFile hashed) throws IOException {
        VectorFile file = hashed.file();
        for (Anchor anchor : getAnchors(hashed.getHash(0))) {
            if (anchor.row() == 0) {
                checkShortFile(hashed, anchor.file());
            }
        }
        long row = Math.min(hashed.countHashes(), NewRows.BATCH_ROW_COUNT) / 2;
        new StoredRowCheck(this, hashed)
                .checkFile(
                        hashed.countHashes() < getAnchorSpacing() && hasIndex
                                ? searchIndex(readRows(file, row, 1).values())
                                : List.of(),
                        row);
    }

    /** Compares all values but the last of a file that has too few rows for samples. */
    private void checkShortFile(NewRows.HashedFile hashed, ImportedFile known) throws IOException {
        VectorFile file = hashed.file();
        long rowCount = Math.min(file.rowCount(), known.rowCount());
        if (rowCount > StoredRowCheck.MIN_MATCH_COUNT || file.rowCount() == known.rowCount()) {
            return;
        }
        int lastRow = (int) rowCount - 1;
        if (IntStream.range(0, lastRow).anyMatch(row -> hashed.getHash(row) != hashRow(known, row))) {
            return;
        }
        RowRange firstRows = readRows(file, 0, lastRow + 1);
        if (IntStream.range(0, firstRows.values().length - 1)
                                .mapToDouble(index -> firstRows.values()[index])
                                .distinct()
                                .count()
                        >= StoredRowCheck.MIN_MATCH_COUNT
                && RowHashes.hashValues(firstRows.copyRow(lastRow)).prefix()
                        == hashStoredRow(known, lastRow).prefix()) {
            throw createError(
                    file, known, "has the same first " + rowCount + " rows, apart perhaps from their last value");
        }
    }

    static RowRange readRows(VectorFile file, long firstRow, int rowCount) throws IOException {
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            return RowRange.readRows(cursor, firstRow, rowCount, file.dimension());
        }
    }

    @Override
    Stream<Map.Entry<Long, Anchor>> fetchHashes(Stream<Anchor> anchors) {
        return anchors.gather(Gatherers.mapConcurrent(THREAD_COUNT, this::hashAnchor));
    }

    @Override
    void prefetchRows(Stream<Anchor> rows) {
        fetchHashes(rows.filter(anchor ->
                                !storedHashesById.containsKey(anchor.file().firstId() + anchor.row()))
                        .distinct())
                .forEach(_ -> {});
    }

    @Override
    long hashRow(ImportedFile file, long row) {
        return hashStoredRow(file, row).whole();
    }

    private RowHashes hashStoredRow(ImportedFile file, long row) {
        long id = file.firstId() + row;
        RowHashes hashes = storedHashesById.get(id);
        if (hashes == null) {
            hashes = fetchRowHashes(file, id);
            storedHashesById.put(id, hashes);
        }
        return hashes;
    }

    /** A deleted row counts as one that no new file has. */
    private RowHashes fetchRowHashes(ImportedFile file, long id) {
        try {
            return RowHashes.hashValues(client.getRow(dataset, id).vector());
        } catch (ApiException failure) {
            if (failure.getCode() != ErrorCode.NOT_FOUND || file.deletedRowCount() == 0) {
                throw failure;
            }
            return new RowHashes(~id, ~id);
        }
    }

    /** Returns rows of present files that equal {@code vector} in the latest version, if that version answers. */
    private List<Anchor> searchIndex(float[] vector) {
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

    @Override
    IOException createError(VectorFile file, ImportedFile known, String relation) {
        return FileConflictException.createOverlap(file.input(), dataset, known.id(), known.name(), relation);
    }
}

package org.gngtree.simulation.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.api.Filter;
import org.gngtree.api.ImportedFile;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.simulation.runtime.Trace;
import org.jspecify.annotations.Nullable;

/**
 * Every row, label and file that was sent to one dataset, and its files after each change. Changes are sequential and
 * no two of them result in the same row count, so the row count of a status or a build identifies its files.
 */
public final class InputHistory {
    private final Trace trace;
    private final String datasetName;
    private final int dimension;
    private final List<String> labels = new ArrayList<>();
    private final BitSet labelledIds = new BitSet();
    private final RowAttributes attributes =
            new RowAttributes(id -> labelledIds.get((int) id) ? labels.get((int) id) : null);
    private final List<Long> rowCounts = new ArrayList<>(List.of(0L));
    private final List<List<ImportedFile>> snapshots = new ArrayList<>(List.of(List.of()));
    private final Map<Long, Long> revisionOffsetsByRange = new HashMap<>(Map.of(0L, 0L));
    private float[] values = new float[0];
    private long lastFileId;

    InputHistory(Trace trace, String datasetName, int dimension) {
        this.trace = trace;
        this.datasetName = datasetName;
        this.dimension = dimension;
    }

    /** Returns the files after the change that began last. */
    public List<ImportedFile> getFiles() {
        return snapshots.getLast();
    }

    public RowAttributes getAttributes() {
        return attributes;
    }

    /** Returns the id that the next appended row gets. */
    public long getNextId() {
        return labels.size();
    }

    /** Returns whether adding {@code rowCountChange} rows, or removing some, gives a row count that is still unused. */
    public boolean permitsChange(long rowCountChange) {
        return !rowCounts.contains(getRowCount() + rowCountChange);
    }

    /**
     * Records that a client is about to commit {@code rows}, and will retry until it succeeds.
     *
     * @param fileRowCounts the row count of each file by name, in import order; a generated file has the empty name
     */
    public void beginAppend(float[] rows, @Nullable List<String> rowLabels, Map<String, Integer> fileRowCounts) {
        List<ImportedFile> files = new ArrayList<>(getFiles());
        long firstId = labels.size();
        for (Map.Entry<String, Integer> file : fileRowCounts.entrySet()) {
            files.add(new ImportedFile(
                    ++lastFileId, file.getKey(), firstId, file.getValue(), rowLabels != null, false, null));
            firstId += file.getValue();
        }
        int offset = values.length;
        values = Arrays.copyOf(values, offset + rows.length);
        System.arraycopy(rows, 0, values, offset, rows.length);
        labelledIds.set(labels.size(), (int) firstId, rowLabels != null);
        labels.addAll(rowLabels == null ? Collections.nCopies(rows.length / dimension, "") : rowLabels);
        addSnapshot(files);
    }

    /** Records that a client is about to remove {@code file}, and will retry until it succeeds. */
    public void beginRemoval(ImportedFile file) {
        addSnapshot(getFiles().stream().filter(other -> !other.equals(file)).toList());
    }

    /** Checks a listing that was requested while no change was pending. */
    public void checkFiles(List<ImportedFile> listing) {
        List<ImportedFile> actual = listing.stream()
                .filter(file -> !file.removed())
                .map(file -> new ImportedFile(
                        file.id(),
                        file.name().replaceAll("^import-\\d+$", ""),
                        file.firstId(),
                        file.rowCount(),
                        file.labelled(),
                        false,
                        null))
                .toList();
        trace.require(
                actual.equals(getFiles()),
                "file-accounting",
                () -> datasetName + " lists " + listing + ", expected " + getFiles());
    }

    long getRowCount() {
        return rowCounts.getLast();
    }

    /** Returns the revision at which the dataset had {@code rowCount} rows, unless a recovery preceded that. */
    long findRevision(long rowCount) {
        return rowCounts.indexOf(rowCount);
    }

    /** A recovery continues the revisions in a range of its own, at an offset that the first report in that range shows. */
    void checkRevision(long rowCount, @Nullable Long revision) {
        long offset = revision == null
                ? 0
                : revisionOffsetsByRange.computeIfAbsent(
                        revision / ReplicatedLog.TERMS_PER_EPOCH, _ -> revision - findRevision(rowCount));
        long expected = offset + findRevision(rowCount);
        trace.require(
                revision != null && revision == expected,
                "revision",
                () -> datasetName + " has " + rowCount + " rows at revision " + revision + ", expected " + expected);
    }

    /** Returns the rows by id, the removed ones included. */
    float[] getValues() {
        return values;
    }

    /** Checks that {@code rowCount} results from whole changes, including the one that gave {@code acknowledgedRowCount}. */
    void checkRowCount(long rowCount, long acknowledgedRowCount) {
        trace.require(
                rowCount > 0 && rowCounts.indexOf(rowCount) >= rowCounts.indexOf(acknowledgedRowCount),
                "import-accounting",
                () -> datasetName + " has " + rowCount + " rows; acknowledged " + acknowledgedRowCount + ", valid "
                        + rowCounts);
    }

    /** Returns the files of the snapshot with {@code rowCount} rows. */
    List<ImportedFile> listFiles(long rowCount) {
        return snapshots.get(rowCounts.indexOf(rowCount));
    }

    /** Returns the files of a version with {@code rowCount} rows, and the later ones that the dataset has at {@code revision}. */
    List<ImportedFile> listFilesWithUnindexed(long rowCount, long revision) {
        long offset = revisionOffsetsByRange.getOrDefault(revision / ReplicatedLog.TERMS_PER_EPOCH, 0L);
        return Stream.concat(listFiles(rowCount).stream(), snapshots.get(Math.toIntExact(revision - offset)).stream())
                .distinct()
                .toList();
    }

    /** Returns the ascending ids of the rows of {@code files} that pass {@code filter}. */
    long[] listIds(List<ImportedFile> files, @Nullable Filter filter) {
        long[] ids = files.stream()
                .flatMapToLong(file -> LongStream.range(file.firstId(), file.firstId() + file.rowCount()))
                .toArray();
        return attributes.selectIds(ids, filter);
    }

    /** Returns the labels that an answer with {@code ids} from the rows of {@code files} must have. */
    @Nullable
    List<String> listLabels(List<ImportedFile> files, long[] ids) {
        return files.stream().anyMatch(ImportedFile::labelled)
                ? Arrays.stream(ids).mapToObj(id -> labels.get((int) id)).toList()
                : null;
    }

    private void addSnapshot(List<ImportedFile> files) {
        long rowCount = files.stream().mapToLong(ImportedFile::rowCount).sum();
        if (rowCounts.contains(rowCount)) {
            throw new IllegalStateException(datasetName + " already has a snapshot with rowCount " + rowCount);
        }
        snapshots.add(files);
        rowCounts.add(rowCount);
    }
}

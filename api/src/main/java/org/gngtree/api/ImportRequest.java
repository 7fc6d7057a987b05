package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Starts an import.
 *
 * @param expectedRowCount determines the chunk size and the reserved disk space; 0 if unknown
 * @param labelled whether chunks must be small enough for labels of the maximum size
 * @param fingerprints by file name, a text that identifies the file's contents. The commit is refused if the dataset
 *     holds or has removed a file with one of these fingerprints, unless {@code allowDuplicates} is true.
 * @param columnNames the names of the axes. Names that the dataset has recorded in another order are refused.
 * @param normalized whether the client scales every row to length 1. All imports of a dataset must agree.
 * @param resumable if false, the cluster aborts the import after {@link #IDLE_TIMEOUT}; the default is true
 * @param readerVersion identifies how the client turns files into rows. An open import with another value is aborted if
 *     it has the same key or one of the fingerprints. A client that sends one must acknowledge its commits and
 *     check {@link ImportSession#unacknowledgedImports}.
 */
public record ImportRequest(
        int dimension,
        long expectedRowCount,
        @Nullable Boolean labelled,
        @Nullable Map<String, String> fingerprints,
        @Nullable Boolean allowDuplicates,
        @Nullable List<String> columnNames,
        @Nullable Boolean normalized,
        @Nullable Boolean resumable,
        @Nullable Integer readerVersion) {
    public static final int MAX_FILE_COUNT = 10_000;
    /** The upper limit of the JSON form of this request and of a {@link LoadRequest}, which has each path twice. */
    public static final int MAX_JSON_BYTES = 32 << 20;

    /** An import is idle after this time without a chunk or a keepalive, which is a repetition of this request. */
    public static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    public static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(20);

    @JsonCreator
    public ImportRequest {}

    public ImportRequest(int dimension, long expectedRowCount) {
        this(dimension, expectedRowCount, null, null, null);
    }

    public ImportRequest(
            int dimension,
            long expectedRowCount,
            @Nullable Boolean labelled,
            @Nullable Map<String, String> fingerprints,
            @Nullable Boolean allowDuplicates) {
        this(dimension, expectedRowCount, labelled, fingerprints, allowDuplicates, null, null, null);
    }

    public ImportRequest(
            int dimension,
            long expectedRowCount,
            @Nullable Boolean labelled,
            @Nullable Map<String, String> fingerprints,
            @Nullable Boolean allowDuplicates,
            @Nullable List<String> columnNames,
            @Nullable Boolean normalized,
            @Nullable Boolean resumable) {
        this(
                dimension,
                expectedRowCount,
                labelled,
                fingerprints,
                allowDuplicates,
                columnNames,
                normalized,
                resumable,
                null);
    }

    public ImportRequest withSchema(List<String> newColumnNames, boolean isNormalized) {
        return new ImportRequest(
                dimension,
                expectedRowCount,
                labelled,
                fingerprints,
                allowDuplicates,
                newColumnNames,
                isNormalized,
                resumable,
                readerVersion);
    }

    public ImportRequest withResumable(boolean isResumable) {
        return new ImportRequest(
                dimension,
                expectedRowCount,
                labelled,
                fingerprints,
                allowDuplicates,
                columnNames,
                normalized,
                isResumable,
                readerVersion);
    }

    public ImportRequest withReaderVersion(int newReaderVersion) {
        return new ImportRequest(
                dimension,
                expectedRowCount,
                labelled,
                fingerprints,
                allowDuplicates,
                columnNames,
                normalized,
                resumable,
                newReaderVersion);
    }
}

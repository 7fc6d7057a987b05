package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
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
 * @param titleWords the words of each line above the rows of the first file that can be its header, except for that of
 *     {@code columnNames}. If the dataset has no rows, they become {@link DatasetStatus#columnAliases} until that file is removed.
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
        @Nullable Integer readerVersion,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<List<String>> titleWords) {
    public static final int MAX_TITLE_COUNT = 16;
    /** The upper limit of the characters in the words of a title, joined by spaces. */
    public static final int MAX_TITLE_LENGTH = 16_384;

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
                null,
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
                readerVersion,
                titleWords);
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
                readerVersion,
                titleWords);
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
                newReaderVersion,
                titleWords);
    }

    /** Omits the {@code titles} that exceed {@link #MAX_TITLE_LENGTH}, and all but the last {@link #MAX_TITLE_COUNT}. */
    public ImportRequest withTitleWords(List<List<String>> titles) {
        List<List<String>> validTitles = titles.stream()
                .filter(words -> String.join(" ", words).length() <= MAX_TITLE_LENGTH)
                .toList();
        return new ImportRequest(
                dimension,
                expectedRowCount,
                labelled,
                fingerprints,
                allowDuplicates,
                columnNames,
                normalized,
                resumable,
                readerVersion,
                validTitles.isEmpty()
                        ? null
                        : validTitles.subList(Math.max(0, validTitles.size() - MAX_TITLE_COUNT), validTitles.size()));
    }
}

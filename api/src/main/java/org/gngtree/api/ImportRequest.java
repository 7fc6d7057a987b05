package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Starts an import. {@code dimension}, {@code columnNames}, {@code columnLengths}, {@code normalized}, {@code labelColumn} and
 * {@code attributeColumns} state its {@link DatasetSchema}, which must agree with the dataset's.
 *
 * @param expectedRowCount determines the chunk size and the reserved disk space; 0 if unknown
 * @param labelled whether chunks must be small enough for labels of the maximum size
 * @param fingerprints by file name, a text that identifies the file's bytes. The commit skips such a file, or one that
 *     the workers load, if the dataset holds its fingerprint or its vectors. It always appends other rows.
 * @param allowDuplicates whether the commit appends every file
 * @param normalized whether the client scales every row to length 1
 * @param resumable if false, the cluster aborts the import after {@link #IDLE_TIMEOUT}; the default is true
 * @param replace whether a file replaces a held one with its name and other contents, which otherwise refuses the commit
 * @param skipRemoved whether the commit also skips the files that the dataset has removed; by default, if there are fingerprints
 * @param replaceBy an attribute of the import, or "label". The commit deletes the earlier rows whose value occurs in the appended ones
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
        @Nullable String labelColumn,
        @Nullable List<AttributeDefinition> attributeColumns,
        @Nullable Boolean replace,
        @Nullable Boolean skipRemoved,
        @Nullable String replaceBy,
        @Nullable List<Integer> columnLengths) {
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
        this(
                dimension,
                expectedRowCount,
                labelled,
                fingerprints,
                allowDuplicates,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    @JsonIgnore
    public DatasetSchema getSchema() {
        return new DatasetSchema(
                dimension,
                Objects.requireNonNullElse(columnNames, List.of()),
                labelColumn,
                Objects.requireNonNullElse(attributeColumns, List.of()),
                Boolean.TRUE.equals(normalized),
                columnLengths);
    }

    public ImportRequest withSchema(DatasetSchema schema) {
        return new ImportRequest(
                schema.dimension(),
                expectedRowCount,
                labelled,
                fingerprints,
                allowDuplicates,
                schema.vectorColumns(),
                schema.normalized(),
                resumable,
                schema.labelColumn(),
                schema.attributeColumns(),
                replace,
                skipRemoved,
                replaceBy,
                schema.columnLengths());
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
                labelColumn,
                attributeColumns,
                replace,
                skipRemoved,
                replaceBy,
                columnLengths);
    }

    public ImportRequest withFilePolicy(boolean replacesFiles, boolean skipsRemoved) {
        return new ImportRequest(
                dimension,
                expectedRowCount,
                labelled,
                fingerprints,
                allowDuplicates,
                columnNames,
                normalized,
                resumable,
                labelColumn,
                attributeColumns,
                replacesFiles,
                skipsRemoved,
                replaceBy,
                columnLengths);
    }

    public ImportRequest withReplaceBy(@Nullable String column) {
        return new ImportRequest(
                dimension,
                expectedRowCount,
                labelled,
                fingerprints,
                allowDuplicates,
                columnNames,
                normalized,
                resumable,
                labelColumn,
                attributeColumns,
                replace,
                skipRemoved,
                column,
                columnLengths);
    }
}

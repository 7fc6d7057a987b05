package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Starts an import.
 *
 * @param expectedRowCount only guides the choice of the chunk size
 * @param labelled whether chunks must be small enough for labels of the maximum size
 * @param fingerprints by file name, a text that identifies the file's contents. The commit is refused if the dataset
 *     already holds a file with one of these fingerprints, unless {@code allowDuplicates} is true.
 */
public record ImportRequest(
        int dimension,
        long expectedRowCount,
        @Nullable Boolean labelled,
        @Nullable Map<String, String> fingerprints,
        @Nullable Boolean allowDuplicates) {
    public static final int MAX_FILE_COUNT = 10_000;
    /** The upper limit of the JSON form of this request and of a {@link LoadRequest}. */
    public static final int MAX_JSON_BYTES = 4 << 20;

    @JsonCreator
    public ImportRequest {}

    public ImportRequest(int dimension, long expectedRowCount) {
        this(dimension, expectedRowCount, null, null, null);
    }
}

package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A dataset and its retained versions in ascending order. The last version answers queries by default.
 *
 * @param columnNames the names of the axes in the first import that had any, or an empty list
 * @param normalized whether every row was scaled to length 1
 * @param generation greater than that of any deleted dataset that had the same name and any rows. A read that names it
 *     as its {@code knownGeneration} is never answered from such a dataset, even by a node that has missed the deletion.
 * @param revision grows with each import and file removal, and never decreases for a dataset name
 * @param firstBuildId builds with a lower id read none of the dataset's files, such as those of a deleted dataset with the same name
 * @param columnAliases the other column names of later imports, and the {@link ImportRequest#titleWords} of the first
 *     file; null if there are none. Columns that permute one of these lists are not in the order of the axes.
 */
public record DatasetStatus(
        String name,
        int dimension,
        long rowCount,
        int retainedVersionCount,
        List<String> columnNames,
        boolean normalized,
        List<Version> versions,
        long generation,
        long revision,
        long firstBuildId,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<List<String>> columnAliases) {

    @JsonCreator
    public DatasetStatus {}

    public DatasetStatus(
            String name,
            int dimension,
            long rowCount,
            int retainedVersionCount,
            List<String> columnNames,
            boolean normalized,
            List<Version> versions,
            long generation,
            long firstBuildId) {
        this(
                name,
                dimension,
                rowCount,
                retainedVersionCount,
                columnNames,
                normalized,
                versions,
                generation,
                0,
                firstBuildId,
                null);
    }

    public List<List<String>> listColumnAliases() {
        return Objects.requireNonNullElse(columnAliases, List.of());
    }

    /** A retained version. After a rollback, two versions have the same {@code buildId}. */
    public record Version(long version, long buildId, long rowCount, String treeDigest) {}
}

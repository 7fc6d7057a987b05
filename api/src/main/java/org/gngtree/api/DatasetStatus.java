package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A dataset and its retained versions in ascending order. The last version answers queries by default.
 *
 * @param columnNames the vector columns of the {@link #getSchema schema}
 * @param normalized whether every row was scaled to length 1
 * @param generation greater than that of any deleted dataset that had the same name and any rows. A read that names it
 *     as its {@code knownGeneration} is never answered from such a dataset, even by a node that has missed the deletion.
 * @param revision grows with each import, file removal and deletion, and never decreases for a dataset name
 * @param firstBuildId builds with a lower id read none of the dataset's files, such as those of a deleted dataset with the same name
 * @param unindexedRowCount the rows that were imported after the build of the last version was submitted
 * @param rolledBackTo if a rollback has published the last version, the number under which its build first published it
 * @param matchedFiles in the reply to a commit, the files that it has skipped or that have replaced another; otherwise null
 * @param deletedRowCount in the reply to a commit with {@link ImportRequest#replaceBy}, the rows that it has deleted; otherwise null
 * @param columnLengths see {@link DatasetSchema#columnLengths}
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
        @Nullable String labelColumn,
        List<AttributeDefinition> attributeColumns,
        long unindexedRowCount,
        @Nullable Long rolledBackTo,
        @Nullable List<MatchedFile> matchedFiles,
        @Nullable Long deletedRowCount,
        @Nullable List<Integer> columnLengths) {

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
                null,
                List.of(),
                0,
                null,
                null,
                null,
                null);
    }

    @JsonIgnore
    public DatasetSchema getSchema() {
        return new DatasetSchema(dimension, columnNames, labelColumn, attributeColumns, normalized, columnLengths);
    }

    public DatasetStatus withCommitResult(@Nullable List<MatchedFile> files, @Nullable Long deletedCount) {
        return new DatasetStatus(
                name,
                dimension,
                rowCount,
                retainedVersionCount,
                columnNames,
                normalized,
                versions,
                generation,
                revision,
                firstBuildId,
                labelColumn,
                attributeColumns,
                unindexedRowCount,
                rolledBackTo,
                files,
                deletedCount,
                columnLengths);
    }

    /** A retained version. After a rollback, two versions have the same {@code buildId}. */
    public record Version(long version, long buildId, long rowCount, String treeDigest, boolean pinned) {
        /** Describes a version that is not pinned. */
        public Version(long version, long buildId, long rowCount, String treeDigest) {
            this(version, buildId, rowCount, treeDigest, false);
        }
    }
}

package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * The imported files, the retained versions in ascending order, and the recurring build.
 *
 * @param lastVersionNumber the highest version number used so far
 * @param pinnedVersions the numbers of the versions that the retention does not retire; absent up to catalog format 5
 */
public record Dataset(
        String name,
        int dimension,
        DatasetInput input,
        int retainedVersionCount,
        long lastVersionNumber,
        List<Version> versions,
        @Nullable Schedule schedule,
        List<Long> pinnedVersions) {

    public static final int DEFAULT_RETAINED_VERSION_COUNT = 2;

    public Dataset {
        pinnedVersions = Objects.requireNonNullElse(pinnedVersions, List.of());
    }

    static Dataset createEmpty(String name, int dimension, Tombstone tombstone) {
        return new Dataset(
                name,
                dimension,
                new DatasetInput(List.of(), 0, tombstone.lastFileId(), List.of(), List.of(), null, DatasetEdits.NONE),
                DEFAULT_RETAINED_VERSION_COUNT,
                tombstone.lastVersionNumber(),
                List.of(),
                null,
                List.of());
    }

    /** Until an import declares a schema, it consists of the first column names that an earlier release has recorded. */
    @JsonIgnore
    public DatasetSchema getSchema() {
        return Objects.requireNonNullElseGet(
                input.declaredSchema(),
                () -> RowSchema.selectSchema(input.schemas()).toDatasetSchema(dimension));
    }

    public Optional<Version> findLatestVersion() {
        return versions.isEmpty() ? Optional.empty() : Optional.of(versions.getLast());
    }

    /** Returns the retained version {@code number}, or the latest one if {@code number} is null. */
    public Version requireVersion(@Nullable Long number) {
        if (number == null) {
            return findLatestVersion()
                    .orElseThrow(() -> new ApiException(
                            ErrorCode.NOT_FOUND, "dataset '" + name + "' has no version yet; submit a build first"));
        }
        return versions.stream()
                .filter(version -> version.number() == number)
                .findFirst()
                .orElseThrow(() -> new ApiException(
                        ErrorCode.NOT_FOUND,
                        "dataset '" + name + "' has no version " + number + "; retained versions: "
                                + versions.stream().map(Version::number).toList()));
    }

    /** Returns the number of rows that the next build would read, and that the latest version lacks. */
    long countUnindexedRows() {
        Version latest = findLatestVersion().orElse(Version.NONE);
        return input.files().stream()
                .filter(file -> file.isUnindexedIn(latest))
                .mapToLong(InputFile::countLiveRows)
                .sum();
    }

    /** Returns whether the last file that begins at or before {@code rowId} is unindexed. */
    public boolean isUnindexed(long rowId) {
        return input.findFile(rowId)
                .filter(file -> file.isUnindexedIn(findLatestVersion().orElse(Version.NONE)))
                .isPresent();
    }

    /** Returns a lower bound of the ids of this dataset's builds that exceeds those of an earlier dataset with its name. */
    public long findFirstBuildId() {
        return input.files().isEmpty()
                ? Long.MAX_VALUE
                : input.files().getFirst().firstBuildId();
    }

    /** Throws if {@code target} contains a removed file that the latest version omits. */
    void checkRollback(Version target) {
        long latestBuildId = requireVersion(null).buildId();
        List<InputFile> restoredFiles = input.files().stream()
                .filter(file ->
                        file.endBuildId() != null && file.isInputOf(target.buildId()) && !file.isInputOf(latestBuildId))
                .toList();
        if (!restoredFiles.isEmpty()) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "version " + target.number() + " of dataset '" + name + "' contains the removed file "
                            + restoredFiles.getFirst().name()
                            + (restoredFiles.size() > 1 ? " and " + (restoredFiles.size() - 1) + " more" : "")
                            + "; pass --allow-removed-files (allow_removed_files=true) to serve those rows again,"
                            + " or submit a build instead");
        }
    }

    Dataset withInput(DatasetInput newInput) {
        return new Dataset(
                name, dimension, newInput, retainedVersionCount, lastVersionNumber, versions, schedule, pinnedVersions);
    }

    Dataset withSchedule(@Nullable Schedule newSchedule) {
        return new Dataset(
                name, dimension, input, retainedVersionCount, lastVersionNumber, versions, newSchedule, pinnedVersions);
    }

    Dataset appendVersion(
            long numberFloor, long buildId, int shardCount, String treeDigest, @Nullable Boolean provisional) {
        long number = Math.max(lastVersionNumber, numberFloor) + 1;
        List<Version> allVersions = new ArrayList<>(versions);
        allVersions.add(new Version(number, buildId, shardCount, treeDigest, provisional));
        return new Dataset(name, dimension, input, retainedVersionCount, number, allVersions, schedule, pinnedVersions)
                .retainVersions(retainedVersionCount);
    }

    /** Returns whether one more version that is not provisional would retire another. */
    public boolean isRetentionFull() {
        return appendVersion(0, Version.NONE.buildId(), 0, "", null).versions.size() <= versions.size();
    }

    /** Retires each unpinned version that has {@code count} later ones. A provisional version counts only against other provisional ones. */
    Dataset retainVersions(int count) {
        List<Version> retained = new ArrayList<>();
        int laterCount = 0;
        int laterRegularCount = 0;
        for (Version version : versions.reversed()) {
            boolean isRegular = version.provisional() == null;
            if ((isRegular ? laterRegularCount : laterCount) < count || pinnedVersions.contains(version.number())) {
                retained.add(version);
            }
            laterCount++;
            laterRegularCount += isRegular ? 1 : 0;
        }
        return new Dataset(
                name,
                dimension,
                input,
                count,
                lastVersionNumber,
                List.copyOf(retained.reversed()),
                schedule,
                pinnedVersions);
    }

    /** Retires the versions that are neither among {@code numbers} nor within the retention. */
    Dataset withPinnedVersions(List<Long> numbers) {
        return new Dataset(name, dimension, input, retainedVersionCount, lastVersionNumber, versions, schedule, numbers)
                .retainVersions(retainedVersionCount);
    }

    /** Retires {@code retired}, even if they are pinned. */
    Dataset withoutVersions(List<Version> retired) {
        List<Version> retained =
                versions.stream().filter(version -> !retired.contains(version)).toList();
        return new Dataset(
                name,
                dimension,
                input,
                retainedVersionCount,
                lastVersionNumber,
                retained,
                schedule,
                retained.stream()
                        .map(Version::number)
                        .filter(pinnedVersions::contains)
                        .toList());
    }

    /**
     * The numbers from which a recreated dataset continues. A cut-off node may still serve an old version,
     * which min_version must be able to exclude, and a delayed removal of an old file must not match a new one.
     *
     * @param pendingEdits the edits of the deleted datasets that are not yet acknowledged or erased. They are released, and have no file.
     *     Null if there are none, and at feature level 1
     */
    public record Tombstone(
            long lastVersionNumber,
            long lastFileId,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            DatasetEdits pendingEdits) {
        static final Tombstone NONE = new Tombstone(0, 0, null);

        DatasetEdits resolveEdits() {
            return Objects.requireNonNullElse(pendingEdits, DatasetEdits.NONE);
        }

        /** Adds the edits of a dataset that is deleted before the id {@code releaseId} is allocated. */
        Tombstone appendEdits(DatasetEdits deleted, long releaseId) {
            Stream<Edit> released = deleted.edits().stream()
                    .map(edit -> edit.releaseId() == null ? edit.withErasure(releaseId, false) : edit);
            return withEdits(resolveEdits()
                    .withEdits(Stream.concat(resolveEdits().edits().stream(), released)
                            .toList())
                    .withAcknowledgement(deleted.acknowledgedRevision()));
        }

        /** Keeps those of {@code edits} that are not yet acknowledged or erased. */
        Tombstone withEdits(DatasetEdits edits) {
            List<Edit> pending = edits.edits().stream()
                    .filter(edit -> !edit.erased() || edit.revision() > edits.acknowledgedRevision())
                    .toList();
            return new Tombstone(lastVersionNumber, lastFileId, pending.isEmpty() ? null : edits.withEdits(pending));
        }
    }
}

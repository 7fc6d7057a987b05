package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.Set;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileState;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;

/** The commands that change datasets and their retained versions. */
public final class DatasetCommands {
    private DatasetCommands() {}

    /**
     * Hides a file from later builds. Its chunks stay until no retained version and no earlier build reads them.
     *
     * @param recordsRemoval null in catalog format 2, which keeps no record of the file
     * @param isCorrected true if the file is {@link FileState#CORRECTED}, and otherwise null
     * @param correctedDigest null unless the values of such a file were read
     */
    public record RemoveFile(
            String key,
            String dataset,
            long fileId,
            @Nullable Boolean recordsRemoval,
            @SinceLevel(FeatureLevels.LEVEL_2) @Nullable Boolean isCorrected,
            @SinceLevel(FeatureLevels.LEVEL_2) @Nullable CorrectedDigest correctedDigest)
            implements Command {
        public RemoveFile(String key, String dataset, long fileId) {
            this(key, dataset, fileId, true, null, null);
        }

        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("remove/" + dataset + "/" + key, "a file removal", () -> {
                Dataset current = editor.getBase().requireDataset(dataset);
                if (!current.input().wasFileIdIssued(fileId, editor.getBase().computeNumberFloor())) {
                    throw new ApiException(ErrorCode.NOT_FOUND, "dataset '" + dataset + "' has no file " + fileId);
                }
                DatasetInput input = (isCorrected == null
                                ? current.input()
                                : current.input().recordCorrectedRemoval(fileId, correctedDigest))
                        .removeFiles(Set.of(fileId), editor.getNextId());
                editor.putDataset(current.withInput(
                        Boolean.TRUE.equals(recordsRemoval) ? input.recordRemovals(Set.of(fileId)) : input));
                return 0;
            });
        }
    }

    /** The column digest of the values that a file had at {@code baseRevision} of its dataset. */
    public record CorrectedDigest(long baseRevision, String digest) {}

    /** Removes a dataset that no build needs. The key stops a delayed duplicate from removing a later recreated dataset. */
    public record DeleteDataset(String key, String dataset) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("delete/" + dataset + "/" + key, "a deletion", () -> {
                for (Build build : editor.getBase().builds().values()) {
                    if (!build.state().isFinal()
                            && build.specification().dataset().equals(dataset)) {
                        throw new ApiException(
                                ErrorCode.CONFLICT,
                                "build " + build.id() + " needs dataset '" + dataset + "'; cancel it or wait for it");
                    }
                }
                editor.removeDataset(editor.getBase().requireDataset(dataset));
                return 0;
            });
        }
    }

    /** Sets how many versions a dataset keeps. The key stops a delayed duplicate from undoing a later change. */
    public record SetRetention(String key, String dataset, int versionCount) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce(
                    "retention/" + dataset + "/" + key, "a retention of " + versionCount + " versions", () -> {
                        editor.putDataset(
                                editor.getBase().requireDataset(dataset).retainVersions(versionCount));
                        return 0;
                    });
        }
    }

    /**
     * Publishes a retained version under the next number, so that version numbers only ever grow.
     *
     * @param allowsRemovedFiles null in catalog format 2, which allows them
     */
    public record RollBack(
            String key,
            String dataset,
            long version,
            @Nullable Boolean allowsRemovedFiles) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("rollback/" + dataset + "/" + key, "a rollback to version " + version, () -> {
                Dataset current = editor.getBase().requireDataset(dataset);
                Version target = current.requireVersion(version);
                if (Boolean.FALSE.equals(allowsRemovedFiles)) {
                    current.checkRollback(target);
                }
                Dataset changed = current.appendVersion(
                        editor.getBase().computeNumberFloor(),
                        target.buildId(),
                        target.shardCount(),
                        target.treeDigest(),
                        null);
                editor.putDataset(changed);
                return changed.lastVersionNumber();
            });
        }
    }

    /** Exempts a version from the retention, or ends that. The key stops a delayed duplicate from undoing a later change. */
    public record SetPin(String key, String dataset, long version, boolean pinned) implements Command {
        private static final int MAX_PIN_COUNT = 1000;

        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce(
                    "pin/" + dataset + "/" + key, (pinned ? "pinning" : "unpinning") + " version " + version, () -> {
                        Dataset current = editor.getBase().requireDataset(dataset);
                        current.requireVersion(version);
                        List<Long> numbers = current.versions().stream()
                                .map(Version::number)
                                .filter(number -> number == version
                                        ? pinned
                                        : current.pinnedVersions().contains(number))
                                .toList();
                        if (numbers.size() > MAX_PIN_COUNT) {
                            throw new ApiException(
                                    ErrorCode.CONFLICT,
                                    "dataset '" + dataset + "' already has " + MAX_PIN_COUNT
                                            + " pinned versions, which is the limit");
                        }
                        editor.putDataset(current.withPinnedVersions(numbers));
                        return 0;
                    });
        }
    }
}

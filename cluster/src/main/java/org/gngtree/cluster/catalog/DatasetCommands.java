package org.gngtree.cluster.catalog;

import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;

/** The commands that change datasets and their retained versions. */
public final class DatasetCommands {
    private DatasetCommands() {}

    /** Hides a file from later builds. Its chunks stay until no retained version and no earlier build reads them. */
    public record RemoveFile(String key, String dataset, long fileId) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("remove/" + dataset + "/" + key, "a file removal", () -> {
                Dataset current = editor.getBase().requireDataset(dataset);
                if (fileId < 1 || fileId > current.input().lastFileId()) {
                    throw new ApiException(ErrorCode.NOT_FOUND, "dataset '" + dataset + "' has no file " + fileId);
                }
                editor.putDataset(current.withInput(current.input().removeFile(fileId, editor.getNextId())));
                return 0;
            });
        }
    }

    /** Removes a dataset that no build needs. The key stops a delayed duplicate from removing a later namesake. */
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

    /** Publishes a retained version under the next number, so that version numbers only ever grow. */
    public record RollBack(String key, String dataset, long version) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("rollback/" + dataset + "/" + key, "a rollback to version " + version, () -> {
                Dataset current = editor.getBase().requireDataset(dataset);
                Version target = current.requireVersion(version);
                Dataset changed = current.appendVersion(target.buildId(), target.shardCount(), target.treeDigest());
                editor.putDataset(changed);
                return changed.lastVersionNumber();
            });
        }
    }
}

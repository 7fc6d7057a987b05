package org.gngtree.cluster.catalog;

import org.gngtree.api.FileIdentity;
import org.gngtree.cluster.config.FeatureLevels;

/** An imported file with deleted rows, as it was imported. Erasure changes its chunks, and can remove all of them. */
public record EditedFile(FileIdentity identity, long firstRowId) {
    static EditedFile fromFile(InputFile file) {
        EditedFile edited =
                new EditedFile(file.toIdentity(), file.chunks().getFirst().firstId());
        return file.endBuildId() == null ? edited : edited.dropName();
    }

    /** Returns whether {@code catalog} keeps a digest of the path of a file whose rows are erased, unlike release 0.5.0. */
    static boolean keepsPathDigests(Catalog catalog) {
        return catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
    }

    /** For a removed file. Its contents stay held, so that an import of them is skipped, but others may take its path. */
    EditedFile dropName() {
        return withName(FileIdentity.ERASED_NAME);
    }

    /** For a file whose rows are all deleted. With {@code keepsPathDigest}, its path stays held like its contents. */
    EditedFile eraseName(boolean keepsPathDigest) {
        if (keepsPathDigest && identity.hasErasedName()) {
            return this;
        }
        return keepsPathDigest && !MergedFiles.isAnonymous(identity)
                ? withName(FileIdentity.formatErasedName(identity.name()))
                : dropName();
    }

    private EditedFile withName(String name) {
        return new EditedFile(
                new FileIdentity(
                        identity.id(),
                        name,
                        false,
                        identity.fingerprint(),
                        identity.chunks(),
                        identity.vectorDigest(),
                        identity.columnDigest()),
                firstRowId);
    }
}

package org.gngtree.cluster.catalog;

import org.gngtree.api.FileIdentity;

/** An imported file with deleted rows, as it was imported. Erasure changes its chunks, and can remove all of them. */
public record EditedFile(FileIdentity identity, long firstRowId) {
    /** Replaces the path of a file that is removed or empty. A path can name a person, and other contents may take it. */
    static final String NO_NAME = "(deleted rows)";

    static EditedFile fromFile(InputFile file) {
        EditedFile edited =
                new EditedFile(file.toIdentity(), file.chunks().getFirst().firstId());
        return file.endBuildId() == null ? edited : edited.dropName();
    }

    /** The file stays held, so that an import of its contents is skipped. */
    EditedFile dropName() {
        return new EditedFile(
                new FileIdentity(
                        identity.id(),
                        NO_NAME,
                        false,
                        identity.fingerprint(),
                        identity.chunks(),
                        identity.vectorDigest(),
                        identity.columnDigest()),
                firstRowId);
    }
}

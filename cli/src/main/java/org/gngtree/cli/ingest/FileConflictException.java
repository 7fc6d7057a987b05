package org.gngtree.cli.ingest;

import java.io.IOException;
import org.gngtree.api.FileIdentity;
import org.gngtree.formats.storage.InputFile;

/** Refuses an input that is another version of a held file. Only the user knows whether that one is obsolete. */
final class FileConflictException extends IOException {
    private static final long serialVersionUID = 1L;

    FileConflictException(InputFile input, String dataset, long heldId, String heldName, String relation) {
        super(FileIdentity.describeConflict(input.getLocation(), dataset, heldId, heldName, relation));
    }

    /** Returns a refusal that only {@code --skip-imported} makes. */
    static FileConflictException createOverlap(
            InputFile input, String dataset, long heldId, String heldName, String relation) {
        return new FileConflictException(
                input, dataset, heldId, heldName, relation + ". Omit --skip-imported if they are independent");
    }
}

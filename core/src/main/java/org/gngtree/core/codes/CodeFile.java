package org.gngtree.core.codes;

import java.io.IOException;
import org.gngtree.core.data.ByteSource;

/** The file from which a scan reads the columns of a {@link CodeSegment} that is paged out. Thread-safe. */
@FunctionalInterface
public interface CodeFile {
    /** Runs {@code reader} on the open file, and ends the scan with an unchecked exception if that fails. */
    void readFile(Reader reader);

    /** Reads and verifies a part of the file. */
    @FunctionalInterface
    interface Reader {
        void readFrom(ByteSource source) throws IOException;
    }
}

package org.gngtree.formats.reader;

import java.io.IOException;
import org.gngtree.formats.storage.SourceException;

/** An input file cannot be used. The message names the file and, where one is at fault, the row. */
public final class InvalidVectorFileException extends IOException {
    private static final long serialVersionUID = 1L;

    public InvalidVectorFileException(String file, String problem) {
        super(file + ": " + problem);
    }

    /** {@code rowNumber} counts from 0 within the file. */
    public InvalidVectorFileException(String file, long rowNumber, String problem) {
        this(file, "row " + rowNumber + " " + problem);
    }

    /** Throws the storage failure, if any, that a library has wrapped in {@code failure}. The file may then be valid. */
    public static void rethrowSourceFailure(Throwable failure) throws SourceException {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof SourceException sourceFailure) {
                throw sourceFailure;
            }
        }
    }
}

package org.gngtree.formats;

import java.io.IOException;

/** An input file cannot be used. The message names the file and, where one is at fault, the row. */
public final class InvalidVectorFileException extends IOException {
    private static final long serialVersionUID = 1L;

    InvalidVectorFileException(String file, String problem) {
        super(file + ": " + problem);
    }

    /** {@code rowNumber} counts from 0 within the file. */
    public InvalidVectorFileException(String file, long rowNumber, String problem) {
        this(file, "row " + rowNumber + " " + problem);
    }
}

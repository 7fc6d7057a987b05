package org.gngtree.formats.reader;

import java.io.IOException;
import java.util.List;
import org.gngtree.formats.storage.SourceException;

/** An input file cannot be used. The message names the file and, where one is at fault, the row. */
public final class InvalidVectorFileException extends IOException {
    private static final long serialVersionUID = 1L;

    private final String[] columnNames;

    public InvalidVectorFileException(String file, String problem) {
        this(file, problem, List.of());
    }

    public InvalidVectorFileException(String file, String problem, List<String> columnNames) {
        super(file + ": " + problem);
        this.columnNames = columnNames.toArray(String[]::new);
    }

    /** {@code rowNumber} counts from 0 within the file. */
    public InvalidVectorFileException(String file, long rowNumber, String problem) {
        this(file, "row " + rowNumber + " " + problem);
    }

    /** Returns all columns of the file if an option names an absent one, and otherwise none. */
    public List<String> getColumnNames() {
        return List.of(columnNames);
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

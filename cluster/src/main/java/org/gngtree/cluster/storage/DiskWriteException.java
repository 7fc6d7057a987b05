package org.gngtree.cluster.storage;

import java.io.IOException;

/** The failure of an operation that changes the disk. It says nothing about a file that is being read. */
final class DiskWriteException extends IOException {
    private static final long serialVersionUID = 1;

    DiskWriteException(IOException cause) {
        super(cause.getMessage(), cause);
    }

    /** Error messages quote this text, and should name the system's error. */
    @Override
    @SuppressWarnings("OverrideThrowableToString")
    public String toString() {
        return String.valueOf(getCause());
    }
}

package org.gngtree.core.io;

import java.io.IOException;

/** A file is intact, but this release cannot read its format version. Repairing it from a replica does not help. */
public final class UnsupportedFormatException extends IOException {
    private static final long serialVersionUID = 1L;

    public UnsupportedFormatException(String message) {
        super(message);
    }
}

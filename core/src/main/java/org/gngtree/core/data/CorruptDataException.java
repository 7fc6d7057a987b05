package org.gngtree.core.data;

import java.io.IOException;

/** Stored bytes are truncated, fail their checksum or violate an invariant of their format. */
public final class CorruptDataException extends IOException {
    private static final long serialVersionUID = 1L;

    public CorruptDataException(String message) {
        super(message);
    }
}

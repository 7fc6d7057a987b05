package org.gngtree.formats.storage;

import java.io.IOException;

/** An S3 endpoint or a shared directory did not deliver the bytes of a file, which may well be valid. */
public sealed class SourceException extends IOException {
    private static final long serialVersionUID = 1;

    public SourceException(String message) {
        super(message);
    }

    /** The credentials do not permit the request. */
    static final class AccessDenied extends SourceException {
        private static final long serialVersionUID = 1;

        AccessDenied(String message) {
            super(message);
        }
    }
}

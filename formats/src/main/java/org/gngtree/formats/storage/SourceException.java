package org.gngtree.formats.storage;

import java.io.IOException;

/** An S3 endpoint or a shared directory did not deliver the bytes of a file, which may well be valid. */
public sealed class SourceException extends IOException {
    private static final long serialVersionUID = 1;

    public SourceException(String message) {
        super(message);
    }

    /** The credentials do not permit the request. */
    public static final class AccessDenied extends SourceException {
        private static final long serialVersionUID = 1;

        AccessDenied(String message) {
            super(message);
        }
    }

    /** The bucket or the object does not exist. */
    public static final class NotFound extends SourceException {
        private static final long serialVersionUID = 1;

        NotFound(String message) {
            super(message);
        }
    }

    /** The location cannot name a file with the given settings, so no retry helps. */
    public static final class InvalidLocation extends SourceException {
        private static final long serialVersionUID = 1;

        InvalidLocation(String message) {
            super(message);
        }
    }
}

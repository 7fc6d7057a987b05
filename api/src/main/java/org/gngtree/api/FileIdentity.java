package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the contents of a file that a dataset holds or has removed.
 *
 * @param chunks the checksums of the stored rows; empty for a removed file with a content fingerprint
 */
public record FileIdentity(
        long id, String name, boolean removed, @Nullable String fingerprint, List<ChunkChecksums> chunks) {
    /** Starts a fingerprint of the form {@code sha256:<digest of the file>:<digest of the read options>}. */
    public static final String CONTENT_FINGERPRINT_PREFIX = "sha256:";

    /** The hexadecimal checksums of one chunk. */
    public record ChunkChecksums(
            int rowCount, String rowChecksum, @Nullable String labelChecksum) {}

    /** Omits the read options from a fingerprint of the command. Returns any other {@code fingerprint} unchanged. */
    public static String getContentPrefix(String fingerprint) {
        int end = fingerprint.lastIndexOf(':') + 1;
        return fingerprint.startsWith(CONTENT_FINGERPRINT_PREFIX) && end > CONTENT_FINGERPRINT_PREFIX.length()
                ? fingerprint.substring(0, end)
                : fingerprint;
    }
}

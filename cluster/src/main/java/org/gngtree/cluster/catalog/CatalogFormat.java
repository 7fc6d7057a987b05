package org.gngtree.cluster.catalog;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.gngtree.cluster.rpc.Codec;

/**
 * The stored form of log entries and snapshots: one format version byte, then zlib-compressed CBOR. Every node
 * receives every entry from the leader, which makes compression worthwhile.
 */
final class CatalogFormat {
    private static final int VERSION_INPUT_FILES = 2;

    /** Adds commands and optional fields only, so a value of version 2 decodes with those fields null. */
    private static final int VERSION_CONTENT_CHECKSUMS = 3;

    /** Adds commands and optional fields in the same way, such as the check of a changed file at an import's commit. */
    private static final int VERSION_CHANGED_FILES = 4;

    /** Adds commands and optional fields in the same way, such as the record of a refused request. */
    private static final int VERSION_REFUSED_REQUESTS = 5;

    private static final Set<Integer> READABLE_VERSIONS =
            Set.of(VERSION_INPUT_FILES, VERSION_CONTENT_CHECKSUMS, VERSION_CHANGED_FILES, VERSION_REFUSED_REQUESTS);

    private CatalogFormat() {}

    static byte[] encodeValue(Object value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(VERSION_REFUSED_REQUESTS);
        try (OutputStream output = new DeflaterOutputStream(bytes)) {
            output.write(Codec.CBOR.writeValueAsBytes(value));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return bytes.toByteArray();
    }

    static <T> T decodeValue(byte[] bytes, Class<T> type) {
        if (!READABLE_VERSIONS.contains((int) bytes[0])) {
            throw new IllegalStateException("the catalog has format version " + bytes[0]
                    + ", but this release reads versions " + VERSION_INPUT_FILES + " to " + VERSION_REFUSED_REQUESTS
                    + "; run the release that wrote it");
        }
        try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(bytes, 1, bytes.length - 1))) {
            return Codec.CBOR.readValue(input.readAllBytes(), type);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}

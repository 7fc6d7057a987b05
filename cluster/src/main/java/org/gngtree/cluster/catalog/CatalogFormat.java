package org.gngtree.cluster.catalog;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.gngtree.cluster.rpc.Codec;
import tools.jackson.core.JsonParser;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.jdk.StringDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.dataformat.cbor.CBORMapper;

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

    /** The format of release 0.5.0. */
    private static final int VERSION_FEATURE_LEVELS = 6;

    private static final Set<Integer> READABLE_VERSIONS = Set.of(
            VERSION_INPUT_FILES,
            VERSION_CONTENT_CHECKSUMS,
            VERSION_CHANGED_FILES,
            VERSION_REFUSED_REQUESTS,
            VERSION_FEATURE_LEVELS);

    /**
     * A file's name occurs three times and a worker's once per replica, and a coordinator holds both the state machine's catalog
     * and a replica. Sharing equal strings more than halves their memory.
     */
    private static final CBORMapper INTERNING_MAPPER = Codec.CBOR
            .rebuild()
            .addModule(new SimpleModule()
                    .addDeserializer(String.class, new InterningDeserializer())
                    .addKeyDeserializer(String.class, new InterningKeyDeserializer()))
            .build();

    private CatalogFormat() {}

    static byte[] encodeValue(Object value) {
        ByteArrayBuilder bytes = new ByteArrayBuilder();
        bytes.write(VERSION_FEATURE_LEVELS);
        try (OutputStream output = new DeflaterOutputStream(bytes)) {
            Codec.CBOR.writeValue(output, value);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return bytes.toByteArray();
    }

    /** Returns whether the leader that wrote {@code entry} follows each change of the versions with a {@link RecordCommit}. */
    static boolean hasCommitRecords(byte[] entry) {
        return entry[0] >= VERSION_REFUSED_REQUESTS;
    }

    static <T> T decodeValue(byte[] bytes, Class<T> type) {
        if (!READABLE_VERSIONS.contains((int) bytes[0])) {
            throw new IllegalStateException("the catalog has format version " + bytes[0]
                    + ", but this release reads versions " + VERSION_INPUT_FILES + " to " + VERSION_FEATURE_LEVELS
                    + "; run the release that wrote it");
        }
        try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(bytes, 1, bytes.length - 1))) {
            return INTERNING_MAPPER.readValue(input, type);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static final class InterningDeserializer extends ValueDeserializer<String> {
        @Override
        public String deserialize(JsonParser parser, DeserializationContext context) {
            return StringDeserializer.instance.deserialize(parser, context).intern();
        }
    }

    private static final class InterningKeyDeserializer extends KeyDeserializer {
        @Override
        public String deserializeKey(String key, DeserializationContext context) {
            return key.intern();
        }
    }
}

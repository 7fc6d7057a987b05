package org.gngtree.cluster.catalog;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.gngtree.cluster.config.FeatureLevels;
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
 *
 * <p>An unknown field or command is an error, since a node that ignored it would diverge unnoticed. A record therefore lists the
 * fields that a release has stored and that it no longer has in {@code @JsonIgnoreProperties}, and a released command keeps its class.
 */
final class CatalogFormat {
    private static final int VERSION_INPUT_FILES = 2;

    private static final int VERSION_REFUSED_REQUESTS = 5;

    /** The version that is written from each feature level on. */
    private static final NavigableMap<Integer, Integer> VERSIONS_BY_LEVEL =
            new TreeMap<>(Map.of(FeatureLevels.INITIAL_LEVEL, 6, FeatureLevels.LEVEL_2, 7));

    private static final int LATEST_VERSION = VERSIONS_BY_LEVEL.lastEntry().getValue();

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

    static byte[] encodeSnapshot(Catalog catalog) {
        return encodeValue(catalog, catalog.resolveFeatureLevel());
    }

    static byte[] encodeValue(Object value, int featureLevel) {
        ByteArrayBuilder bytes = new ByteArrayBuilder();
        bytes.write(VERSIONS_BY_LEVEL.floorEntry(featureLevel).getValue());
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

    static boolean hasDatasetRevisions(byte[] entry) {
        return entry[0] > VERSION_REFUSED_REQUESTS;
    }

    static <T> T decodeValue(byte[] bytes, Class<T> type) {
        if (bytes[0] < VERSION_INPUT_FILES || bytes[0] > LATEST_VERSION) {
            throw new IllegalStateException("the catalog has format version " + bytes[0]
                    + ", but this release reads versions " + VERSION_INPUT_FILES + " to " + LATEST_VERSION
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

package org.gngtree.cluster.rpc;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Function;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.MapperFeature;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Converts messages to and from bytes. Every message ends in one zero byte, which an error reply replaces; a bulk
 * message reserves that byte in advance and is therefore never copied.
 */
public record Codec<T>(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
    /** Refuses unknown fields and omits null ones, so another release can decode a message as long as its new fields are null. */
    public static final CBORMapper CBOR = CBORMapper.builder(CBORFactory.builder()
                    // File names are keys of maps, and the parser's table of names takes quadratic time for long ones.
                    .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                    .build())
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .changeDefaultPropertyInclusion(
                    _ -> JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
            .build();

    /** The codec of buffers from {@link #allocateBulk}. */
    public static final Codec<ByteBuffer> BULK = new Codec<>(ByteBuffer::array, Codec::wrapBulk);

    /** Returns the CBOR codec of {@code type}. */
    public static <T> Codec<T> createCbor(Class<T> type) {
        return createCbor(CBOR.constructType(type));
    }

    /** Returns the CBOR codec of a generic {@code type}. */
    public static <T> Codec<T> createCbor(JavaType type) {
        return new Codec<>(
                message -> {
                    ByteArrayOutputStream output = new ByteArrayOutputStream();
                    CBOR.writerFor(type).writeValue(output, message);
                    output.write(0);
                    return output.toByteArray();
                },
                bytes -> CBOR.readValue(bytes, 0, bytes.length - 1, type));
    }

    /** Allocates a little-endian bulk message of {@code size} bytes. */
    public static ByteBuffer allocateBulk(int size) {
        return wrapBulk(new byte[size + 1]);
    }

    private static ByteBuffer wrapBulk(byte[] bytes) {
        return ByteBuffer.wrap(bytes, 0, bytes.length - 1).order(ByteOrder.LITTLE_ENDIAN);
    }
}

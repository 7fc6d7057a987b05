package org.gngtree.server.http;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.core.data.RowBlock;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * A request body, divided into its field {@code vectors}, which takes 4 bytes per coordinate, and a JSON object with the others.
 *
 * @param vectors null if the body has no such field
 */
record VectorBody(byte[] otherFields, float @Nullable [][] vectors) {
    static final String BINARY_LAYOUT =
            "one line with a JSON object of the other fields, then the vectors as in a .fbin"
                    + " file: uint32 count, uint32 dimension and float32 values, little-endian";

    private static final int ARRAY_HEADER_BYTES = 24;

    /** Parses a body in the {@link #BINARY_LAYOUT}. */
    static VectorBody parseBinary(byte[] body, RequestMemory memory) {
        int lineLength = 0;
        while (lineLength < body.length && body[lineLength] != '\n') {
            lineLength++;
        }
        if (body.length - lineLength <= 2 * Integer.BYTES || body[0] != '{') {
            throw createInvalid("with Content-Type " + Route.BINARY + ", it must be " + BINARY_LAYOUT);
        }
        ByteBuffer buffer = ByteBuffer.wrap(body).position(lineLength + 1).order(ByteOrder.LITTLE_ENDIAN);
        long count = Integer.toUnsignedLong(buffer.getInt());
        long dimension = Integer.toUnsignedLong(buffer.getInt());
        if (dimension > RowBlock.MAX_DIMENSION || count * dimension * Float.BYTES != buffer.remaining()) {
            throw createInvalid("the header announces " + count + " vectors of dimension " + dimension + ", but "
                    + buffer.remaining() + " bytes follow; the body must be " + BINARY_LAYOUT);
        }
        checkCount(count);
        memory.addBytes(buffer.remaining() + count * ARRAY_HEADER_BYTES);
        FloatBuffer values = buffer.asFloatBuffer();
        float[][] vectors = new float[(int) count][(int) dimension];
        for (float[] vector : vectors) {
            values.get(vector);
        }
        return new VectorBody(Arrays.copyOf(body, lineLength), vectors);
    }

    /** Throws a {@code JacksonException} for malformed JSON. */
    static VectorBody parseJson(byte[] body, RequestMemory memory) {
        ByteArrayOutputStream otherFields = new ByteArrayOutputStream();
        float[][] vectors = null;
        try (JsonParser parser = ApiJson.MAPPER.createParser(body);
                JsonGenerator generator = ApiJson.MAPPER.createGenerator(otherFields)) {
            int depth = 0;
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (depth == 1
                        && token == JsonToken.PROPERTY_NAME
                        && parser.currentName().equals("vectors")) {
                    vectors = parseVectors(parser, memory);
                } else {
                    generator.copyCurrentEventExact(parser);
                    depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
                    checkFieldSize(otherFields.size());
                }
            }
        }
        return new VectorBody(otherFields.toByteArray(), vectors);
    }

    VectorBody {
        checkFieldSize(otherFields.length);
    }

    /** Like every query, rounds each number to float64 and then to float32. */
    private static float[][] parseVectors(JsonParser parser, RequestMemory memory) {
        checkShape(parser.nextToken() == JsonToken.START_ARRAY);
        List<float[]> vectors = new ArrayList<>();
        float[] values = new float[RowBlock.MAX_DIMENSION];
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            checkShape(parser.currentToken() == JsonToken.START_ARRAY);
            checkCount(vectors.size() + 1L);
            int dimension = 0;
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                checkShape(parser.currentToken().isNumeric());
                if (dimension == values.length) {
                    throw createInvalid("vectors[" + vectors.size() + "] has more than " + dimension + " values");
                }
                values[dimension++] = (float) parser.getDoubleValue();
            }
            memory.addBytes((long) dimension * Float.BYTES + ARRAY_HEADER_BYTES);
            vectors.add(Arrays.copyOf(values, dimension));
        }
        return vectors.toArray(float[][]::new);
    }

    private static void checkShape(boolean isValid) {
        if (!isValid) {
            throw createInvalid("field 'vectors' must be an array of arrays of numbers");
        }
    }

    private static void checkCount(long vectorCount) {
        if (vectorCount > CandidatesRequest.MAX_VECTOR_COUNT) {
            throw createInvalid("it has more than " + CandidatesRequest.MAX_VECTOR_COUNT + " vectors");
        }
    }

    private static void checkFieldSize(int byteCount) {
        if (byteCount > ApiLimits.MAX_FILTERED_JSON_BYTES) {
            throw new ApiException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "the fields other than 'vectors' exceed the limit of " + ApiLimits.MAX_FILTERED_JSON_BYTES
                            + " bytes");
        }
    }

    private static ApiException createInvalid(String problem) {
        return new ApiException(ErrorCode.INVALID_REQUEST, "request body: " + problem);
    }
}

package org.gngtree.server.http;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.column.PackedStringList;
import org.gngtree.cluster.runtime.RequestMemory;
import org.gngtree.server.config.JsonErrors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.deser.jdk.StringDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** Reads and parses the body of one request, and counts each allocation in the request's memory before making it. */
final class RequestBody {
    private static final byte[] EMPTY_OBJECT = {'{', '}'};

    /** An upload holds its memory for seconds, so the client loses least by trying another node soon. */
    private static final Duration UPLOAD_WAIT = Duration.ofMillis(200);

    /** Labels take up to two bytes per byte of JSON once parsed, and one more when they are encoded. */
    private static final int LABEL_COPY_COUNT = 3;

    /** Up to this length, a label that is too long gets the error that names its size. */
    private static final int MAX_PARSED_LABEL_LENGTH = 16 * ChunkColumns.MAX_LABEL_BYTES;

    private static final JsonMapper REQUEST_MAPPER =
            ApiJson.MAPPER.rebuild().addModule(UnicodeStrings.createModule()).build();

    private static final JsonMapper LABEL_MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxStringLength(MAX_PARSED_LABEL_LENGTH)
                            .build())
                    .build())
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
            // Numbers are kept as text, which is exact, until the type of their column is known.
            .addModule(new SimpleModule()
                    .addAbstractTypeMapping(List.class, PackedStringList.class)
                    .addAbstractTypeMapping(Map.class, AttributeMap.class)
                    .addDeserializer(Object.class, StringDeserializer.instance))
            .build();

    private final long contentLength;
    private final InputStream input;
    private final RequestMemory memory;
    private final ClientPace pace;
    private final boolean isBinary;
    private @Nullable CaseEvidence evidence;

    RequestBody(Request request, InputStream input, RequestMemory memory, ClientPace pace) {
        this.contentLength = request.getLength();
        this.isBinary = Route.BINARY.equalsIgnoreCase(
                HttpField.stripParameters(request.getHeaders().get(HttpHeader.CONTENT_TYPE)));
        this.input = input;
        this.memory = memory;
        this.pace = pace;
    }

    /** Returns null unless a request that needs it has been parsed. */
    @Nullable
    CaseEvidence getEvidence() {
        return evidence;
    }

    byte[] readBytes(int limitBytes) {
        return readBytes(limitBytes, UPLOAD_WAIT);
    }

    private byte[] readBytes(int limitBytes, Duration memoryTimeout) {
        try {
            if (contentLength < 0) {
                // readAllBytes collects blocks and then copies them.
                return openStream(limitBytes, 2, memoryTimeout, null).readAllBytes();
            }
            var stream = new DataInputStream(openStream(limitBytes, 1, memoryTimeout, null));
            byte[] bytes = new byte[(int) contentLength];
            stream.readFully(bytes);
            return bytes;
        } catch (IOException exception) {
            throw createIncomplete(exception);
        }
    }

    <T> T readJson(Class<T> type, int limitBytes) {
        try {
            T value = type == ChunkColumns.class
                    ? LABEL_MAPPER.readValue(
                            openStream(limitBytes, LABEL_COPY_COUNT, UPLOAD_WAIT, new UnescapedSize()), type)
                    : parseRequest(readBytes(limitBytes, RequestMemory.MAX_WAIT), type);
            if (value == null) {
                throw createInvalid("the document must be a JSON object, not null", null);
            }
            return value;
        } catch (JacksonException exception) {
            if (exception.getCause() instanceof ApiException readError) {
                throw readError;
            }
            throw createInvalid(
                    type == ChunkColumns.class && exception instanceof StreamConstraintsException
                            ? "each label or attribute must have at most " + ChunkColumns.MAX_LABEL_BYTES + " bytes"
                            : JsonErrors.describeError(exception),
                    exception);
        }
    }

    private <T> @Nullable T parseRequest(byte[] body, Class<T> type) {
        T request = type == CandidatesRequest.class ? type.cast(parseCandidatesRequest(body)) : parseJson(body, type);
        evidence = request == null ? null : CaseEvidence.fromRequest(request, body);
        return request;
    }

    private @Nullable CandidatesRequest parseCandidatesRequest(byte[] body) {
        VectorBody parts = isBinary ? VectorBody.parseBinary(body, memory) : VectorBody.parseJson(body, memory);
        CandidatesRequest request = parseJson(parts.otherFields(), CandidatesRequest.class);
        if (request != null && request.vectors() != null) {
            throw createInvalid("the JSON line of a binary body must not have the field 'vectors'", null);
        }
        return request == null
                ? null
                : request.toBuilder().setVectors(parts.vectors()).build();
    }

    private <T> @Nullable T parseJson(byte[] json, Class<T> type) {
        memory.acquireBytes(estimateParsedBytes(json));
        return REQUEST_MAPPER.readValue(isBlank(json) ? EMPTY_OBJECT : json, type);
    }

    /** The parsed size depends on the number of values more than on the length: {@code {},} becomes a whole record. */
    private static long estimateParsedBytes(byte[] json) {
        long byteCount = 0;
        for (byte character : json) {
            byteCount += switch (character) {
                case '{', '[' -> 128;
                case '"' -> 32;
                case ',' -> 20;
                default -> Character.BYTES;
            };
        }
        return byteCount;
    }

    /**
     * Returns the body as a stream that counts {@code copyCount} bytes of memory for each of its first {@code limitBytes}.
     * With {@code unescapedSize}, the limit applies to that size, which bounds what a streaming parser keeps.
     */
    private InputStream openStream(
            int limitBytes, int copyCount, Duration memoryTimeout, @Nullable UnescapedSize unescapedSize) {
        checkSize(unescapedSize == null ? contentLength : contentLength / UnescapedSize.MAX_ESCAPE_BYTES, limitBytes);
        memory.reserveAhead((long) Math.clamp(contentLength, 0, limitBytes) * copyCount, memoryTimeout);
        return new InputStream() {
            private long totalBytes;

            @Override
            public int read() {
                byte[] value = new byte[1];
                return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
            }

            @Override
            public int read(byte[] destination, int offset, int length) {
                try {
                    int byteCount = pace.timeTransfer(() -> input.read(destination, offset, length));
                    if (byteCount > 0) {
                        long countedBytes = Math.clamp(limitBytes - totalBytes, 0, byteCount);
                        totalBytes += byteCount;
                        checkSize(
                                unescapedSize == null
                                        ? totalBytes
                                        : unescapedSize.addBytes(destination, offset, byteCount),
                                limitBytes);
                        memory.addBytes(countedBytes * copyCount);
                    }
                    return byteCount;
                } catch (IOException exception) {
                    throw createIncomplete(exception);
                }
            }
        };
    }

    private static boolean isBlank(byte[] bytes) {
        for (byte character : bytes) {
            if (!Character.isWhitespace(character)) {
                return false;
            }
        }
        return true;
    }

    private static void checkSize(long byteCount, int limitBytes) {
        if (byteCount > limitBytes) {
            throw new ApiException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "the request body exceeds the limit of %d bytes".formatted(limitBytes));
        }
    }

    private static ApiException createInvalid(String problem, @Nullable Throwable cause) {
        return new ApiException(ErrorCode.INVALID_REQUEST, "request body: " + problem, cause);
    }

    /** A stalled or broken connection is transient, so the error is retryable. */
    private static ApiException createIncomplete(IOException cause) {
        return new ApiException(ErrorCode.UNAVAILABLE, "the request body is incomplete: " + cause, cause);
    }
}

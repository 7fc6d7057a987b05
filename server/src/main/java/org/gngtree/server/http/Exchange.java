package org.gngtree.server.http;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ErrorCode;
import org.gngtree.server.config.JsonErrors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** One HTTP request and its response. Invalid input throws an {@link ApiException} that names the field or parameter. */
final class Exchange {
    private static final Logger LOGGER = LoggerFactory.getLogger(Exchange.class);

    private final Context context;

    Exchange(Context context) {
        this.context = context;
    }

    /** Refuses other query parameters, because ignoring a misspelled one would change the meaning of the request. */
    void checkQueryParameters(@Nullable String expectedName) {
        for (String name : context.queryParamMap().keySet()) {
            if (!name.equals(expectedName)) {
                throw createInvalid("query parameter '%s' is unknown; this route takes %s"
                        .formatted(name, expectedName == null ? "none" : "'" + expectedName + "'"));
            }
        }
    }

    /** Returns a path parameter, or else a required query parameter. */
    String getString(String name) {
        String value = context.pathParamMap().getOrDefault(name, context.queryParam(name));
        if (value == null) {
            throw createInvalid("query parameter '%s' is required".formatted(name));
        }
        return value;
    }

    @Nullable
    String getOptionalString(String name) {
        return context.queryParam(name);
    }

    long getLong(String name) {
        return parseParameter(name, Long::valueOf, "a 64-bit integer");
    }

    @Nullable
    Long getOptionalLong(String name) {
        return context.queryParam(name) == null ? null : getLong(name);
    }

    int getInt(String name) {
        return parseParameter(name, Integer::valueOf, "a 32-bit integer");
    }

    boolean getBoolean(String name) {
        String value = getString(name);
        if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
            throw createInvalid("parameter '%s' must be true or false, not '%s'".formatted(name, value));
        }
        return Boolean.parseBoolean(value);
    }

    @Nullable
    String getIdempotencyKey() {
        return context.header("Idempotency-Key");
    }

    /** Parses the body as JSON whatever its Content-Type. An empty body is equivalent to an empty object. */
    <T> T readJson(Class<T> type) {
        return readJson(type, ApiLimits.MAX_JSON_BYTES);
    }

    <T> T readJson(Class<T> type, int limitBytes) {
        byte[] body = readBody(limitBytes);
        boolean blank = IntStream.range(0, body.length).allMatch(index -> Character.isWhitespace(body[index]));
        byte[] json = blank ? "{}".getBytes(StandardCharsets.UTF_8) : body;
        try {
            return Optional.ofNullable(ApiJson.MAPPER.readValue(json, type))
                    .orElseThrow(() -> createInvalid("request body: the document must be a JSON object, not null"));
        } catch (JacksonException exception) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST, "request body: " + JsonErrors.describeError(exception), exception);
        }
    }

    /** Returns the Content-Length, or {@code limitBytes} if it is unknown. Refuses a greater length. */
    int getMaxBodyBytes(int limitBytes) {
        long length = context.req().getContentLengthLong();
        if (length > limitBytes) {
            throw createTooLarge(limitBytes);
        }
        return length < 0 ? limitBytes : (int) length;
    }

    byte[] readBody(int limitBytes) {
        int maxBytes = getMaxBodyBytes(limitBytes);
        try {
            InputStream input = context.req().getInputStream();
            if (context.req().getContentLengthLong() >= 0) {
                byte[] body = new byte[maxBytes];
                new DataInputStream(input).readFully(body);
                return body;
            }
            byte[] body = input.readNBytes(limitBytes + 1);
            if (body.length > limitBytes) {
                throw createTooLarge(limitBytes);
            }
            return body;
        } catch (IOException exception) {
            // A stalled or broken connection is transient, so the error is retryable.
            throw new ApiException(ErrorCode.UNAVAILABLE, "the request body is incomplete: " + exception, exception);
        }
    }

    /** Streams the JSON, so that a large answer is not held twice. */
    void sendJson(HttpStatus status, Object body) {
        context.status(status).contentType("application/json");
        try {
            ApiJson.MAPPER.writeValue(context.res().getOutputStream(), body);
        } catch (IOException | JacksonException exception) {
            LOGGER.debug("cannot send the response to {}", context.path(), exception);
        }
    }

    void sendNoContent() {
        context.status(HttpStatus.NO_CONTENT);
    }

    private <T> T parseParameter(String name, Function<String, T> parser, String expectedType) {
        String value = getString(name);
        try {
            return parser.apply(value);
        } catch (NumberFormatException exception) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "parameter '%s' must be %s, not '%s'".formatted(name, expectedType, value),
                    exception);
        }
    }

    private static ApiException createInvalid(String message) {
        return new ApiException(ErrorCode.INVALID_REQUEST, message);
    }

    private static ApiException createTooLarge(int limitBytes) {
        return new ApiException(
                ErrorCode.REQUEST_TOO_LARGE, "the request body exceeds the limit of %d bytes".formatted(limitBytes));
    }
}

package org.gngtree.client;

import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.regex.Pattern;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * One logical request, which can be sent to any endpoint any number of times.
 *
 * @param path the path and query string, already percent-encoded
 * @param requestId lets a node recognize the attempts of this call, also if other calls have the same key
 * @param longRunning whether the duration grows with the dataset, so that no fixed timeout suits it
 */
record ApiCall(
        String method,
        String path,
        @Nullable Body body,
        @Nullable String idempotencyKey,
        @Nullable String requestId,
        boolean longRunning) {

    static final String QUERY_BATCH_SUFFIX = "/query-batch";
    static final String CANDIDATES_SUFFIX = "/candidates";

    /** The keys that reach a node unchanged. The HTTP client replaces other characters, so different keys would collide. */
    private static final Pattern KEY_PATTERN = Pattern.compile("(?! )\\p{Print}+(?<! )");

    /** The first {@code length} elements of {@code bytes}. */
    record Body(String contentType, byte[] bytes, int length) {}

    static ApiCall create(String method, String path) {
        return new ApiCall(method, path, null, null, null, false);
    }

    static ApiCall createForDataset(String method, String dataset, String suffix) {
        return create(method, "/v1/datasets/" + encodeName(dataset) + suffix);
    }

    /** Returns the name as one path segment. Servers and proxies may treat dot segments and slashes as structure. */
    static String encodeName(String name) {
        if (name.isEmpty() || name.equals(".") || name.equals("..") || name.contains("/")) {
            throw new ApiException(ErrorCode.INVALID_REQUEST, "'" + name + "' is not a valid name");
        }
        return URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** Appends the query parameter {@code name}, unless {@code value} is null. */
    ApiCall withParameter(String name, @Nullable Object value) {
        String suffix = value == null
                ? ""
                : (path.contains("?") ? "&" : "?") + name + "="
                        + URLEncoder.encode(value.toString(), StandardCharsets.UTF_8);
        return new ApiCall(method, path + suffix, body, idempotencyKey, requestId, longRunning);
    }

    ApiCall withJson(Object value) {
        byte[] json = ApiJson.MAPPER.writeValueAsBytes(value);
        return withBody(new Body("application/json", json, json.length));
    }

    /** Sets a binary body: {@code fields} as one line of JSON, then {@code vectors} as in a .fbin file. */
    ApiCall withVectors(Object fields, float @Nullable [][] vectors) {
        if (vectors == null || vectors.length == 0) {
            throw new ApiException(ErrorCode.INVALID_REQUEST, "at least one vector is required");
        }
        byte[] json = ApiJson.MAPPER.writeValueAsBytes(fields);
        int dimension = vectors[0].length;
        long size = json.length + 1 + 2L * Integer.BYTES + (long) vectors.length * dimension * Float.BYTES;
        if (size > CandidatesRequest.MAX_BODY_BYTES) {
            throw new ApiException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    vectors.length + " vectors of dimension " + dimension + " exceed the limit of "
                            + CandidatesRequest.MAX_BODY_BYTES + " bytes per request");
        }
        ByteBuffer bytes = ByteBuffer.allocate((int) size).order(ByteOrder.LITTLE_ENDIAN);
        FloatBuffer values = bytes.put(json)
                .put((byte) '\n')
                .putInt(vectors.length)
                .putInt(dimension)
                .asFloatBuffer();
        for (int index = 0; index < vectors.length; index++) {
            if (vectors[index].length != dimension) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        "vectors[" + index + "] has dimension " + vectors[index].length + ", but vectors[0] has "
                                + dimension);
            }
            values.put(vectors[index]);
        }
        return withBody(new Body("application/octet-stream", bytes.array(), bytes.capacity()));
    }

    ApiCall withBytes(byte[] bytes) {
        return withBody(new Body("application/octet-stream", bytes, bytes.length));
    }

    ApiCall withBody(Body newBody) {
        return new ApiCall(method, path, newBody, idempotencyKey, requestId, longRunning);
    }

    /** Uses a new random key if {@code key} is null, so that retries of this call take effect once. */
    ApiCall withIdempotencyKey(@Nullable String key) {
        if (key != null && !KEY_PATTERN.matcher(key).matches()) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "an idempotency key must consist of printable ASCII characters, without a space at either end; got '"
                            + key + "'");
        }
        String newId = UUID.randomUUID().toString();
        return new ApiCall(method, path, body, key == null ? newId : key, newId, longRunning);
    }

    /** A candidate list counts, because the nodes admit and refuse its vectors as batches. */
    boolean isQueryBatch() {
        return path.endsWith(QUERY_BATCH_SUFFIX) || path.endsWith(CANDIDATES_SUFFIX);
    }

    ApiCall markLongRunning() {
        return new ApiCall(method, path, body, idempotencyKey, UUID.randomUUID().toString(), true);
    }
}

package org.gngtree.client;

import java.util.UUID;
import org.gngtree.api.ApiJson;
import org.jspecify.annotations.Nullable;

/**
 * One logical request, which can be sent to any endpoint any number of times.
 *
 * @param path the path and query string, already percent-encoded
 * @param longRunning whether the duration grows with the dataset, so that no fixed timeout suits it
 */
record ApiCall(
        String method,
        String path,
        @Nullable Body body,
        @Nullable String idempotencyKey,
        boolean longRunning) {

    /** The first {@code length} elements of {@code bytes}. */
    record Body(String contentType, byte[] bytes, int length) {}

    static ApiCall create(String method, String path) {
        return new ApiCall(method, path, null, null, false);
    }

    /** Appends the query parameter {@code name}, unless {@code value} is null. */
    ApiCall withParameter(String name, @Nullable Long value) {
        String suffix = value == null ? "" : (path.contains("?") ? "&" : "?") + name + "=" + value;
        return new ApiCall(method, path + suffix, body, idempotencyKey, longRunning);
    }

    ApiCall withJson(Object value) {
        byte[] json = ApiJson.MAPPER.writeValueAsBytes(value);
        return withBody(new Body("application/json", json, json.length));
    }

    ApiCall withBody(Body newBody) {
        return new ApiCall(method, path, newBody, idempotencyKey, longRunning);
    }

    /** Uses a new random key if {@code key} is null, so that retries of this call take effect once. */
    ApiCall withIdempotencyKey(@Nullable String key) {
        return new ApiCall(method, path, body, key == null ? UUID.randomUUID().toString() : key, longRunning);
    }

    ApiCall markLongRunning() {
        return new ApiCall(method, path, body, idempotencyKey, true);
    }
}

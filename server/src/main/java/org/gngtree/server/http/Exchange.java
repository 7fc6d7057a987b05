package org.gngtree.server.http;

import org.jspecify.annotations.Nullable;

/** The input of a route. Invalid input throws an {@link ApiException} that names the field or parameter. */
interface Exchange {

    /** Returns a path parameter, or else a query parameter. */
    @Nullable
    String getOptionalString(String name);

    String getString(String name);

    @Nullable
    Long getOptionalLong(String name);

    long getLong(String name);

    int getInt(String name);

    boolean getBoolean(String name);

    /** Returns an optional boolean parameter, which is false by default. */
    boolean getFlag(String name);

    @Nullable
    String getIdempotencyKey();

    /** Parses the body as JSON whatever its Content-Type, unless the type has the binary form of {@link VectorBody}. An empty body is equivalent to an empty object. */
    default <T> T readJson(Class<T> type) {
        return readJson(type, ApiLimits.MAX_JSON_BYTES);
    }

    <T> T readJson(Class<T> type, int limitBytes);

    byte[] readBody(int limitBytes);
}

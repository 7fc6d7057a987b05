package org.gngtree.system.history;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a client sends.
 *
 * @param target the build id, version, row id or file id in {@code path}, or the index of a deletion, if any
 * @param rows the rows that the request uploads or appends
 */
public record Request(
        OperationType type,
        String method,
        String path,
        @Nullable Long target,
        @Nullable String idempotencyKey,
        @Nullable JsonNode body,
        @Nullable RowBatch rows) {

    /** Returns this request with a type by which the checks of the main dataset ignore it. */
    public Request withType(OperationType newType) {
        return new Request(newType, method, path, target, idempotencyKey, body, rows);
    }
}

package org.gngtree.system.history;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a client sends.
 *
 * @param target the build id, version, row id or file id in {@code path}, the index of a deletion, or the id of a restored export, if any
 * @param body JSON, or a binary node that is sent as its bytes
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

    public Request withTarget(long newTarget) {
        return new Request(type, method, path, newTarget, idempotencyKey, body, rows);
    }
}

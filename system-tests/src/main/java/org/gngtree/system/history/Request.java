package org.gngtree.system.history;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a client sends.
 *
 * @param target the build id, version, row id or file id in {@code path}, if any
 * @param rows the rows that the request uploads or appends
 */
public record Request(
        OperationType type,
        String method,
        String path,
        @Nullable Long target,
        @Nullable String idempotencyKey,
        @Nullable JsonNode body,
        @Nullable RowBatch rows) {}

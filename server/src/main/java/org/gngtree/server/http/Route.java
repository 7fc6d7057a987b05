package org.gngtree.server.http;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the HTTP API.
 *
 * @param queryParameters the only query parameters that the route accepts
 * @param changesState whether the audit log treats a request as a change
 * @param contentType of a successful reply; for JSON {@code operation} returns a value to encode, otherwise the bytes
 */
record Route(
        String method,
        String path,
        List<String> queryParameters,
        AccessControl.Role role,
        LoadClass loadClass,
        boolean changesState,
        int successStatus,
        String contentType,
        Function<Exchange, @Nullable Object> operation) {
    static final String JSON = "application/json";
    static final String BINARY = "application/octet-stream";

    /**
     * Creates an admin route that replies 200 with JSON.
     *
     * @param signature "METHOD PATH", or "METHOD PATH?PARAMETER&amp;PARAMETER..."
     */
    static Route createJson(String signature, Function<Exchange, Object> operation) {
        return create(signature, 200, JSON, operation);
    }

    /** Creates an admin route that replies 200 with a file. */
    static Route createBinary(String signature, Function<Exchange, byte[]> operation) {
        return create(signature, 200, BINARY, operation::apply);
    }

    /** Creates an admin route that replies 202 with JSON. */
    static Route createAccepted(String signature, Function<Exchange, Object> operation) {
        return create(signature, 202, JSON, operation);
    }

    /** Creates an admin route that replies 204. */
    static Route createEmpty(String signature, Consumer<Exchange> operation) {
        return create(signature, 204, JSON, exchange -> {
            operation.accept(exchange);
            return null;
        });
    }

    /** Creates a route that needs no token, and so takes no permit, and replies 200 with a document. */
    static Route createPublic(String signature, String contentType, Supplier<byte[]> document) {
        return create(signature, 200, contentType, _ -> document.get())
                .withRole(AccessControl.Role.ANONYMOUS)
                .withLoadClass(LoadClass.UNLIMITED);
    }

    /** Like {@link #createPublic}, for a document that is created once, so that slow clients do not hold a copy each. */
    static Route createConstant(String signature, String contentType, Supplier<byte[]> document) {
        AtomicReference<byte @Nullable []> cache = new AtomicReference<>();
        return createPublic(
                signature,
                contentType,
                () -> Objects.requireNonNull(cache.updateAndGet(bytes -> bytes == null ? document.get() : bytes)));
    }

    /** Opens the route to query tokens, which can change nothing. */
    Route withQueryRole() {
        return withRole(AccessControl.Role.QUERY).withoutChanges();
    }

    Route withImportRole() {
        return withRole(AccessControl.Role.IMPORT);
    }

    Route withoutChanges() {
        return new Route(method, path, queryParameters, role, loadClass, false, successStatus, contentType, operation);
    }

    Route withLoadClass(LoadClass newLoadClass) {
        return new Route(
                method, path, queryParameters, role, newLoadClass, changesState, successStatus, contentType, operation);
    }

    private Route withRole(AccessControl.Role newRole) {
        return new Route(
                method, path, queryParameters, newRole, loadClass, changesState, successStatus, contentType, operation);
    }

    private static Route create(
            String signature, int status, String contentType, Function<Exchange, @Nullable Object> operation) {
        List<String> parts = List.of(signature.split("[ ?&]", -1));
        String method = parts.getFirst();
        return new Route(
                method,
                parts.get(1),
                parts.subList(2, parts.size()),
                AccessControl.Role.ADMIN,
                LoadClass.ADMIN,
                !method.equals("GET"),
                status,
                contentType,
                operation);
    }

    /** Selects the limit of {@link ApiLimits} that applies. */
    enum LoadClass {
        QUERY,
        UPLOAD,
        ADMIN,
        METRICS,
        /** For an operation that never waits, and whose result is small or shared by all requests. It reads no body. */
        UNLIMITED
    }
}

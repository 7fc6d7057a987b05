package org.gngtree.server.http;

import io.javalin.http.HandlerType;
import io.javalin.http.HttpStatus;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the HTTP API.
 *
 * @param queryParameter the only query parameter that the route accepts
 */
record Route(
        HandlerType method,
        String path,
        @Nullable String queryParameter,
        AccessControl.Role role,
        LoadClass loadClass,
        Consumer<Exchange> handler) {

    /**
     * Creates an admin route that replies 200 with JSON.
     *
     * @param signature "METHOD PATH", or "METHOD PATH?PARAMETER"
     */
    static Route createJson(String signature, Function<Exchange, Object> operation) {
        return create(signature, exchange -> exchange.sendJson(HttpStatus.OK, operation.apply(exchange)));
    }

    /** Creates an admin route that replies 202 with JSON. */
    static Route createAccepted(String signature, Function<Exchange, Object> operation) {
        return create(signature, exchange -> exchange.sendJson(HttpStatus.ACCEPTED, operation.apply(exchange)));
    }

    /** Creates an admin route that replies 204. */
    static Route createEmpty(String signature, Consumer<Exchange> operation) {
        return create(signature, operation.andThen(Exchange::sendNoContent));
    }

    Route withQueryRole() {
        return new Route(method, path, queryParameter, AccessControl.Role.QUERY, loadClass, handler);
    }

    Route withLoadClass(LoadClass newLoadClass) {
        return new Route(method, path, queryParameter, role, newLoadClass, handler);
    }

    private static Route create(String signature, Consumer<Exchange> handler) {
        String[] parts = signature.split("[ ?]", -1);
        return new Route(
                HandlerType.findOrCreate(parts[0]),
                parts[1],
                parts.length > 2 ? parts[2] : null,
                AccessControl.Role.ADMIN,
                LoadClass.ADMIN,
                handler);
    }

    /** Selects the limit of {@link ApiLimits} that applies. */
    enum LoadClass {
        QUERY,
        UPLOAD,
        ADMIN,
        /** For an operation that never waits, and that health checks need under overload. */
        UNLIMITED
    }
}

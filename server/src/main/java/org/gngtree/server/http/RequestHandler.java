package org.gngtree.server.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.PreEncodedHttpField;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiHeaders;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.RequestContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Takes a request through routing, access control, admission, its operation and monitoring, on the calling thread. A thread
 * waits for a client only while it holds a permit of {@link Admission}, so all other responses are written asynchronously.
 */
final class RequestHandler extends Handler.Abstract {
    private static final Logger LOGGER = LoggerFactory.getLogger(RequestHandler.class);
    private static final HttpField NO_SNIFFING = new PreEncodedHttpField("X-Content-Type-Options", "nosniff");
    private static final HttpField JSON_CONTENT = new PreEncodedHttpField(HttpHeader.CONTENT_TYPE, Route.JSON);

    /** A document may load only files of this node, and its scripts cannot turn a string into markup or code. */
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'; trusted-types 'none'";

    private final Router router;
    private final AccessControl accessControl;
    private final DatasetScope scope;
    private final Admission admission;
    private final RequestMonitor monitor;
    private final Set<String> signaturesWithBody = RouteInspector.describeRoutes().stream()
            .filter(description -> description.bodyType() != null)
            .map(description -> formatSignature(description.route()))
            .collect(Collectors.toUnmodifiableSet());
    private final ActiveRequests activeRequests = new ActiveRequests();
    private final RefusalThrottle refusalThrottle = new RefusalThrottle(System.nanoTime());

    RequestHandler(
            Router router,
            AccessControl accessControl,
            DatasetScope scope,
            Admission admission,
            RequestMonitor monitor) {
        this.router = router;
        this.accessControl = accessControl;
        this.scope = scope;
        this.admission = admission;
        this.monitor = monitor;
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        // The idle timeout applies to stalled transfers, and not to the time that an operation takes.
        request.addIdleTimeoutListener(_ -> false);
        response.getHeaders().add(NO_SNIFFING);
        var exchange = new HttpExchange(request);
        try {
            try {
                Route route = router.findRoute(
                        request.getMethod(), request.getHttpURI().getPath(), exchange.getParameters());
                activeRequests.runTracked(request, response, () -> serveRoute(route, exchange, response, callback));
            } catch (ApiException error) {
                if (response.isCommitted()) {
                    // The connection ends without the last chunk, so the client cannot mistake the part for a whole
                    // answer.
                    LOGGER.warn("a response failed after its status was sent: {}", error.getMessage());
                    throw new IOException(error);
                }
                Callback completion = error.getCode() == ErrorCode.OVERLOADED
                        ? refusalThrottle.delayCompletion(request, callback)
                        : callback;
                ProblemResponses.sendProblem(response, exchange.getBody(), error, completion);
            }
        } catch (IOException | UncheckedIOException | JacksonException exception) {
            LOGGER.debug("cannot send the response to {}", request.getHttpURI().getPath(), exception);
            callback.failed(new EofException(exception));
        }
        return true;
    }

    private void serveRoute(Route route, HttpExchange exchange, Response response, Callback callback) {
        Request request = response.getRequest();
        var call = new RequestMonitor.Call(route, request, exchange);
        try {
            AccessControl.Caller caller = accessControl.identifyCaller(request, route.role());
            call.setCaller(caller);
            accessControl.checkAccess(request, caller, route.role());
            exchange.parseQueryParameters(route.queryParameters());
            if (route.loadClass() == Route.LoadClass.UNLIMITED) {
                Object result = runOperation(route, exchange, caller);
                byte[] body = result instanceof byte[] document ? document : ApiJson.MAPPER.writeValueAsBytes(result);
                monitor.recordSuccess(call, result);
                setHeaders(route, result, response);
                BodyDiscarder.sendResponse(response, body, callback);
                return;
            }
            admission.runAdmitted(route.loadClass(), request, (memory, pace) -> {
                monitor.recordAttempt(call);
                // The client decides how long its body takes, so its token must still be valid afterwards.
                exchange.admitBody(memory, pace, () -> accessControl.checkStillValid(request, caller));
                if (!signaturesWithBody.contains(formatSignature(route))) {
                    exchange.requireEmptyBody();
                }
                ClientConnection connection = new ClientConnection(request, response);
                RequestContext context = new RequestContext(
                        request.getHeaders().get(ApiHeaders.REQUEST_ID),
                        exchange.getIdempotencyKey(),
                        connection::isOpen);
                Object result;
                try {
                    result = context.<@Nullable Object>callAsCurrent(() -> runOperation(route, exchange, caller));
                } finally {
                    connection.stopChecks();
                }
                Runnable sender = () -> {
                    monitor.recordSuccess(call, result);
                    sendResult(route, result, response, pace);
                };
                if (route.changesState()) {
                    sender.run();
                } else {
                    accessControl.checkStillValid(request, caller);
                    admission.runResponse(memory, sender);
                }
            });
            callback.succeeded();
        } catch (ApiException error) {
            monitor.recordFailure(call, error.getCode());
            throw error;
        }
    }

    private static String formatSignature(Route route) {
        return route.method() + " " + route.path();
    }

    private @Nullable Object runOperation(Route route, HttpExchange exchange, AccessControl.Caller caller) {
        try {
            return caller.datasets() == null
                    ? route.operation().apply(exchange)
                    : scope.runOperation(route, exchange, caller.datasets());
        } catch (ApiException error) {
            throw error;
        } catch (RuntimeException | Error failure) {
            LOGGER.error("{} {} failed", route.method(), route.path(), failure);
            throw new ApiException(ErrorCode.INTERNAL, "internal error: " + failure, failure);
        }
    }

    /** Streams JSON, so that a large answer is not held twice. A small one leaves in a single write. */
    private static void sendResult(Route route, @Nullable Object result, Response response, ClientPace pace) {
        setHeaders(route, result, response);
        if (route.successStatus() == 204) {
            return;
        }
        try {
            var body = new ResponseStream(response, pace);
            if (result instanceof byte[] document) {
                response.getHeaders().put(HttpHeader.CONTENT_LENGTH, document.length);
                body.write(document);
            } else {
                ApiJson.MAPPER.writeValue(body, result);
            }
            body.finishBody();
        } catch (JacksonException exception) {
            // A result may fetch its labels while it is written.
            throw exception.getCause() instanceof ApiException fetchError ? fetchError : exception;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static void setHeaders(Route route, @Nullable Object result, Response response) {
        response.setStatus(route.successStatus());
        if (result instanceof byte[]) {
            response.getHeaders()
                    .put(HttpHeader.CONTENT_TYPE, route.contentType())
                    .put(HttpHeader.CACHE_CONTROL, "no-cache")
                    .put("Content-Security-Policy", CONTENT_SECURITY_POLICY);
        } else if (route.successStatus() != 204) {
            response.getHeaders().add(JSON_CONTENT);
        }
    }
}

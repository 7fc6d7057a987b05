package org.gngtree.server.http;

import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.router.EndpointNotFound;
import io.javalin.util.JavalinException;
import java.io.IOException;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTP API of one node.
 *
 * <p>Requests run on platform threads. On a machine with one core, encoding a large answer on a virtual thread would
 * occupy the only carrier thread and stall all cluster logic.
 */
public final class ApiServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ApiServer.class);

    /** Threads beyond the admission limits, which do network I/O and send refusals. */
    private static final int SPARE_THREAD_COUNT = 32;

    private static final int MIN_THREAD_COUNT = 8;

    private final AccessControl accessControl;
    private final Admission admission;
    private final ProblemResponses problems = new ProblemResponses();
    private final Javalin javalin;

    private ApiServer(ClusterApi api, HttpOptions options) {
        accessControl = new AccessControl(
                options.security() == null ? null : options.security().tokens());
        admission = new Admission(options.limits());
        javalin = Javalin.create(config -> {
            configureJetty(config, options);
            configureRoutes(config, api);
        });
    }

    /** Returns once the server accepts requests. */
    public static ApiServer start(ClusterApi api, HttpOptions options) throws IOException {
        var server = new ApiServer(api, options);
        try {
            server.javalin.start();
        } catch (JavalinException exception) {
            Throwable cause = exception;
            while (cause.getCause() != null) {
                cause = cause.getCause();
            }
            throw new IOException(
                    "cannot listen on HTTP port %s:%d: %s"
                            .formatted(options.bindHost(), options.port(), cause.getMessage()),
                    exception);
        }
        return server;
    }

    public int getPort() {
        return javalin.port();
    }

    @Override
    public void close() {
        javalin.stop();
    }

    private static void configureJetty(JavalinConfig config, HttpOptions options) {
        ApiLimits limits = options.limits();
        var threadPool = new QueuedThreadPool(
                limits.maxQueryCount()
                        + limits.maxAdminCount()
                        + limits.maxUploadCount()
                        + ProblemResponses.MAX_DISCARDING_THREAD_COUNT
                        + SPARE_THREAD_COUNT,
                MIN_THREAD_COUNT);
        threadPool.setName("http");
        config.startup.showJavalinBanner = false;
        config.startup.showOldJavalinVersionWarning = false;
        config.startup.startupWatcherEnabled = false;
        config.http.compressionStrategy = CompressionStrategy.NONE;
        config.jetty.threadPool = threadPool;
        config.jetty.addConnector((server, _) -> HttpConnectors.createConnector(server, options));
        config.jetty.modifyServer(server -> server.setErrorHandler(ProblemResponses::sendProtocolProblem));
    }

    private void configureRoutes(JavalinConfig config, ClusterApi api) {
        config.routes.before(context -> context.header("X-Content-Type-Options", "nosniff"));
        for (Route route : ApiRoutes.createRoutes(api)) {
            config.routes.addHttpHandler(route.method(), route.path(), context -> handleRequest(route, context));
        }
        config.routes.exception(
                EndpointNotFound.class,
                (_, context) -> problems.sendProblem(
                        context,
                        ErrorCode.NOT_FOUND,
                        "no route matches %s %s".formatted(context.req().getMethod(), context.path())));
        config.routes.exception(
                ApiException.class,
                (exception, context) -> problems.sendProblem(context, exception.getCode(), exception.getMessage()));
        config.routes.exception(Exception.class, (exception, context) -> sendInternalError(context, exception));
    }

    private void handleRequest(Route route, Context context) {
        accessControl.checkAccess(context, route.role());
        var exchange = new Exchange(context);
        exchange.checkQueryParameters(route.queryParameter());
        try {
            admission.runAdmitted(
                    route.loadClass(), exchange, () -> route.handler().accept(exchange));
        } catch (Error error) {
            // Javalin passes only exceptions to its handlers.
            sendInternalError(context, error);
        }
    }

    private void sendInternalError(Context context, Throwable exception) {
        LOGGER.error("{} {} failed", context.req().getMethod(), context.path(), exception);
        problems.sendProblem(context, ErrorCode.INTERNAL, "internal error: " + exception);
    }
}

package org.gngtree.server.http;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.gngtree.api.ClusterApi;
import org.gngtree.cluster.node.TokenAuthority;
import org.gngtree.server.monitor.NodeMonitors;

/**
 * The HTTP API, the monitoring routes and the dashboard of one node.
 *
 * <p>Requests run on platform threads. On a machine with one core, encoding a large answer on a virtual thread would
 * occupy the only carrier thread and stall all cluster logic. The handler sits directly on Jetty's core, because a node
 * receives too few queries for the JIT compiler to remove the cost of a servlet layer; see journal/http-overhead.md.
 */
public final class ApiServer implements AutoCloseable {
    /** Threads beyond the admission limits, which do network I/O and serve the requests that hold no permit. */
    private static final int SPARE_THREAD_COUNT = 32;

    private static final int MIN_THREAD_COUNT = 8;

    private final Server server;
    private final ServerConnector connector;

    private ApiServer(ClusterApi api, TokenAuthority authority, NodeMonitors monitors, HttpOptions options) {
        server = new Server(createThreadPool(options.limits()));
        connector = HttpConnectors.createConnector(server, options);
        server.addConnector(connector);
        server.setErrorHandler(ProblemResponses::sendProtocolProblem);
        server.setHandler(new RequestHandler(
                new Router(createRoutes(api, monitors)),
                new AccessControl(
                        options.security() == null ? null : options.security().tokens(), authority),
                new DatasetScope(api, authority),
                new Admission(options.limits(), monitors.memory()),
                new RequestMonitor(monitors)));
    }

    /** Returns once the server accepts requests. */
    public static ApiServer start(ClusterApi api, TokenAuthority authority, NodeMonitors monitors, HttpOptions options)
            throws IOException {
        var apiServer = new ApiServer(api, authority, monitors, options);
        try {
            apiServer.server.start();
        } catch (Exception exception) {
            Throwable cause = exception;
            while (cause.getCause() != null) {
                cause = cause.getCause();
            }
            throw new IOException(
                    "cannot listen on HTTP port %s:%d: %s"
                            .formatted(options.bindHost(), options.port(), cause.getMessage()),
                    exception);
        }
        return apiServer;
    }

    public int getPort() {
        return connector.getLocalPort();
    }

    @Override
    public void close() {
        LifeCycle.stop(server);
    }

    private static List<Route> createRoutes(ClusterApi api, NodeMonitors monitors) {
        List<Route> monitoringRoutes = MonitoringRoutes.createRoutes(api, monitors);
        List<Route> routes = new ArrayList<>(ApiRoutes.createRoutes(api));
        routes.addAll(monitoringRoutes);
        routes.add(Route.createConstant(
                "GET /v1/openapi.json", Route.JSON, () -> OpenApiDocument.createDocument(monitoringRoutes)));
        routes.addAll(DashboardRoutes.createRoutes());
        return routes;
    }

    private static QueuedThreadPool createThreadPool(ApiLimits limits) {
        var threadPool = new QueuedThreadPool(
                limits.maxQueryCount()
                        + limits.maxAdminCount()
                        + limits.maxUploadCount()
                        + ApiLimits.MAX_METRICS_COUNT
                        + SPARE_THREAD_COUNT,
                MIN_THREAD_COUNT);
        threadPool.setName("http");
        return threadPool;
    }
}

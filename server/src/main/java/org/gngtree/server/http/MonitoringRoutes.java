package org.gngtree.server.http;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.server.monitor.MetricsExporter;
import org.gngtree.server.monitor.NodeMonitors;

/** The routes for probes and metrics. */
final class MonitoringRoutes {
    private static final String TEXT = "text/plain; charset=utf-8";

    private MonitoringRoutes() {}

    static List<Route> createRoutes(ClusterApi api, NodeMonitors monitors) {
        return List.of(
                Route.createPublic("GET /health", TEXT, () -> "up\n".getBytes(StandardCharsets.UTF_8)),
                Route.createPublic("GET /ready", TEXT, () -> checkReadiness(api)),
                Route.createPublic(
                                "GET /metrics",
                                MetricsExporter.CONTENT_TYPE,
                                () -> MetricsExporter.exportMetrics(api, monitors))
                        .withQueryRole()
                        .withLoadClass(Route.LoadClass.METRICS));
    }

    private static byte[] checkReadiness(ClusterApi api) {
        if (!api.getNodeStatus().ready()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "this node is not registered in the catalog, has no read lease, or is still preparing its indexes");
        }
        return "ready\n".getBytes(StandardCharsets.UTF_8);
    }
}

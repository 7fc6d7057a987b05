package org.gngtree.server.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Serves the files of the dashboard. They hold no data of the cluster, so they need no token. */
final class DashboardRoutes {
    private static final List<String> ASSET_NAMES = List.of(
            "style.css",
            "icon.svg",
            "main.js",
            "api.js",
            "dom.js",
            "format.js",
            "builds.js",
            "timeline.js",
            "nodes.js",
            "latency.js",
            "datasets.js",
            "tree.js",
            "query.js",
            "hits.js",
            "candidates.js",
            "vector.js",
            "stragglers.js",
            "setup.js");
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml");

    private DashboardRoutes() {}

    static List<Route> createRoutes() {
        List<Route> routes = new ArrayList<>(List.of(createRoute("/", "index.html")));
        ASSET_NAMES.forEach(name -> routes.add(createRoute("/dashboard/" + name, name)));
        return routes;
    }

    private static Route createRoute(String path, String assetName) {
        String contentType = Objects.requireNonNull(CONTENT_TYPES.get(assetName.substring(assetName.indexOf('.') + 1)));
        return Route.createConstant("GET " + path, contentType, () -> readAsset(assetName));
    }

    private static byte[] readAsset(String name) {
        try (InputStream input = DashboardRoutes.class.getResourceAsStream("/dashboard/" + name)) {
            return Objects.requireNonNull(input, name).readAllBytes();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}

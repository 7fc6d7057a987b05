package org.gngtree.server.http;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;

/** Finds the route of a request. A segment {@code {name}} of a route's path matches any non-empty segment. */
final class Router {
    private final List<Entry> entries;

    Router(List<Route> routes) {
        entries = routes.stream()
                .sorted(Comparator.comparing(Route::loadClass))
                .map(route -> new Entry(route, List.of(splitPath(route.path()))))
                .toList();
    }

    /** Returns the route for the percent-encoded {@code path}, and adds its path parameters to {@code parameters}. */
    Route findRoute(String method, String path, Map<String, String> parameters) {
        String[] segments = splitPath(path);
        String routeMethod = method.equals("HEAD") ? "GET" : method;
        for (Entry entry : entries) {
            if (entry.route.method().equals(routeMethod) && entry.matchesSegments(segments)) {
                entry.extractParameters(segments, parameters);
                return entry.route;
            }
        }
        throw new ApiException(ErrorCode.NOT_FOUND, "no route matches %s %s".formatted(method, path));
    }

    /** Drops trailing empty segments, so that a trailing slash has no effect. */
    private static String[] splitPath(String path) {
        return path.split("/", 0);
    }

    /** Jetty refuses malformed escapes only before a semicolon. */
    private static String decodeSegment(String segment) {
        try {
            return URLDecoder.decode(segment.replace("+", "%2B"), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException exception) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "path segment '%s' has a malformed percent escape".formatted(segment),
                    exception);
        }
    }

    private record Entry(Route route, List<String> patterns) {
        boolean matchesSegments(String[] segments) {
            boolean matches = segments.length == patterns.size();
            for (int index = segments.length - 1; matches && index >= 0; index--) {
                String pattern = patterns.get(index);
                matches = pattern.startsWith("{") ? !segments[index].isEmpty() : pattern.equals(segments[index]);
            }
            return matches;
        }

        /** Jetty's own decoded path would drop text after a semicolon. */
        void extractParameters(String[] segments, Map<String, String> parameters) {
            for (int index = 0; index < segments.length; index++) {
                String pattern = patterns.get(index);
                if (pattern.startsWith("{")) {
                    parameters.put(pattern.substring(1, pattern.length() - 1), decodeSegment(segments[index]));
                }
            }
        }
    }
}

package org.gngtree.server.http;

import java.util.List;
import java.util.Map;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryApi;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;

/** Maps a route to each method of {@link QueryApi}. */
final class QueryRoutes {
    private QueryRoutes() {}

    static List<Route> createRoutes(QueryApi api) {
        return List.of(
                Route.createJson(
                                "POST /v1/datasets/{name}/query",
                                request -> api.runQuery(
                                        request.getString("name"),
                                        request.readJson(QueryRequest.class, ApiLimits.MAX_FILTERED_JSON_BYTES)))
                        .withQueryRole()
                        .withLoadClass(Route.LoadClass.QUERY),
                Route.createJson(
                                "POST /v1/datasets/{name}/query-batch",
                                request -> Map.of(
                                        "answers",
                                        api.runQueryBatch(
                                                request.getString("name"),
                                                request.readJson(
                                                        QueryBatchRequest.class, ApiLimits.MAX_FILTERED_JSON_BYTES))))
                        .withQueryRole()
                        .withLoadClass(Route.LoadClass.QUERY),
                Route.createJson(
                                "GET /v1/datasets/{name}/rows/{id}?known_generation&filter&min_revision&known_cluster_id",
                                request -> api.getRow(
                                        request.getString("name"),
                                        request.getLong("id"),
                                        request.getOptionalLong("known_generation"),
                                        Filter.fromOptionalJson(request.getOptionalString("filter")),
                                        request.getOptionalLong("min_revision"),
                                        request.getOptionalString("known_cluster_id")))
                        .withQueryRole()
                        .withLoadClass(Route.LoadClass.QUERY),
                Route.createJson(
                                "POST /v1/datasets/{name}/scan",
                                request -> api.runScan(
                                        request.getString("name"),
                                        request.readJson(QueryRequest.class, ApiLimits.MAX_FILTERED_JSON_BYTES)))
                        .withoutChanges(),
                Route.createJson(
                                "POST /v1/datasets/{name}/scan-batch",
                                request -> Map.of(
                                        "answers",
                                        api.runScanBatch(
                                                request.getString("name"),
                                                request.readJson(
                                                        QueryBatchRequest.class, ApiLimits.MAX_FILTERED_JSON_BYTES))))
                        .withoutChanges());
    }
}

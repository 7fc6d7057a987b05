package org.gngtree.server.http;

import java.util.List;
import java.util.Map;
import org.gngtree.api.ScheduleApi;
import org.gngtree.api.ScheduleRequest;

/** Maps a route to each method of {@link ScheduleApi}. */
final class ScheduleRoutes {
    private ScheduleRoutes() {}

    static List<Route> createRoutes(ScheduleApi api) {
        return List.of(
                Route.createJson(
                        "PUT /v1/datasets/{name}/schedule",
                        request -> api.setSchedule(
                                request.getString("name"),
                                request.readJson(ScheduleRequest.class),
                                request.getIdempotencyKey())),
                Route.createJson(
                        "GET /v1/datasets/{name}/schedule", request -> api.getSchedule(request.getString("name"))),
                Route.createEmpty(
                        "DELETE /v1/datasets/{name}/schedule",
                        request -> api.deleteSchedule(request.getString("name"), request.getIdempotencyKey())),
                Route.createJson("GET /v1/schedules", _ -> Map.of("schedules", api.listSchedules())));
    }
}

package org.gngtree.client;

import java.util.List;
import org.gngtree.api.ScheduleApi;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.ScheduleStatus;
import org.jspecify.annotations.Nullable;

/** The {@link ScheduleApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface ScheduleCalls extends ScheduleApi permits GngTreeClient {
    ClusterConnection getConnection();

    @Override
    default ScheduleStatus setSchedule(String dataset, ScheduleRequest request, @Nullable String idempotencyKey) {
        return getConnection()
                .fetchRecord(
                        ApiCall.createForDataset("PUT", dataset, "/schedule")
                                .withIdempotencyKey(idempotencyKey)
                                .withJson(request),
                        ScheduleStatus.class);
    }

    @Override
    default ScheduleStatus getSchedule(String dataset) {
        return getConnection().fetchRecord(ApiCall.createForDataset("GET", dataset, "/schedule"), ScheduleStatus.class);
    }

    @Override
    default List<ScheduleStatus> listSchedules() {
        record ScheduleList(List<ScheduleStatus> schedules) {}
        return getConnection()
                .fetchRecord(ApiCall.create("GET", "/v1/schedules"), ScheduleList.class)
                .schedules();
    }

    @Override
    default void deleteSchedule(String dataset, @Nullable String idempotencyKey) {
        getConnection()
                .executeCall(
                        ApiCall.createForDataset("DELETE", dataset, "/schedule").withIdempotencyKey(idempotencyKey));
    }
}

package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations that manage recurring builds. The contract of {@link ClusterApi} applies. */
public interface ScheduleApi {
    /** {@code PUT /v1/datasets/{name}/schedule}: creates or replaces the dataset's recurring build. */
    ScheduleStatus setSchedule(String dataset, ScheduleRequest request, @Nullable String idempotencyKey);

    /** {@code GET /v1/datasets/{name}/schedule}. */
    ScheduleStatus getSchedule(String dataset);

    /** {@code GET /v1/schedules}: returns {@code {"schedules": [...]}}. */
    List<ScheduleStatus> listSchedules();

    /** {@code DELETE /v1/datasets/{name}/schedule}: removes the schedule, if any. Its queued builds still run. */
    void deleteSchedule(String dataset, @Nullable String idempotencyKey);
}

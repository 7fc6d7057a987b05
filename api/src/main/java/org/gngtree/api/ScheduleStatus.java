package org.gngtree.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The schedule of a dataset and the state of its runs.
 *
 * @param nextDueTime the due time of the next run; in the past while the previous run is unfinished
 * @param lastDueTime the due time for which {@code lastBuild} was queued
 * @param failed whether the most recent run that has finished failed
 * @param overdue whether a run is unfinished {@code overdueAfterSeconds} after its due time
 * @param warning why upcoming due times may not run: the clocks were set back, or the stored definition is invalid
 */
public record ScheduleStatus(
        String dataset,
        String cron,
        String timeZone,
        BuildRequest build,
        int overdueAfterSeconds,
        Instant nextDueTime,
        @Nullable Instant lastDueTime,
        @Nullable BuildStatus lastBuild,
        boolean failed,
        boolean overdue,
        @Nullable String warning) {}

package org.gngtree.cluster.catalog;

import java.util.List;
import org.gngtree.api.BuildRequest;
import org.jspecify.annotations.Nullable;

/**
 * The recurring build of a dataset. The leader computes all times, so applying a command needs no time zone rules.
 *
 * @param revision the catalog revision of the last change, against which the leader's changes are compared and set
 */
public record Schedule(
        long revision,
        Definition definition,
        Timeline timeline,
        @Nullable Run lastRun) {
    /** A validated {@link ScheduleRequest} with its defaults filled in. */
    public record Definition(String cron, String timeZone, BuildRequest build, int overdueAfterSeconds) {
        public String describeParameters() {
            return "the schedule '" + cron + "' in " + timeZone + " with overdue_after_seconds " + overdueAfterSeconds
                    + " and " + build;
        }
    }

    /**
     * The due time that runs next.
     *
     * @param completedRanges the due times that have run, in entries and snapshots up to catalog format 4; unused
     */
    public record Timeline(long nextDueEpochMillis, List<Range> completedRanges) {}

    /** The due times from {@code firstEpochMillis} to {@code lastEpochMillis}, inclusive. */
    public record Range(long firstEpochMillis, long lastEpochMillis) {}

    /** A queued build, and whether the run before it failed. */
    public record Run(long buildId, long dueEpochMillis, boolean followsFailure) {}
}

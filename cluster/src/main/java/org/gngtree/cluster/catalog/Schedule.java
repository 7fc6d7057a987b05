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
     * Which due times have run, and which one runs next.
     *
     * @param completedRanges series of consecutive due times that have run, the most recently extended one last
     * @param recheckEpochMillis while the clock is behind a due time that has run, the first due time after the clock
     */
    public record Timeline(
            long nextDueEpochMillis,
            List<Range> completedRanges,
            @Nullable Long recheckEpochMillis) {
        public Timeline(long nextDueEpochMillis, List<Range> completedRanges) {
            this(nextDueEpochMillis, completedRanges, null);
        }
    }

    /** The due times from {@code firstEpochMillis} to {@code lastEpochMillis}, inclusive. */
    public record Range(long firstEpochMillis, long lastEpochMillis) {}

    /** A queued build, and whether the run before it failed. */
    public record Run(long buildId, long dueEpochMillis, boolean followsFailure) {}
}

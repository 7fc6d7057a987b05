package org.gngtree.cluster.schedule;

import java.util.List;
import org.gngtree.cluster.catalog.Schedule;
import org.jspecify.annotations.Nullable;

/**
 * Decides which due time of a schedule runs, as a pure function of its timeline and the wall clock.
 *
 * <p>The next due time follows the clock in both directions. A clock that goes back may have been ahead, so the due times
 * that it passes again run again: a repeated build is harmless, and a missing one is not. See journal/K29-clock-ahead.md.
 */
final class RunPlanner {
    private final DueTimes dueTimes;

    RunPlanner(Schedule.Definition definition) {
        this.dueTimes = new DueTimes(definition.cron(), definition.timeZone());
    }

    /** Returns the timeline whose next run is at the first due time after {@code nowEpochMillis}. */
    Schedule.Timeline createTimeline(long nowEpochMillis) {
        return new Schedule.Timeline(dueTimes.findNext(nowEpochMillis), List.of());
    }

    /** Returns the timeline at {@code nowEpochMillis}, with one run for all due times that the clock has passed. */
    Step planStep(Schedule.Timeline timeline, long nowEpochMillis) {
        Long due = nowEpochMillis < timeline.nextDueEpochMillis() ? null : dueTimes.findLatest(nowEpochMillis);
        // A timeline that other time zone rules computed can name a time that is not due under the current ones.
        return new Step(
                createTimeline(nowEpochMillis), due != null && due >= timeline.nextDueEpochMillis() ? due : null);
    }

    /** A new timeline, and the due time to run now, if any. */
    record Step(Schedule.Timeline timeline, @Nullable Long dueEpochMillis) {}
}

package org.gngtree.cluster.schedule;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.gngtree.cluster.catalog.Schedule;
import org.jspecify.annotations.Nullable;

/**
 * Decides which due time of a schedule runs, as a pure function of its timeline and the wall clock.
 *
 * <p>A high-water mark would let a clock that jumps a year ahead suppress a year of runs. The timeline therefore records
 * exactly which due times have run, and the next due time follows the clock in both directions. See
 * journal/schedule-clock.md.
 *
 * <p>A clock that goes back may have been ahead, and a run that was early then lacks the rows of its due time. That due time
 * therefore gets a second run if no build would include those rows otherwise. See journal/K29-clock-ahead.md.
 */
final class RunPlanner {
    /** Undisturbed operation extends one range. Each outage or clock jump adds one. */
    private static final int MAX_RANGE_COUNT = 64;

    private final DueTimes dueTimes;

    RunPlanner(Schedule.Definition definition) {
        this.dueTimes = new DueTimes(definition.cron(), definition.timeZone());
    }

    /** Returns the timeline of a new schedule. The due time before it counts as run, so that no catch-up selects it. */
    Schedule.Timeline createTimeline(long nowEpochMillis) {
        long next = dueTimes.findNext(nowEpochMillis);
        long previous = dueTimes.findLatest(nowEpochMillis);
        return new Schedule.Timeline(next, List.of(new Schedule.Range(previous, previous)));
    }

    /**
     * Returns the timeline at {@code nowEpochMillis}, with one run for all due times that the clock has passed.
     *
     * @param needsRepetition whether a due time that has run, and that the clock has now passed again, must run again
     */
    Step planStep(Schedule.Timeline timeline, long nowEpochMillis, BooleanSupplier needsRepetition) {
        List<Schedule.Range> ranges = timeline.completedRanges();
        Long due = nowEpochMillis < timeline.nextDueEpochMillis() ? null : selectDueTime(timeline, nowEpochMillis);
        Long recheck = timeline.recheckEpochMillis();
        if (due != null) {
            ranges = addDueTime(ranges, due);
        } else if (recheck != null && nowEpochMillis >= recheck && needsRepetition.getAsBoolean()) {
            due = dueTimes.findLatest(nowEpochMillis);
        }
        long next = dueTimes.findNext(nowEpochMillis);
        for (var range = findRange(ranges, next); range.isPresent(); range = findRange(ranges, next)) {
            next = dueTimes.findNext(range.get().lastEpochMillis());
        }
        return new Step(new Schedule.Timeline(next, ranges, selectRecheckTime(ranges, nowEpochMillis)), due);
    }

    /** Returns the first due time after {@code nowEpochMillis} if it has run already. */
    Optional<Instant> findSkippedTime(Schedule.Timeline timeline, long nowEpochMillis) {
        long next = dueTimes.findNext(nowEpochMillis);
        return findRange(timeline.completedRanges(), next).map(_ -> Instant.ofEpochMilli(next));
    }

    private @Nullable Long selectDueTime(Schedule.Timeline timeline, long nowEpochMillis) {
        List<Schedule.Range> ranges = timeline.completedRanges();
        long latest = dueTimes.findLatest(nowEpochMillis);
        long due = latest;
        for (var range = findRange(ranges, due); range.isPresent(); range = findRange(ranges, due)) {
            due = dueTimes.findLatest(range.get().firstEpochMillis() - 1);
        }
        // A clock that returns from the past has missed nothing that precedes the most recent run.
        boolean isMissed = due == latest || due > ranges.getLast().lastEpochMillis();
        return isMissed && due >= timeline.nextDueEpochMillis() ? due : null;
    }

    /** A clock that precedes all runs by more than a period is taken to be behind, so its return repeats nothing. */
    private @Nullable Long selectRecheckTime(List<Schedule.Range> ranges, long nowEpochMillis) {
        long next = dueTimes.findNext(nowEpochMillis);
        boolean isBehindRun = findRange(ranges, next).isPresent()
                || (ranges.stream().anyMatch(range -> range.firstEpochMillis() <= next)
                        && next <= ranges.getLast().lastEpochMillis());
        return isBehindRun ? next : null;
    }

    private List<Schedule.Range> addDueTime(List<Schedule.Range> ranges, long due) {
        Optional<Schedule.Range> extended = findRange(ranges, dueTimes.findLatest(due - 1));
        List<Schedule.Range> result = new ArrayList<>(ranges);
        extended.ifPresent(result::remove);
        result.add(new Schedule.Range(
                extended.map(Schedule.Range::firstEpochMillis).orElse(due), due));
        return List.copyOf(result.subList(Math.max(0, result.size() - MAX_RANGE_COUNT), result.size()));
    }

    private static Optional<Schedule.Range> findRange(List<Schedule.Range> ranges, long due) {
        return ranges.stream()
                .filter(range -> range.firstEpochMillis() <= due && due <= range.lastEpochMillis())
                .findFirst();
    }

    /** A new timeline, and the due time to run now, if any. */
    record Step(Schedule.Timeline timeline, @Nullable Long dueEpochMillis) {}
}

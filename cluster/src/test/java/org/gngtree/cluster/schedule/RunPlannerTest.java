package org.gngtree.cluster.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.api.BuildRequest;
import org.gngtree.cluster.catalog.Schedule;
import org.junit.jupiter.api.Test;

/** Shows a nightly schedule a series of wall clock readings, in days, and compares the days that run. */
class RunPlannerTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long START_EPOCH_MILLIS =
            Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    private final RunPlanner planner =
            new RunPlanner(new Schedule.Definition("0 0 * * *", "UTC", new BuildRequest(null, null, null), 1));
    private Schedule.Timeline timeline = planner.createTimeline(toEpochMillis(0.5));
    private boolean needsRepetition;

    @Test
    void runsEachDueTimeOnceInConstantSpace() {
        assertThat(advanceClock(0.9, 1, 1, 1.1, 2.1, 2.9, 3)).containsExactly(1L, 2L, 3L);
        assertThat(timeline.completedRanges()).hasSize(1);
    }

    @Test
    void runsOnceForAllDueTimesOfAnOutage() {
        assertThat(advanceClock(5.5, 5.6, 6)).containsExactly(5L, 6L);
    }

    @Test
    void resumesAfterAJumpFarAheadAndBack() {
        assertThat(advanceClock(1, 400.5, 1.5, 400.5, 1.6, 2, 3)).containsExactly(1L, 400L, 2L, 3L);
    }

    @Test
    void reportsAndSkipsADueTimeThatRanEarly() {
        assertThat(advanceClock(1.01, 0.97)).containsExactly(1L);
        assertThat(planner.findSkippedTime(timeline, toEpochMillis(0.97)))
                .contains(Instant.ofEpochMilli(toEpochMillis(1)));
        assertThat(timeline.nextDueEpochMillis()).isEqualTo(toEpochMillis(2));

        assertThat(advanceClock(1, 1.5, 2)).containsExactly(2L);
        assertThat(planner.findSkippedTime(timeline, toEpochMillis(2))).isEmpty();
    }

    @Test
    void repeatsNothingAfterAJumpBackAndAhead() {
        assertThat(advanceClock(-400.5, 0.6, 1, 2, 0.7, 1, 2, -400.5, 2.5, 3)).containsExactly(1L, 2L, 3L);
    }

    @Test
    void catchesUpWhenTheLatestDueTimeOfAnOutageRanEarly() {
        assertThat(advanceClock(5.1, 0.6, 1, 5.5, 6)).containsExactly(5L, 1L, 4L, 6L);
    }

    @Test
    void runsTheDueTimesAgainThatRanEarlyOnOtherRows() {
        assertThat(advanceClock(1.01, 2.01, 0.97)).containsExactly(1L, 2L);
        needsRepetition = true;
        assertThat(advanceClock(0.98, 1, 1.5, 2, 2.5, 3)).containsExactly(1L, 2L, 3L);
    }

    @Test
    void catchesUpWhenAllDueTimesOfAnOutageRanEarly() {
        needsRepetition = true;
        assertThat(advanceClock(1, 2, 3, 0.6, 3.5, 4)).containsExactly(1L, 2L, 3L, 3L, 4L);
    }

    @Test
    void catchesUpWhenAnOutageEndsAfterTheMostRecentRunWhichWasEarly() {
        needsRepetition = true;
        assertThat(advanceClock(5.1, 0.6, 5.5, 6)).containsExactly(5L, 5L, 6L);
    }

    @Test
    void repeatsNothingAfterAJumpBackThatCrossesNoDueTimeOrAllOfThem() {
        needsRepetition = true;
        assertThat(advanceClock(1, 2.9, 2.1, 2.9, -400.5, 2.95, 3)).containsExactly(1L, 2L, 3L);
    }

    @Test
    void runsTheDueTimesThatAStoredTimelineHasUsedUp() {
        timeline = new Schedule.Timeline(
                toEpochMillis(6), List.of(new Schedule.Range(toEpochMillis(0), toEpochMillis(5))));
        needsRepetition = true;

        assertThat(advanceClock(0.6, 1, 2)).containsExactly(1L, 2L);
    }

    @Test
    void keepsAMissedRunWhileTheClockIsInThePast() {
        assertThat(advanceClock(-400.5, 1.5)).containsExactly(1L);
    }

    /** A timeline that other cron or time zone rules computed can name times that are not due under the current ones. */
    @Test
    void correctsAStoredTimelineWithOtherDueTimes() {
        long previous = toEpochMillis(0.25);
        timeline = new Schedule.Timeline(toEpochMillis(0.75), List.of(new Schedule.Range(previous, previous)));
        assertThat(advanceClock(0.8, 1, 1.8, 2)).containsExactly(1L, 2L);
    }

    private List<Long> advanceClock(double... days) {
        List<Long> runDays = new ArrayList<>();
        for (double day : days) {
            RunPlanner.Step step = planner.planStep(timeline, toEpochMillis(day), () -> needsRepetition);
            timeline = step.timeline();
            if (step.dueEpochMillis() != null) {
                runDays.add((step.dueEpochMillis() - START_EPOCH_MILLIS) / DAY_MILLIS);
            }
        }
        return runDays;
    }

    private static long toEpochMillis(double day) {
        return START_EPOCH_MILLIS + Math.round(day * DAY_MILLIS);
    }
}

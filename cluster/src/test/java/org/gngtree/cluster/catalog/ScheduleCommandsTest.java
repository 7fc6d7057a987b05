package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.cluster.schedule.Schedules;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Applies the commands of an hourly schedule that is set at the epoch, and reads its status. */
class ScheduleCommandsTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final ScheduleRequest HOURLY =
            new ScheduleRequest("0 * * * *", null, new BuildRequest(5L, null, 32), 600);

    private final CatalogFixture fixture = new CatalogFixture();

    @BeforeEach
    void createSchedule() {
        fixture.importFiles(false, "a");
        setSchedule(HOURLY, 0);
    }

    @Test
    void queuesOneBuildWhenTwoLeadersAdvanceFromTheSameState() {
        Command advance = createAdvance(1);
        fixture.applyCommand(advance);
        fixture.applyCommand(advance);

        assertThat(fixture.getCatalog().builds().values()).singleElement().satisfies(build -> {
            assertThat(build.toStatus().seed()).isEqualTo(5);
            assertThat(build.toStatus().leafSize()).isEqualTo(32);
        });
        fixture.checkSnapshot();
    }

    @Test
    void ignoresAnAdvanceThatWasPlannedBeforeADeletion() {
        Command advance = createAdvance(1);
        fixture.applyCommand(new ScheduleCommands.DeleteSchedule("k", "d"));
        fixture.applyCommand(advance);
        assertThatThrownBy(() -> getStatus(0)).hasMessageContaining("has no schedule");
        setSchedule(HOURLY, 0);
        fixture.applyCommand(advance);

        assertThat(fixture.getCatalog().builds()).isEmpty();
    }

    @Test
    void keepsADueRunUnlessTheTimesChange() {
        setSchedule(new ScheduleRequest(" 0  * * * *", "UTC", null, null), 5 * HOUR_MILLIS);
        assertThat(getStatus(0).nextDueTime()).isEqualTo("1970-01-01T01:00:00Z");

        setSchedule(new ScheduleRequest("30 * * * *", null, null, null), 5 * HOUR_MILLIS);
        assertThat(getStatus(0).nextDueTime()).isEqualTo("1970-01-01T05:30:00Z");
    }

    @Test
    void isOverdueUntilTheRunHasFinished() {
        assertThat(getStatus(HOUR_MILLIS + 600_000).overdue()).isFalse();
        assertThat(getStatus(HOUR_MILLIS + 600_001).overdue()).isTrue();
        long buildId = queueRun(1);
        assertThat(getStatus(HOUR_MILLIS + 600_001).overdue()).isTrue();

        fixture.publishBuild(buildId);

        assertThat(getStatus(HOUR_MILLIS + 600_001).overdue()).isFalse();
    }

    @Test
    void reportsAFailureUntilALaterRunHasFinished() {
        fixture.finishBuild(queueRun(1), BuildState.FAILED);
        assertThat(getStatus(HOUR_MILLIS).failed()).isTrue();
        long buildId = queueRun(2);
        assertThat(getStatus(2 * HOUR_MILLIS).failed()).isTrue();

        fixture.publishBuild(buildId);

        assertThat(getStatus(2 * HOUR_MILLIS).failed()).isFalse();
    }

    @Test
    void warnsWhileTheClockPrecedesADueTimeThatHasRun() {
        queueRun(1);

        assertThat(getStatus(HOUR_MILLIS - 1).warning()).contains("1970-01-01T01:00:00Z is skipped");
        assertThat(getStatus(HOUR_MILLIS).warning()).isNull();
    }

    @Test
    void listsAStoredScheduleThatMatchesNoDateWithAWarning() {
        fixture.applyCommand(new ScheduleCommands.SetSchedule(
                fixture.createKey(),
                "d",
                new Schedule.Definition("0 2 30 2 */2", "UTC", HOURLY.build(), 600),
                new Schedule.Timeline(HOUR_MILLIS, List.of(new Schedule.Range(0, 0)))));

        assertThat(Schedules.describeSchedules(fixture.getCatalog(), 0)
                        .getFirst()
                        .warning())
                .contains("does not run", "matches no date");
    }

    @Test
    void refusesInvalidBuildParameters() {
        assertThatThrownBy(() ->
                        setSchedule(new ScheduleRequest("0 2 * * *", null, new BuildRequest(null, null, 0), null), 0))
                .hasMessageContaining("leaf_size");
    }

    private void setSchedule(ScheduleRequest request, long nowEpochMillis) {
        fixture.setSchedule(request, nowEpochMillis);
    }

    private ScheduleStatus getStatus(long nowEpochMillis) {
        return Schedules.describeSchedule(fixture.getCatalog(), "d", nowEpochMillis);
    }

    private long queueRun(int hour) {
        fixture.applyCommand(createAdvance(hour));
        return fixture.getCatalog().lastId();
    }

    private Command createAdvance(int hour) {
        long due = hour * HOUR_MILLIS;
        Schedule schedule =
                Objects.requireNonNull(fixture.getCatalog().requireDataset("d").schedule());
        Schedule.Timeline timeline = new Schedule.Timeline(due + HOUR_MILLIS, List.of(new Schedule.Range(0, due)));
        return new ScheduleCommands.AdvanceSchedule("d", schedule.revision(), timeline, due, due);
    }
}

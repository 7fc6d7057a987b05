package org.gngtree.cluster.schedule;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ScheduleRequest;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.CommandResult;
import org.gngtree.cluster.catalog.Schedule;
import org.gngtree.cluster.catalog.ScheduleCommands;
import org.gngtree.cluster.membership.LeaderRequest;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Arguments;
import org.jspecify.annotations.Nullable;

/** Converts between the API's records and the catalog's schedules. */
public final class Schedules {
    /** The leader creates the timeline, from the {@link ClusterClock}. */
    public static final RpcMethod<LeaderRequest<SetRequest>, CommandResult> SET = LeaderRequest.defineMethod(
            "leader.set-schedule", Duration.ofSeconds(10), SetRequest.class, CommandResult.class);

    private static final String DEFAULT_TIME_ZONE = "UTC";
    private static final int DEFAULT_OVERDUE_AFTER_SECONDS = 3600;

    private Schedules() {}

    /** An attempt to set a schedule. */
    public record SetRequest(ClientRequest request, String key, String dataset, Schedule.Definition definition) {
        /** Returns the command that makes the due times after {@code nowEpochMillis} run. */
        public Command createCommand(long nowEpochMillis) {
            return request.wrapCommand(new ScheduleCommands.SetSchedule(
                    key, dataset, definition, new RunPlanner(definition).createTimeline(nowEpochMillis)));
        }
    }

    /** Validates {@code request}, and fills in its defaults. */
    public static Schedule.Definition createDefinition(ScheduleRequest request) {
        Schedule.Definition definition = new Schedule.Definition(
                Arguments.checkPresent("cron", request.cron()).strip().replaceAll("\\s+", " "),
                Objects.requireNonNullElse(request.timeZone(), DEFAULT_TIME_ZONE),
                Objects.requireNonNullElse(request.build(), new BuildRequest(null, null, null)),
                Objects.requireNonNullElse(request.overdueAfterSeconds(), DEFAULT_OVERDUE_AFTER_SECONDS));
        BuildCommands.checkRequest(definition.build());
        Arguments.checkRange("overdue_after_seconds", definition.overdueAfterSeconds(), 1, Integer.MAX_VALUE);
        // An invalid expression is refused even without a leader.
        new DueTimes(definition.cron(), definition.timeZone()).findNext(0);
        return definition;
    }

    /** Returns the status of every schedule, ordered by dataset name. */
    public static List<ScheduleStatus> describeSchedules(Catalog catalog, long nowEpochMillis) {
        return catalog.datasets().values().stream()
                .filter(dataset -> dataset.schedule() != null)
                .map(dataset -> describeSchedule(catalog, dataset.name(), nowEpochMillis))
                .toList();
    }

    /** Returns the status of the schedule of {@code dataset}, or throws if it has none. */
    public static ScheduleStatus describeSchedule(Catalog catalog, String dataset, long nowEpochMillis) {
        Schedule schedule = catalog.requireDataset(dataset).schedule();
        if (schedule == null) {
            throw new ApiException(ErrorCode.NOT_FOUND, "dataset '" + dataset + "' has no schedule");
        }
        Schedule.Definition definition = schedule.definition();
        Schedule.Run run = schedule.lastRun();
        BuildStatus build =
                run == null ? null : catalog.requireBuild(run.buildId()).toStatus();
        long oldestUnfinishedMillis = schedule.timeline().nextDueEpochMillis();
        boolean failed = build != null && build.state() == BuildState.FAILED;
        if (run != null && catalog.isOwnerActive(run.buildId())) {
            oldestUnfinishedMillis = Math.min(oldestUnfinishedMillis, run.dueEpochMillis());
            failed = run.followsFailure();
        }
        return new ScheduleStatus(
                dataset,
                definition.cron(),
                definition.timeZone(),
                definition.build(),
                definition.overdueAfterSeconds(),
                Instant.ofEpochMilli(schedule.timeline().nextDueEpochMillis()),
                run == null ? null : Instant.ofEpochMilli(run.dueEpochMillis()),
                build,
                failed,
                nowEpochMillis - oldestUnfinishedMillis > definition.overdueAfterSeconds() * 1000L,
                findWarning(schedule, nowEpochMillis));
    }

    /** An invalid stored definition, such as a time zone that this JDK lacks, must not fail the list of all schedules. */
    private static @Nullable String findWarning(Schedule schedule, long nowEpochMillis) {
        try {
            return new RunPlanner(schedule.definition())
                    .findSkippedTime(schedule.timeline(), nowEpochMillis)
                    .map(skipped ->
                            "the due time " + skipped + " is skipped if the last run has the dataset's rows by then,"
                                    + " because the clocks have passed it before")
                    .orElse(null);
        } catch (ApiException error) {
            return "the schedule does not run until it is set again: " + error.getMessage();
        }
    }
}

package org.gngtree.cluster.catalog;

import java.util.Objects;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.jspecify.annotations.Nullable;

/** The commands that change schedules and queue their builds. */
public final class ScheduleCommands {
    private ScheduleCommands() {}

    /**
     * Creates or replaces a schedule. If its times are unchanged it keeps its timeline, and so a run that is due. The
     * key stops a delayed duplicate from undoing a later change.
     */
    public record SetSchedule(String key, String dataset, Schedule.Definition definition, Schedule.Timeline timeline)
            implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("schedule/" + dataset + "/" + key, definition.describeParameters(), () -> {
                Dataset current = editor.getBase().requireDataset(dataset);
                BuildCommands.checkLeafSize(
                        current,
                        Objects.requireNonNullElse(definition.build().leafSize(), BuildRequest.DEFAULT_LEAF_SIZE));
                Schedule previous = current.schedule();
                editor.putDataset(current.withSchedule(new Schedule(
                        editor.getBase().revision() + 1,
                        definition,
                        previous != null && hasSameTimes(previous.definition()) ? previous.timeline() : timeline,
                        previous == null ? null : previous.lastRun())));
                return 0;
            });
        }

        private boolean hasSameTimes(Schedule.Definition other) {
            return other.cron().equals(definition.cron()) && other.timeZone().equals(definition.timeZone());
        }
    }

    /** Removes a schedule if there is one. Its queued builds stay. */
    public record DeleteSchedule(String key, String dataset) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("schedule/" + dataset + "/" + key, "a schedule deletion", () -> {
                editor.putDataset(editor.getBase().requireDataset(dataset).withSchedule(null));
                return 0;
            });
        }
    }

    /**
     * Replaces the timeline and, if {@code dueEpochMillis} is given, queues the build for that due time in the same
     * entry. It has no effect unless the schedule is still at {@code expectedRevision}, so a due time runs once.
     */
    public record AdvanceSchedule(
            String dataset,
            long expectedRevision,
            Schedule.Timeline timeline,
            @Nullable Long dueEpochMillis,
            long submitEpochMillis)
            implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Catalog catalog = editor.getBase();
            Dataset current = catalog.requireDataset(dataset);
            Schedule schedule = current.schedule();
            if (schedule == null || schedule.revision() != expectedRevision) {
                return 0;
            }
            Schedule.Run run = schedule.lastRun();
            if (dueEpochMillis != null) {
                boolean followsFailure =
                        run != null && catalog.requireBuild(run.buildId()).state() == BuildState.FAILED;
                long buildId = BuildCommands.SubmitBuild.fromRequest(
                                "run/" + catalog.revision(),
                                dataset,
                                schedule.definition().build(),
                                submitEpochMillis)
                        .applyWithInternalKey(editor);
                run = new Schedule.Run(buildId, dueEpochMillis, followsFailure);
            }
            editor.putDataset(
                    current.withSchedule(new Schedule(catalog.revision() + 1, schedule.definition(), timeline, run)));
            return 0;
        }
    }
}

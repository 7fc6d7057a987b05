package org.gngtree.cluster.schedule;

import java.time.Instant;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Schedule;
import org.gngtree.cluster.catalog.ScheduleCommands;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queues the builds of schedules. It runs on the leader and keeps no state outside the catalog. */
public final class ScheduleRunner {
    private static final Logger LOG = LoggerFactory.getLogger(ScheduleRunner.class);

    private final Scheduler scheduler;
    private final Leadership leadership;

    public ScheduleRunner(Scheduler scheduler, Leadership leadership) {
        this.scheduler = scheduler;
        this.leadership = leadership;
    }

    /** Brings every schedule up to the wall clock. */
    public void advanceSchedules() {
        Catalog catalog = leadership.getCatalog();
        for (Dataset dataset : catalog.datasets().values()) {
            Schedule schedule = dataset.schedule();
            if (schedule != null) {
                Tasks.tryAction(
                        "Scheduling " + dataset.name(), () -> advanceSchedule(catalog, dataset.name(), schedule));
            }
        }
    }

    private void advanceSchedule(Catalog catalog, String dataset, Schedule schedule) {
        long now = scheduler.getEpochMillis();
        RunPlanner.Step step = new RunPlanner(schedule.definition()).planStep(schedule.timeline(), now);
        Long due = step.dueEpochMillis();
        // A run waits for its predecessor, so that a stalled cluster accumulates no queue.
        boolean isDeferred = due != null
                && schedule.lastRun() != null
                && catalog.isOwnerActive(schedule.lastRun().buildId());
        if (isDeferred
                || step.timeline().nextDueEpochMillis() == schedule.timeline().nextDueEpochMillis()) {
            return;
        }
        leadership.commitCommand(
                new ScheduleCommands.AdvanceSchedule(dataset, schedule.revision(), step.timeline(), due, now));
        if (due == null) {
            LOG.warn(
                    "The wall clock jumped to {}; the next build of {} is due at {}",
                    Instant.ofEpochMilli(now),
                    dataset,
                    Instant.ofEpochMilli(step.timeline().nextDueEpochMillis()));
        }
    }
}

package org.gngtree.cluster.schedule;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gngtree.api.BuildState;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Schedule;
import org.gngtree.cluster.catalog.ScheduleCommands;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.LostEdits;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queues the builds of schedules by the {@link ClusterClock}. One thread of the leader runs it. */
public final class ScheduleRunner {
    private static final Logger LOG = LoggerFactory.getLogger(ScheduleRunner.class);

    /** Exceeds the error of two readings. */
    private static final Duration MIN_JUMP = ClusterClock.POLL_TIMEOUT.multipliedBy(3);

    private final Leadership leadership;
    private final ClusterClock clock;

    /** For each dataset, the offset of the clock when its schedule was last up to date. */
    private final Map<String, Long> clockOffsetsMillis = new HashMap<>();

    public ScheduleRunner(NodeContext node, Leadership leadership) {
        this.leadership = leadership;
        this.clock = new ClusterClock(node);
    }

    /** Brings every schedule up to the clock. */
    public void advanceSchedules() {
        Catalog catalog = leadership.getRecoveredCatalog();
        List<Dataset> datasets = catalog.datasets().values().stream()
                .filter(dataset -> dataset.schedule() != null)
                .toList();
        clockOffsetsMillis.keySet().retainAll(catalog.datasets().keySet());
        if (datasets.isEmpty()) {
            return;
        }
        ClusterClock.Reading now = clock.readTime(leadership);
        long offsetMillis = now.offsetMillis();
        for (Dataset dataset : datasets) {
            Tasks.tryAction("Scheduling " + dataset.name(), () -> {
                long jumpMillis = offsetMillis - clockOffsetsMillis.getOrDefault(dataset.name(), offsetMillis);
                advanceSchedule(catalog, dataset, now.epochMillis(), jumpMillis > MIN_JUMP.toMillis());
                clockOffsetsMillis.put(dataset.name(), offsetMillis);
            });
        }
    }

    /** A clock that went back and now jumps ahead was behind, so the runs that it passes again were not early. */
    private void advanceSchedule(Catalog catalog, Dataset dataset, long now, boolean hasJumpedAhead) {
        Schedule schedule = Objects.requireNonNull(dataset.schedule());
        RunPlanner.Step step = new RunPlanner(schedule.definition())
                .planStep(
                        schedule.timeline(),
                        now,
                        () -> !hasJumpedAhead && !coversInput(catalog, dataset, schedule.lastRun()));
        Long due = step.dueEpochMillis();
        // A run waits for its predecessor, so that a stalled cluster accumulates no queue. It also waits for the
        // decision about lost edits, which could fail it.
        boolean isDeferred = due != null
                && ((schedule.lastRun() != null
                                && catalog.isOwnerActive(schedule.lastRun().buildId()))
                        || !new LostEdits(catalog).isReadable(catalog, dataset.name()));
        if (isDeferred || (due == null && step.timeline().equals(schedule.timeline()))) {
            return;
        }
        leadership.commitCommand(
                new ScheduleCommands.AdvanceSchedule(dataset.name(), schedule.revision(), step.timeline(), due, now));
        if (due == null) {
            LOG.warn(
                    "The nodes' clocks have jumped, and read {}; the next build of {} is due at {}",
                    Instant.ofEpochMilli(now),
                    dataset.name(),
                    Instant.ofEpochMilli(step.timeline().nextDueEpochMillis()));
        }
    }

    /** Returns whether {@code run} has built, or is building, the present rows of {@code dataset}. */
    private static boolean coversInput(Catalog catalog, Dataset dataset, Schedule.@Nullable Run run) {
        if (run == null) {
            return false;
        }
        Build build = catalog.requireBuild(run.buildId());
        List<Chunk> chunks = dataset.input().listChunks(run.buildId());
        // A removed file leaves the catalog once no version has it, which only the row count shows.
        return (!build.state().isFinal() || build.state() == BuildState.COMMITTED)
                && chunks.equals(dataset.input().listChunks(catalog.lastId() + 1))
                && dataset.input().edits().findLastRevision()
                        <= build.specification().resolveRevision()
                && chunks.stream().mapToLong(Chunk::countLiveRows).sum()
                        == build.specification().rowCount();
    }
}

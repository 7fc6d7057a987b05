package org.gngtree.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gngtree.core.shuffle.MoveCosts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The phase {@code shards} of 2 billion rows on 400 one-core workers, whose running tasks share their core. The durations and the deviation of
 * the speeds are measured ones; see journal/K753-replacements-without-a-fault.md.
 */
class BacklogTest {
    private static final int WORKER_COUNT = 400;
    private static final int TASKS_PER_WORKER = 11;
    private static final int SLOT_COUNT = 2;
    private static final double TASK_SECONDS = 2.45;
    private static final double LOG_SPEED_DEVIATION = 0.25;
    private static final Duration TICK_INTERVAL = Duration.ofMillis(250);

    /** The scan and the tolerance of the replacement policy, after a pass of 4.4 s. */
    private static final Duration MIN_DELAY = Duration.ofMillis(27_600);

    @Test
    void usualDifferencesInSpeedCauseNoScan() {
        assertThat(IntStream.range(0, 10))
                .allSatisfy(
                        seed -> assertThat(new Night(seed).runUntilBacklog()).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10})
    void slowHolderIsReplacedIfItWouldOutlastTheScanAndTheTolerance(int slowdown) {
        Night night = new Night(0);
        night.speeds.put("worker-0", 1.0 / slowdown);

        assertThat(night.runUntilBacklog()).containsExactly("worker-0");

        long decisionNanoTime = night.nanoTime;
        while (!night.hasEnded()) {
            night.runTick();
        }
        assertThat(night.nanoTime - decisionNanoTime).isGreaterThan(MIN_DELAY.toNanos());
    }

    private static final class Night {
        private final TaskQueues queues = new TaskQueues(/* allowsStealing= */ true);
        private final Map<String, Double> speeds = new HashMap<>();
        private final List<Step> steps = new ArrayList<>();
        private long nanoTime;

        Night(int seed) {
            Random random = new Random(seed);
            SequencedMap<String, Integer> slotCounts = new TreeMap<>();
            for (int index = 0; index < WORKER_COUNT; index++) {
                slotCounts.put("worker-" + index, SLOT_COUNT);
                speeds.put("worker-" + index, Math.exp(LOG_SPEED_DEVIATION * random.nextGaussian()));
            }
            queues.updateWorkers(slotCounts, _ -> true);
            queues.addTasks(
                    IntStream.range(0, WORKER_COUNT * TASKS_PER_WORKER)
                            .mapToObj(index -> new Task(new TaskSpec(
                                    index, random.nextInt(70, 131), "worker-" + index % WORKER_COUNT, null)))
                            .toList(),
                    1.2);
        }

        /** Returns the first backlogged holders, or none once all tasks have finished. */
        List<String> runUntilBacklog() {
            while (!hasEnded() && queues.listBackloggedHolders(MIN_DELAY).isEmpty()) {
                runTick();
            }
            return queues.listBackloggedHolders(MIN_DELAY);
        }

        boolean hasEnded() {
            return steps.isEmpty() && queues.isEmpty();
        }

        void runTick() {
            startTasks();
            advanceSteps();
            queues.predictEnds(0, nanoTime);
        }

        private void startTasks() {
            for (WorkerState worker : queues.getWorkers()) {
                for (Task task;
                        worker.runningAttemptCount <= SLOT_COUNT && (task = queues.pollTask(worker)) != null; ) {
                    Attempt attempt = Attempt.start(task, worker, nanoTime);
                    steps.add(
                            attempt.source() == null
                                    ? new Step(attempt, worker, 1)
                                    : new Step(
                                            attempt, Objects.requireNonNull(attempt.source()), MoveCosts.EXPORT_COST));
                }
            }
        }

        private void advanceSteps() {
            nanoTime += TICK_INTERVAL.toNanos();
            Map<WorkerState, Integer> stepCounts = new HashMap<>();
            steps.forEach(step -> stepCounts.merge(step.worker, 1, Integer::sum));
            List<Step> imports = new ArrayList<>();
            for (Step step : steps) {
                step.remainingSeconds -=
                        TICK_INTERVAL.toNanos() / 1e9 * speeds.get(step.worker.name) / stepCounts.get(step.worker);
                if (step.remainingSeconds > 0) {
                    continue;
                }
                if (step.worker.equals(step.attempt.worker())) {
                    step.attempt.end(/* hasSucceeded= */ true, nanoTime);
                } else {
                    imports.add(new Step(step.attempt, step.attempt.worker(), 1));
                }
            }
            steps.removeIf(step -> step.remainingSeconds <= 0);
            steps.addAll(imports);
        }
    }

    /** The part of an attempt that runs on {@code worker}: an export, or the build that follows it. */
    private static final class Step {
        private final Attempt attempt;
        private final WorkerState worker;
        private double remainingSeconds;

        Step(Attempt attempt, WorkerState worker, double cost) {
            this.attempt = attempt;
            this.worker = worker;
            remainingSeconds = cost * TASK_SECONDS * attempt.task().weight / 100;
        }
    }
}

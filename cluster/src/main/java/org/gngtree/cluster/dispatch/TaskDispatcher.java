package org.gngtree.cluster.dispatch;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.CallDurations;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.rpc.StragglerMonitor;
import org.gngtree.cluster.runtime.Mailbox;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.shuffle.WorkerShares;

/**
 * Runs idempotent tasks on the workers that can execute them, with retries and speculation.
 *
 * <p>Tasks are queued from the heaviest down, each on its preferred worker, or else on the one with the least weight so far. That keeps the tail short, and is repeatable, so a second dispatch finds the results that
 * the workers remember. The tasks of an unavailable worker go to the others. A task that straggles, or whose worker counts as slow, gets a duplicate, and the first result wins.
 *
 * @param <R> the result type
 */
public final class TaskDispatcher<R> {
    private static final HedgePolicy SPECULATION = new HedgePolicy(Duration.ofSeconds(2), 1.5, Duration.ofMinutes(3));

    /** Lengthens the delay while tasks are queued. A duplicate then adds load without ending the work sooner. The same holds for a task that is
     * costly to move, whose duplicate fetches its input from the straggler. */
    private static final int EARLY_SPECULATION_FACTOR = 4;

    private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
    private static final Duration WORKER_BACKOFF = Duration.ofSeconds(2);

    /** A worker counts as lagging below this multiple of the mean started weight. */
    private static final double LAGGING_WEIGHT_RATIO = 0.9;

    private static final double DEFAULT_MAX_WEIGHT_RATIO = 1.3;
    private static final int MAX_FAILURE_COUNT = 5;
    private static final int MAX_CONCURRENT_ATTEMPT_COUNT = 3;

    /**
     * The tasks that have a duplicate are limited to this fraction of all slots. When the whole cluster stalls, every running task
     * exceeds the delay, and duplicating them all would only add load; see journal/stragglers.md.
     */
    private static final double MAX_DUPLICATED_SLOT_FRACTION = 0.1;

    private static final int MIN_DUPLICATED_TASK_LIMIT = 4;

    private final Scheduler scheduler;
    private final Supplier<SequencedMap<String, Integer>> slotCountSupplier;
    private final Predicate<String> isLowOnSpace;
    private final StragglerMonitor stragglers;
    private final BiFunction<String, Integer, R> call;
    private final BiConsumer<Integer, R> sink;
    private final Mailbox mailbox;
    private final TaskQueues queues;

    /** In order of their first attempt. */
    private final Set<Task> runningTasks = new LinkedHashSet<>();

    private final CallDurations durations = new CallDurations();

    private HedgePolicy speculation = SPECULATION;
    private double maxWeightRatio = DEFAULT_MAX_WEIGHT_RATIO;
    private long totalStartedWeight;
    private int unfinishedCount;
    private long runNanoTime;
    private Predicate<String> isSource = _ -> false;
    private BooleanSupplier isSpeculationPostponed = () -> false;

    /**
     * Creates a dispatcher for one use.
     *
     * @param allowsStealing whether an idle worker takes queued tasks from a busy one, which trades balance for speed
     * @param call runs a task on a worker
     * @param sink receives one result per task on the thread that calls {@link #runTasks}
     */
    public TaskDispatcher(
            NodeContext node,
            boolean allowsStealing,
            BiFunction<String, Integer, R> call,
            BiConsumer<Integer, R> sink) {
        this(node, node.peers()::listTargetWorkers, allowsStealing, call, sink);
    }

    /** Creates a dispatcher for the workers from {@code workerSupplier}, instead of those that accept new files. */
    public TaskDispatcher(
            NodeContext node,
            Supplier<List<String>> workerSupplier,
            boolean allowsStealing,
            BiFunction<String, Integer, R> call,
            BiConsumer<Integer, R> sink) {
        this(
                node.scheduler(),
                () -> listSlotCounts(node, workerSupplier.get()),
                node.peers()::isLowOnSpace,
                node.catalogClient().getSpeeds(),
                allowsStealing,
                call,
                sink);
    }

    /** Creates a dispatcher whose available workers are the keys of the map from {@code slotCountSupplier}. */
    TaskDispatcher(
            Scheduler scheduler,
            Supplier<SequencedMap<String, Integer>> slotCountSupplier,
            Predicate<String> isLowOnSpace,
            StragglerMonitor stragglers,
            boolean allowsStealing,
            BiFunction<String, Integer, R> call,
            BiConsumer<Integer, R> sink) {
        this.scheduler = scheduler;
        this.slotCountSupplier = slotCountSupplier;
        this.isLowOnSpace = isLowOnSpace;
        this.stragglers = stragglers;
        this.call = call;
        this.sink = sink;
        this.mailbox = new Mailbox(scheduler);
        this.queues = new TaskQueues(allowsStealing);
    }

    /** Duplicates only the tasks of slow workers while {@code condition} holds. Returns this dispatcher. */
    public TaskDispatcher<R> postponeSpeculationWhile(BooleanSupplier condition) {
        isSpeculationPostponed = condition;
        return this;
    }

    /** Duplicates a task after {@code maxDelay} at the latest, which suits a short task without siblings to compare it with. */
    public void limitSpeculationDelay(Duration maxDelay) {
        speculation = new HedgePolicy(SPECULATION.minDelay(), SPECULATION.medianFactor(), maxDelay);
    }

    /** Lets a worker take others' tasks only up to {@code ratio} times the mean weight, which bounds the imbalance of disks and queries. */
    public void limitWorkerWeight(double ratio) {
        maxWeightRatio = ratio;
    }

    /** Limits and times the moves of tasks whose preferred worker matches {@code filter}, and would have to send their input. */
    public void protectSources(Predicate<String> filter) {
        isSource = filter;
    }

    /** Returns the {@link #protectSources sources} that are predicted to delay the end by over {@code minDelay}. Call it from {@code checkActive}. */
    public List<String> listBackloggedHolders(Duration minDelay) {
        return queues.listBackloggedHolders(minDelay);
    }

    /** Returns the workers whose preferred tasks would end far later than those of most, from the latest down. Call it from {@code checkActive}. */
    public List<String> listLaggards() {
        return queues.listLaggards();
    }

    /** Returns by worker the weight of the tasks that it has finished, including the costs of their moves, and the time for which it had any. */
    public Map<String, WorkerShares.Sample> getThroughputSamples() {
        Map<String, WorkerShares.Sample> samples = new LinkedHashMap<>();
        queues.getWorkers().forEach(worker -> samples.put(worker.name, worker.progress.toSample()));
        return samples;
    }

    /** Runs tasks of equal weight on any worker. */
    public void runTasks(List<Integer> taskIndexes, Runnable checkActive) {
        runSpecs(
                taskIndexes.stream()
                        .map(index -> new TaskSpec(index, 1, null, null))
                        .toList(),
                checkActive);
    }

    /**
     * Runs the tasks, and throws if one fails repeatedly or {@code checkActive} throws. It also throws if no worker is available, or if a task
     * that only some workers can run has none left that is available and timely.
     */
    public void runSpecs(List<TaskSpec> specs, Runnable checkActive) {
        if (specs.isEmpty()) {
            return;
        }
        refreshWorkers();
        queues.addTasks(specs.stream().map(Task::new).toList(), maxWeightRatio);
        unfinishedCount = specs.size();
        runNanoTime = scheduler.getNanoTime();
        fillAllSlots();
        checkRunnable();
        mailbox.runUntil(() -> unfinishedCount == 0, TICK_INTERVAL, () -> {
            checkActive.run();
            refreshWorkers();
            queues.predictEnds(runNanoTime, scheduler.getNanoTime());
            fillAllSlots();
            speculateOnStragglers();
        });
    }

    private static SequencedMap<String, Integer> listSlotCounts(NodeContext node, List<String> workers) {
        Map<String, Member> members = node.getCatalog().members();
        SequencedMap<String, Integer> slotCounts = new LinkedHashMap<>();
        for (String name : workers) {
            Member member = members.get(name);
            if (member != null) {
                slotCounts.put(name, member.taskSlotCount());
            }
        }
        return slotCounts;
    }

    private void refreshWorkers() {
        queues.updateWorkers(slotCountSupplier.get(), isSource);
        if (queues.getAvailableWorkers().isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no worker is reachable");
        }
        checkRunnable();
    }

    private void checkRunnable() {
        queues.findUnrunnableTask().ifPresent(task -> {
            throw createStallError(task);
        });
    }

    private static ApiException createStallError(Task task) {
        return new ApiException(
                ErrorCode.UNAVAILABLE,
                "none of " + task.spec.allowedWorkers() + " runs task " + task.spec.index() + " in time");
    }

    /** Fills one slot per worker and pass, so that no worker takes a task that an idle one could start. */
    private void fillAllSlots() {
        for (boolean hasStarted = true; hasStarted && !queues.isEmpty(); ) {
            hasStarted = false;
            for (WorkerState worker : queues.getWorkers()) {
                hasStarted |= fillSlot(worker);
            }
        }
    }

    private boolean fillSlot(WorkerState worker) {
        Task task = !queues.isEmpty() && hasFreeSlot(worker) ? queues.pollTask(worker) : null;
        if (task != null) {
            startAttempt(worker, task);
        }
        return task != null;
    }

    /**
     * A worker gets one task more than it has memory for, because a task ends with transfers that need none. A lagging
     * worker's processor is busy without it, and the task would only lengthen the tail. That does not hold for a task that is costly to move.
     */
    private int getSlotCount(WorkerState worker) {
        boolean isLagging = worker.startedWeight
                < LAGGING_WEIGHT_RATIO
                        * totalStartedWeight
                        / queues.getAvailableWorkers().size();
        boolean keepsTask =
                !worker.queue.isEmpty() && worker.queue.getFirst().spec.isCostlyToMove();
        return worker.slotCount + (isLagging && !keepsTask ? 0 : 1);
    }

    private boolean hasFreeSlot(WorkerState worker) {
        return worker.isAvailable
                && worker.runningAttemptCount < getSlotCount(worker)
                && (worker.failureNanoTime == null
                        || scheduler.getNanoTime() - worker.failureNanoTime > WORKER_BACKOFF.toNanos());
    }

    private void speculateOnStragglers() {
        int siblingCount = Math.min(queues.getWorkers().size(), unfinishedCount);
        long reportDelayNanos = HedgePolicy.OVERDUE.getDelayNanos(durations, siblingCount);
        long stallNanos = HedgePolicy.BUILD.getDelayNanos(durations, siblingCount);
        long tailDelayNanos = speculation.getDelayNanos(durations, siblingCount);
        long earlyDelayNanos = tailDelayNanos * EARLY_SPECULATION_FACTOR;
        long duplicateBudget = getDuplicatedTaskLimit()
                - runningTasks.stream()
                        .filter(task -> task.runningAttemptCount > 1)
                        .count();
        boolean isClusterLate = areMostWorkersLate(queues.isEmpty() ? tailDelayNanos : earlyDelayNanos);
        for (Task task : List.copyOf(runningTasks)) {
            boolean isDuplicated = task.runningAttemptCount > 1;
            double elapsedNanos = getRelativeElapsedNanos(task);
            long delayNanos = queues.isEmpty() && !task.isCostlyToMove() ? tailDelayNanos : earlyDelayNanos;
            // If two attempts are late, they probably wait for the same source.
            boolean isOverdue = elapsedNanos > (double) delayNanos * Math.max(1, task.runningAttemptCount);
            boolean isAllowed =
                    isDuplicated ? task.runningAttemptCount < MAX_CONCURRENT_ATTEMPT_COUNT : duplicateBudget > 0;
            String lastWorker = task.triedWorkers.getLast();
            if (isOverdue || elapsedNanos > reportDelayNanos) {
                stragglers.reportOverdueCall(lastWorker);
            }
            boolean isStalled = task.spec.allowedWorkers() != null && elapsedNanos > stallNanos;
            boolean isPostponed = isSpeculationPostponed.getAsBoolean()
                    || (isClusterLate
                            && task.spec.isCostlyToMove()
                            && elapsedNanos < SPECULATION.maxDelay().toNanos());
            boolean isLate = isStalled || (isOverdue && !isPostponed);
            boolean isSlow = stragglers.isSlow(lastWorker) || queues.isReplacedAndExcluded(lastWorker);
            if ((isSlow || (isLate && isAllowed)) && isWorthDuplicating(task, isSlow) && tryStartDuplicate(task)) {
                duplicateBudget -= isDuplicated ? 0 : 1;
            } else if (isStalled
                    || (isSlow
                            && task.spec.allowedWorkers() != null
                            && task.hasExhausted(queues.getAvailableWorkers()))) {
                throw createStallError(task);
            }
        }
    }

    /** A holder's capacity goes to its unstarted tasks first, unless the attempt is an export to a slow worker. */
    private static boolean isWorthDuplicating(Task task, boolean isSlow) {
        WorkerState holder = task.holder;
        return holder == null
                || !holder.load.isSource
                || (isSlow && !task.triedWorkers.getLast().equals(holder.name))
                || (holder.canExport() && holder.load.queuedCount <= 1);
    }

    /** Returns whether the delay has a common cause, such as shared storage, which a duplicate would meet as well. */
    private boolean areMostWorkersLate(long delayNanos) {
        long lateCount = runningTasks.stream()
                .filter(task -> getRelativeElapsedNanos(task) > delayNanos)
                .map(task -> task.triedWorkers.getFirst())
                .distinct()
                .count();
        return lateCount > queues.getAvailableWorkers().size() / 2;
    }

    private double getRelativeElapsedNanos(Task task) {
        return (scheduler.getNanoTime() - task.lastStartNanoTime) / getRelativeSize(task);
    }

    private int getDuplicatedTaskLimit() {
        int slotCount = queues.getWorkers().stream()
                .mapToInt(worker -> worker.slotCount)
                .sum();
        return Math.max(MIN_DUPLICATED_TASK_LIMIT, (int) (MAX_DUPLICATED_SLOT_FRACTION * slotCount));
    }

    private boolean tryStartDuplicate(Task task) {
        Optional<WorkerState> target = queues.getWorkers().stream()
                .filter(worker -> hasFreeSlot(worker)
                        && task.spec.isAllowedOn(worker.name)
                        && !task.triedWorkers.contains(worker.name))
                .min(Comparator.<WorkerState>comparingInt(worker -> worker.runningAttemptCount)
                        .thenComparingLong(worker -> worker.startedWeight));
        target.ifPresent(worker -> startAttempt(worker, task));
        return target.isPresent();
    }

    /** Returns how much longer than a mean task {@code task} may take. Small tasks are bound by latency, not by weight. */
    private double getRelativeSize(Task task) {
        return Math.max(1, task.weight / queues.getMeanTaskWeight());
    }

    private void startAttempt(WorkerState worker, Task task) {
        Attempt attempt = Attempt.start(task, worker, scheduler.getNanoTime());
        totalStartedWeight += task.weight;
        task.runningAttemptCount++;
        task.lastStartNanoTime = attempt.startNanoTime();
        task.triedWorkers.add(worker.name);
        runningTasks.add(task);
        mailbox.startCall(
                () -> call.apply(worker.name, task.spec.index()),
                result -> {
                    attempt.end(/* hasSucceeded= */ true, scheduler.getNanoTime());
                    handleSuccess(worker, task, result, scheduler.getNanoTime() - attempt.startNanoTime());
                },
                error -> {
                    attempt.end(/* hasSucceeded= */ false, scheduler.getNanoTime());
                    handleFailure(worker, task, error);
                });
    }

    private void handleSuccess(WorkerState worker, Task task, R result, long elapsedNanos) {
        if (runningTasks.remove(task)) {
            durations.addNanos((long) (elapsedNanos / getRelativeSize(task)));
            unfinishedCount--;
            String firstWorker = task.triedWorkers.getFirst();
            if (task.runningAttemptCount > 1 && !worker.name.equals(firstWorker)) {
                // A worker that lost against a duplicate would delay its queued tasks as well.
                queues.orphanQueue(firstWorker);
            }
            sink.accept(task.spec.index(), result);
        }
        fillSlot(worker);
    }

    private void handleFailure(WorkerState worker, Task task, ApiException error) {
        worker.failureNanoTime = scheduler.getNanoTime();
        queues.orphanQueue(worker.name);
        // A refusal by a full worker says nothing about the task, which the last worker with space may still accept.
        boolean mayLackSpace =
                isLowOnSpace.test(worker.name) && error.getCode().isRetryable() && !Rpc.isUnreachable(error);
        task.failureCount += mayLackSpace ? 0 : 1;
        if (--task.runningAttemptCount == 0 && runningTasks.remove(task)) {
            // Further attempts on the same few workers would only delay the report of the cause.
            if (task.failureCount
                            >= Math.min(MAX_FAILURE_COUNT, queues.getWorkers().size())
                    || task.hasExhausted(queues.getAvailableWorkers())) {
                throw error;
            }
            queues.requeueTask(task);
            if (mayLackSpace) {
                fillAllSlots();
            }
        }
    }
}

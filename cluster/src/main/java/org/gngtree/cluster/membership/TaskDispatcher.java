package org.gngtree.cluster.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.runtime.Mailbox;
import org.jspecify.annotations.Nullable;

/**
 * Runs idempotent tasks that any worker can execute, with retries and speculation.
 *
 * <p>Tasks are queued from the heaviest down, each on the worker with the least weight so far. That keeps the tail short, and is repeatable, so a second dispatch finds the results that
 * the workers remember. The tasks of an unavailable worker go to the others. A straggling task gets a duplicate, and the first result wins.
 *
 * @param <R> the result type
 */
public final class TaskDispatcher<R> {
    private static final HedgePolicy SPECULATION = new HedgePolicy(Duration.ofSeconds(2), 1.5, Duration.ofMinutes(3));

    /** Lengthens the delay while tasks are queued. A duplicate then adds load without ending the work sooner. */
    private static final int EARLY_SPECULATION_FACTOR = 4;

    private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
    private static final Duration WORKER_BACKOFF = Duration.ofSeconds(2);
    /** A worker steals only up to this multiple of the mean weight, which bounds the imbalance of disks and queries. */
    private static final double MAX_WEIGHT_RATIO = 1.19;

    /** A worker counts as lagging below this multiple of the mean started weight. */
    private static final double LAGGING_WEIGHT_RATIO = 0.9;

    private static final int MAX_FAILURE_COUNT = 5;
    private static final int MAX_CONCURRENT_ATTEMPT_COUNT = 3;

    private final NodeContext node;
    private final boolean allowsStealing;
    private final BiFunction<String, Integer, R> call;
    private final BiConsumer<Integer, R> sink;
    private final Mailbox mailbox;
    private final Map<String, WorkerState> workers = new TreeMap<>();
    private final Deque<Task> orphanedTasks = new ArrayDeque<>();
    private final Set<Task> runningTasks = new LinkedHashSet<>();
    private final List<Long> finishedNanos = new ArrayList<>();
    private List<String> availableWorkers = List.of();
    private double meanTaskWeight;
    private long maxWorkerWeight;
    private long startedWeight;
    private int queuedCount;
    private int unfinishedCount;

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
        this.node = node;
        this.allowsStealing = allowsStealing;
        this.call = call;
        this.sink = sink;
        this.mailbox = new Mailbox(node.scheduler());
    }

    /** Returns the initial worker of each task, heaviest task first. */
    public static Map<Integer, String> assignTasks(
            List<Integer> taskIndexes, IntToLongFunction weights, List<String> workerNames) {
        if (workerNames.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no worker is reachable");
        }
        long[] totals = new long[workerNames.size()];
        Queue<Integer> lightest = new PriorityQueue<>(
                Comparator.<Integer>comparingLong(worker -> totals[worker]).thenComparingInt(worker -> worker));
        IntStream.range(0, totals.length).forEach(lightest::add);
        Map<Integer, String> assignment = new LinkedHashMap<>();
        taskIndexes.stream()
                .sorted(Comparator.comparingLong(weights::applyAsLong).reversed())
                .forEachOrdered(index -> {
                    int worker = lightest.remove();
                    totals[worker] += weights.applyAsLong(index);
                    lightest.add(worker);
                    assignment.put(index, workerNames.get(worker));
                });
        return assignment;
    }

    /** Runs tasks of equal weight. */
    public void runTasks(List<Integer> taskIndexes, Runnable checkActive) {
        runTasks(taskIndexes, index -> 1, checkActive);
    }

    /** Runs the tasks, and throws if one fails repeatedly, no worker is available or {@code checkActive} throws. */
    public void runTasks(List<Integer> taskIndexes, IntToLongFunction weights, Runnable checkActive) {
        if (taskIndexes.isEmpty()) {
            return;
        }
        refreshWorkers();
        assignTasks(taskIndexes, weights, availableWorkers)
                .forEach((index, name) -> getWorker(name).queue.add(new Task(index, weights.applyAsLong(index))));
        long totalWeight = taskIndexes.stream().mapToLong(weights::applyAsLong).sum();
        meanTaskWeight = (double) totalWeight / taskIndexes.size();
        maxWorkerWeight = (long) Math.ceil(MAX_WEIGHT_RATIO * totalWeight / availableWorkers.size());
        queuedCount = taskIndexes.size();
        unfinishedCount = taskIndexes.size();
        fillAllSlots();
        mailbox.runUntil(() -> unfinishedCount == 0, TICK_INTERVAL, () -> {
            checkActive.run();
            refreshWorkers();
            fillAllSlots();
            speculateOnStragglers();
        });
    }

    private WorkerState getWorker(String name) {
        return workers.computeIfAbsent(name, key -> {
            Member member = node.getCatalog().members().get(name);
            return new WorkerState(name, member == null ? 1 : member.taskSlotCount());
        });
    }

    private void refreshWorkers() {
        availableWorkers = node.peers().listAvailableWorkers();
        if (availableWorkers.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no worker is reachable");
        }
        workers.values().forEach(worker -> worker.isAvailable = false);
        availableWorkers.forEach(name -> getWorker(name).isAvailable = true);
        workers.values().stream().filter(worker -> !worker.isAvailable).forEach(this::orphanQueue);
    }

    private void orphanQueue(WorkerState worker) {
        orphanedTasks.addAll(worker.queue);
        worker.queue.clear();
    }

    /** Fills one slot per worker and pass, so that no worker takes a task that an idle one could start. */
    private void fillAllSlots() {
        for (boolean hasStarted = true; hasStarted && queuedCount > 0; ) {
            hasStarted = false;
            for (WorkerState worker : workers.values()) {
                hasStarted |= fillSlot(worker);
            }
        }
    }

    private boolean fillSlot(WorkerState worker) {
        if (queuedCount == 0 || !hasFreeSlot(worker)) {
            return false;
        }
        Task task = worker.queue.isEmpty() ? pollOrphan(worker) : worker.queue.poll();
        if (task == null && allowsStealing) {
            task = stealTask(worker);
        }
        if (task == null) {
            return false;
        }
        queuedCount--;
        startAttempt(worker, task);
        return true;
    }

    /** Takes the heaviest task within the limit from the longest queue, so that a slow worker ends with its lightest tasks. */
    private @Nullable Task stealTask(WorkerState thief) {
        Deque<Task> longest =
                Collections.max(workers.values(), Comparator.comparingInt(other -> other.queue.size())).queue;
        Optional<Task> task = longest.stream()
                .filter(candidate -> isWithinLimit(thief, candidate))
                .findFirst();
        task.ifPresent(longest::remove);
        return task.orElse(null);
    }

    private @Nullable Task pollOrphan(WorkerState worker) {
        for (Iterator<Task> iterator = orphanedTasks.iterator(); iterator.hasNext(); ) {
            Task task = iterator.next();
            boolean isUntried =
                    !task.triedWorkers.contains(worker.name) || task.triedWorkers.containsAll(availableWorkers);
            // The limit yields at the end, so that a task always finds a worker.
            if (isUntried && (isWithinLimit(worker, task) || queuedCount == orphanedTasks.size())) {
                iterator.remove();
                return task;
            }
        }
        return null;
    }

    private boolean isWithinLimit(WorkerState worker, Task task) {
        return worker.startedWeight + task.weight <= maxWorkerWeight;
    }

    /**
     * A worker gets one task more than it has memory for, because a task ends with transfers that need none. A lagging
     * worker's processor is busy without it, and the task would only lengthen the tail.
     */
    private int getSlotCount(WorkerState worker) {
        boolean isLagging = worker.startedWeight < LAGGING_WEIGHT_RATIO * startedWeight / availableWorkers.size();
        return worker.slotCount + (isLagging ? 0 : 1);
    }

    private boolean hasFreeSlot(WorkerState worker) {
        return worker.isAvailable
                && worker.runningCount < getSlotCount(worker)
                && (worker.failureNanoTime == null || node.tasks().hasElapsed(worker.failureNanoTime, WORKER_BACKOFF));
    }

    private void speculateOnStragglers() {
        long delayNanos = SPECULATION.getDelayNanos(finishedNanos, Math.min(workers.size(), unfinishedCount))
                * (queuedCount == 0 ? 1 : EARLY_SPECULATION_FACTOR);
        for (Task task : List.copyOf(runningTasks)) {
            Duration delay = Duration.ofNanos((long) (delayNanos * getRelativeSize(task)));
            if (task.runningCount < MAX_CONCURRENT_ATTEMPT_COUNT
                    && node.tasks().hasElapsed(task.startNanoTime, delay)) {
                workers.values().stream()
                        .filter(worker -> hasFreeSlot(worker) && !task.triedWorkers.contains(worker.name))
                        .min(Comparator.<WorkerState>comparingInt(worker -> worker.runningCount)
                                .thenComparingLong(worker -> worker.startedWeight))
                        .ifPresent(worker -> startAttempt(worker, task));
            }
        }
    }

    /** Returns how much longer than a mean task {@code task} may take. Small tasks are bound by latency, not by weight. */
    private double getRelativeSize(Task task) {
        return Math.max(1, task.weight / meanTaskWeight);
    }

    private void startAttempt(WorkerState worker, Task task) {
        long startNanoTime = node.scheduler().getNanoTime();
        worker.runningCount++;
        worker.startedWeight += task.weight;
        startedWeight += task.weight;
        task.runningCount++;
        task.startNanoTime = startNanoTime;
        task.triedWorkers.add(worker.name);
        runningTasks.add(task);
        mailbox.startCall(
                () -> call.apply(worker.name, task.index),
                result -> {
                    worker.runningCount--;
                    if (runningTasks.remove(task)) {
                        finishedNanos.add(
                                (long) ((node.scheduler().getNanoTime() - startNanoTime) / getRelativeSize(task)));
                        unfinishedCount--;
                        if (task.runningCount > 1 && !worker.name.equals(task.triedWorkers.getFirst())) {
                            // A worker that a duplicate has overtaken would delay its queued tasks as well.
                            orphanQueue(getWorker(task.triedWorkers.getFirst()));
                        }
                        sink.accept(task.index, result);
                    }
                    fillSlot(worker);
                },
                error -> handleFailure(worker, task, error));
    }

    private void handleFailure(WorkerState worker, Task task, ApiException error) {
        worker.runningCount--;
        worker.failureNanoTime = node.scheduler().getNanoTime();
        orphanQueue(worker);
        task.failureCount++;
        if (--task.runningCount == 0 && runningTasks.remove(task)) {
            if (task.failureCount >= Math.min(MAX_FAILURE_COUNT, workers.size())) {
                throw error;
            }
            orphanedTasks.addFirst(task);
            queuedCount++;
        }
    }

    private static final class Task {
        private final int index;
        private final long weight;
        private final SequencedSet<String> triedWorkers = new LinkedHashSet<>();
        private long startNanoTime;
        private int runningCount;
        private int failureCount;

        Task(int index, long weight) {
            this.weight = weight;
            this.index = index;
        }
    }

    private static final class WorkerState {
        private final String name;
        private final int slotCount;
        private final Deque<Task> queue = new ArrayDeque<>();
        private long startedWeight;
        private boolean isAvailable;
        private int runningCount;
        private @Nullable Long failureNanoTime;

        WorkerState(String name, int slotCount) {
            this.name = name;
            this.slotCount = slotCount;
        }
    }
}

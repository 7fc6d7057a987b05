package org.gngtree.cluster.dispatch;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.gngtree.core.shuffle.MoveCosts;
import org.jspecify.annotations.Nullable;

/**
 * Decides which queued task a worker starts next: one from its own queue, else an orphan that another worker has lost,
 * else one that it steals. It takes a task from the holder of the input only if that is predicted to end the work sooner. Not thread-safe.
 */
final class TaskQueues {
    private static final int PRIOR_TASK_COUNT = 2;

    /** An export costs its holder less than a build, but one connection needs this multiple of the holder's time per task for it. */
    private static final double EXPORT_DURATION_FACTOR = 1.5;

    /** A laggard would end after this multiple of the median end, and over {@link #MIN_LAGGARD_DELAY} after it. */
    private static final double LAGGARD_END_RATIO = 1.4;

    private static final Duration MIN_LAGGARD_DELAY = Duration.ofSeconds(2);

    private final boolean allowsStealing;
    private final Map<String, WorkerState> workers = new TreeMap<>();
    private final Deque<Task> orphanedTasks = new ArrayDeque<>();
    private List<String> availableWorkers = List.of();

    /** The available workers share it equally, so the limit of each rises when one is lost. */
    private double maxTotalWeight;

    /** The holders that would end after the median one even if their running tasks ended now, from the latest down. */
    private List<WorkerState> lateHolders = List.of();

    private double medianRemainingNanos;
    private long elapsedNanos;
    private double meanTaskWeight;
    private int queuedCount;
    private boolean hasUnrestrictedTasks;

    TaskQueues(boolean allowsStealing) {
        this.allowsStealing = allowsStealing;
    }

    /**
     * Sets the available workers from the keys of {@code slotCounts}, and orphans the tasks of the others. A worker that returns gets back those
     * that read their input from it, which {@code isSource} tells.
     */
    void updateWorkers(SequencedMap<String, Integer> slotCounts, Predicate<String> isSource) {
        availableWorkers = List.copyOf(slotCounts.keySet());
        slotCounts.forEach((name, slotCount) -> workers.computeIfAbsent(name, key -> new WorkerState(name, slotCount)));
        for (WorkerState worker : workers.values()) {
            boolean wasAvailable = worker.isAvailable;
            worker.isAvailable = slotCounts.containsKey(worker.name);
            worker.load.isSource = isSource.test(worker.name);
            worker.load.hasBeenSource |= worker.load.isSource;
            if (!worker.isAvailable) {
                orphanQueue(worker.name);
            } else if (!wasAvailable && worker.load.isSource) {
                orphanedTasks.removeIf(
                        task -> worker.equals(task.holder) && task.triedWorkers.isEmpty() && worker.queue.add(task));
            }
        }
    }

    /** Finds the holders that will end late. The tasks were added at {@code startNanoTime}. */
    void predictEnds(long startNanoTime, long nanoTime) {
        elapsedNanos = nanoTime - startNanoTime;
        workers.values().forEach(worker -> worker.progress.advanceTo(nanoTime));
        List<WorkerState> sources =
                workers.values().stream().filter(worker -> worker.load.isSource).toList();
        if (!sources.isEmpty()) {
            medianRemainingNanos = computeMedian(
                    sources, worker -> worker.progress.predictNanos((double) worker.load.queuedWeight, 0));
        }
        lateHolders = sources.stream()
                .filter(worker -> predictMinNanos(worker) > medianRemainingNanos)
                .sorted(Comparator.comparingDouble(this::predictMinNanos).reversed())
                .toList();
    }

    /** Returns the workers that would probably delay the end, from the latest down, as of the last {@link #predictEnds}. */
    List<String> listLaggards() {
        double medianEndNanos = computeMedian(List.copyOf(workers.values()), this::predictEndNanos);
        double maxEndNanos = Math.max(LAGGARD_END_RATIO * medianEndNanos, medianEndNanos + MIN_LAGGARD_DELAY.toNanos());
        return workers.values().stream()
                .filter(worker -> predictEndNanos(worker) > maxEndNanos)
                .sorted(Comparator.comparingDouble(this::predictEndNanos).reversed())
                .map(worker -> worker.name)
                .toList();
    }

    /** Extrapolates the progress of {@code worker} since the start. The prior damps the noise of its first tasks. Starting an export is no progress. */
    private double predictEndNanos(WorkerState worker) {
        double priorWork = PRIOR_TASK_COUNT * meanTaskWeight;
        return elapsedNanos
                * (worker.progress.getStartedWork() + worker.load.queuedWeight + priorWork)
                / (worker.progress.estimateDoneWork(worker.runningAttemptCount * meanTaskWeight) + priorWork);
    }

    /** Returns the time that the queued tasks of {@code holder} would take if its running ones ended now. Tasks end in bursts, so that is possible. */
    private double predictMinNanos(WorkerState holder) {
        return holder.load.queuedWeight * computeMinNanosPerWork(holder);
    }

    private double computeMinNanosPerWork(WorkerState holder) {
        return elapsedNanos / Math.max(meanTaskWeight, holder.progress.getStartedWork());
    }

    /**
     * Once the median holder has finished, returns those with queued tasks that need over {@code minDelay} more despite exports. Chance can
     * make a holder take up to twice the time, so they must also need longer than they have had. See journal/holder-replacement.md.
     */
    List<String> listBackloggedHolders(Duration minDelay) {
        return lateHolders.stream()
                .filter(holder -> medianRemainingNanos == 0
                        && holder.progress.extrapolateNanos(
                                        MoveCosts.EXPORT_COST * holder.load.queuedWeight, meanTaskWeight)
                                > Math.max(minDelay.toNanos(), elapsedNanos))
                .map(holder -> holder.name)
                .toList();
    }

    private static double computeMedian(List<WorkerState> holders, ToDoubleFunction<WorkerState> property) {
        return holders.stream().mapToDouble(property).sorted().toArray()[(holders.size() - 1) / 2];
    }

    /** Queues the tasks from the heaviest down, each on its preferred worker, or else on the allowed one with the least weight so far. Call it once. */
    void addTasks(List<Task> tasks, double maxWeightRatio) {
        Map<String, Long> weights = new LinkedHashMap<>();
        availableWorkers.forEach(name -> weights.put(name, 0L));
        List<Task> sorted = tasks.stream()
                .sorted(Comparator.<Task>comparingLong(task -> task.weight).reversed())
                .toList();
        for (Task task : sorted) {
            String preferred = task.spec.preferredWorker();
            Optional<String> worker = weights.containsKey(preferred)
                    ? Optional.ofNullable(preferred)
                    : weights.entrySet().stream()
                            .filter(entry -> task.spec.isAllowedOn(entry.getKey()))
                            .min(Map.Entry.comparingByValue())
                            .map(Map.Entry::getKey);
            worker.ifPresent(name -> weights.merge(name, task.weight, Long::sum));
            worker.map(name -> getWorker(name).queue).orElse(orphanedTasks).add(task);
            addVictims(task, worker.orElse(null));
            task.holder = task.spec.isCostlyToMove() ? workers.get(preferred) : null;
            if (task.holder != null) {
                task.holder.load.countQueuedTask(task, 1);
            }
        }
        maxTotalWeight =
                maxWeightRatio * tasks.stream().mapToLong(task -> task.weight).sum();
        queuedCount = tasks.size();
        meanTaskWeight = tasks.stream().mapToLong(task -> task.weight).average().orElseThrow();
    }

    double getMeanTaskWeight() {
        return meanTaskWeight;
    }

    /** Records whose queues a worker must search for tasks that only some workers can run. */
    private void addVictims(Task task, @Nullable String owner) {
        List<String> allowedWorkers = task.spec.allowedWorkers();
        if (allowedWorkers == null) {
            hasUnrestrictedTasks = true;
        } else if (owner != null) {
            allowedWorkers.stream()
                    .filter(workers::containsKey)
                    .forEach(name -> getWorker(name).victims.add(getWorker(owner)));
        }
    }

    /** Returns a task that waits although no available worker can run it. */
    Optional<Task> findUnrunnableTask() {
        return orphanedTasks.stream()
                .filter(task -> availableWorkers.stream().noneMatch(task.spec::isAllowedOn))
                .findFirst();
    }

    /** Returns every worker that has been available, in name order. */
    Collection<WorkerState> getWorkers() {
        return workers.values();
    }

    List<String> getAvailableWorkers() {
        return availableWorkers;
    }

    /** Returns whether a worker has lost both its input and its queue, as a holder does that is replaced for being slow. */
    boolean isReplacedAndExcluded(String workerName) {
        WorkerState worker = getWorker(workerName);
        return worker.load.isReplaced() && !worker.isAvailable;
    }

    boolean isEmpty() {
        return queuedCount == 0;
    }

    void orphanQueue(String workerName) {
        Deque<Task> queue = getWorker(workerName).queue;
        orphanedTasks.addAll(queue);
        queue.clear();
    }

    void requeueTask(Task task) {
        orphanedTasks.addFirst(task);
        countQueuedTask(task, 1);
    }

    @Nullable
    Task pollTask(WorkerState worker) {
        Task task = allowsStealing && worker.importCount == 0 ? relieveLateHolder(worker) : null;
        if (task == null) {
            task = worker.queue.isEmpty() ? pollOrphan(worker) : worker.queue.poll();
        }
        if (task == null && allowsStealing) {
            task = stealTask(worker);
        }
        if (task != null) {
            countQueuedTask(task, -1);
        }
        return task;
    }

    private void countQueuedTask(Task task, int difference) {
        queuedCount += difference;
        if (task.holder != null) {
            task.holder.load.countQueuedTask(task, difference);
        }
    }

    /** A holder sends its input faster than it processes it, but not so fast that this could wait until the others are idle. */
    private @Nullable Task relieveLateHolder(WorkerState worker) {
        for (WorkerState holder : lateHolders) {
            if (holder.load.queuedCount > 0 && holder.canExport() && !holder.equals(worker)) {
                Deque<Task> queue = holder.queue.isEmpty() ? orphanedTasks : holder.queue;
                for (Task task : queue) {
                    if (holder.equals(task.holder)
                            && task.triedWorkers.isEmpty()
                            && isWorthImporting(worker, task, holder)) {
                        queue.remove(task);
                        return task;
                    }
                }
            }
        }
        return null;
    }

    /** Returns whether {@code holder} would end later than the median worker, than {@code worker} with the import of {@code task}, and than that import. */
    private boolean isWorthImporting(WorkerState worker, Task task, WorkerState holder) {
        double holderNanosPerWork = computeMinNanosPerWork(holder);
        double ownNanos = worker.progress.predictNanos((double) worker.load.queuedWeight, holderNanosPerWork);
        double buildNanos =
                worker.progress.predictNanos(worker.load.queuedWeight + (double) task.weight, holderNanosPerWork)
                        - ownNanos;
        double workerEndNanos = Math.max(ownNanos, medianRemainingNanos) + MoveCosts.IMPORT_COST * buildNanos;
        double importEndNanos = EXPORT_DURATION_FACTOR * task.weight * holderNanosPerWork + buildNanos;
        return Math.max(workerEndNanos, importEndNanos) < predictMinNanos(holder) && isWithinLimit(worker, task);
    }

    private WorkerState getWorker(String name) {
        return Objects.requireNonNull(workers.get(name));
    }

    /** Several workers can lose their queues to one fault, and must not exchange their inputs afterwards. */
    private @Nullable Task pollOrphan(WorkerState worker) {
        Task ownTask = worker.load.isSource ? pollOrphan(worker, task -> worker.equals(task.holder)) : null;
        return ownTask != null ? ownTask : pollOrphan(worker, _ -> true);
    }

    private @Nullable Task pollOrphan(WorkerState worker, Predicate<Task> filter) {
        for (Iterator<Task> iterator = orphanedTasks.iterator(); iterator.hasNext(); ) {
            Task task = iterator.next();
            if (!filter.test(task)) {
                continue;
            }
            boolean isUntried = !task.triedWorkers.contains(worker.name) || task.hasExhausted(availableWorkers);
            // The limit does not apply once only orphans are left, so that a task always finds a worker.
            if (isUntried
                    && task.spec.isAllowedOn(worker.name)
                    && task.canStartOn(worker)
                    && (isWithinLimit(worker, task) || queuedCount == orphanedTasks.size())) {
                iterator.remove();
                return task;
            }
        }
        return null;
    }

    /**
     * Takes the heaviest task within the limit from the longest queue, so that a slow worker ends with its lightest tasks. A task gains from its
     * preferred worker, so only a worker that can start it at once takes it. The last one of a queue starts next, and is not worth moving its input.
     * A task that reads from its holder is left to {@link #relieveLateHolder}.
     */
    private @Nullable Task stealTask(WorkerState worker) {
        Comparator<WorkerState> byLength = Comparator.comparingInt(other -> other.queue.size());
        List<WorkerState> victims = hasUnrestrictedTasks
                ? workers.values().stream()
                        .filter(other -> !other.queue.isEmpty()
                                && !other.queue.getFirst().readsFromHolder())
                        .max(byLength)
                        .stream()
                        .toList()
                : worker.victims.stream().sorted(byLength.reversed()).toList();
        boolean canStart = worker.runningAttemptCount < worker.slotCount;
        for (WorkerState victim : victims) {
            for (Task task : victim.queue) {
                if (task.spec.isAllowedOn(worker.name)
                        && isWithinLimit(worker, task)
                        && (canStart || task.spec.preferredWorker() == null)
                        && (victim.queue.size() > 1 || !task.isCostlyToMove())) {
                    victim.queue.remove(task);
                    return task;
                }
            }
        }
        return null;
    }

    private boolean isWithinLimit(WorkerState worker, Task task) {
        long queuedWeight =
                worker.queue.stream().mapToLong(queued -> queued.weight).sum();
        return worker.startedWeight + queuedWeight + task.weight <= Math.ceil(maxTotalWeight / availableWorkers.size());
    }
}

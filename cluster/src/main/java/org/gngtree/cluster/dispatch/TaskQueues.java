package org.gngtree.cluster.dispatch;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which queued task a worker starts next: one from its own queue, else an orphan that another worker has lost,
 * else one that it steals. Not thread-safe.
 */
final class TaskQueues {
    /** A worker takes others' tasks only up to this multiple of the mean weight, which bounds the imbalance of disks and queries. */
    private static final double MAX_WEIGHT_RATIO = 1.3;

    private final boolean allowsStealing;
    private final Map<String, WorkerState> workers = new TreeMap<>();
    private final Deque<Task> orphanedTasks = new ArrayDeque<>();
    private List<String> availableWorkers = List.of();
    private long maxWorkerWeight;
    private int queuedCount;

    TaskQueues(boolean allowsStealing) {
        this.allowsStealing = allowsStealing;
    }

    /** Sets the available workers from the keys of {@code slotCounts}, and orphans the tasks of the others. */
    void updateWorkers(SequencedMap<String, Integer> slotCounts) {
        availableWorkers = List.copyOf(slotCounts.keySet());
        slotCounts.forEach((name, slotCount) -> workers.computeIfAbsent(name, key -> new WorkerState(name, slotCount)));
        for (WorkerState worker : workers.values()) {
            worker.isAvailable = slotCounts.containsKey(worker.name);
            if (!worker.isAvailable) {
                orphanQueue(worker.name);
            }
        }
    }

    /** Queues each task, in order, on its worker. Call it once. */
    void addTasks(SequencedMap<Task, String> assignment) {
        assignment.forEach((task, name) -> getWorker(name).queue.add(task));
        long totalWeight =
                assignment.keySet().stream().mapToLong(task -> task.weight).sum();
        maxWorkerWeight = (long) Math.ceil(MAX_WEIGHT_RATIO * totalWeight / availableWorkers.size());
        queuedCount = assignment.size();
    }

    /** Returns every worker that has been available, in name order. */
    Collection<WorkerState> getWorkers() {
        return workers.values();
    }

    List<String> getAvailableWorkers() {
        return availableWorkers;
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
        queuedCount++;
    }

    @Nullable
    Task pollTask(WorkerState worker) {
        Task task = worker.queue.isEmpty() ? pollOrphan(worker) : worker.queue.poll();
        if (task == null && allowsStealing) {
            task = stealTask(worker);
        }
        if (task != null) {
            queuedCount--;
        }
        return task;
    }

    private WorkerState getWorker(String name) {
        return Objects.requireNonNull(workers.get(name));
    }

    private @Nullable Task pollOrphan(WorkerState worker) {
        for (Iterator<Task> iterator = orphanedTasks.iterator(); iterator.hasNext(); ) {
            Task task = iterator.next();
            boolean isUntried =
                    !task.triedWorkers.contains(worker.name) || task.triedWorkers.containsAll(availableWorkers);
            // The limit does not apply once only orphans are left, so that a task always finds a worker.
            if (isUntried && (isWithinLimit(worker, task) || queuedCount == orphanedTasks.size())) {
                iterator.remove();
                return task;
            }
        }
        return null;
    }

    /**
     * Takes the heaviest task within the limit from the longest queue, so that a slow worker ends with its lightest tasks. The input of a placed
     * task would have to cross the network, so only a worker that can start it at once takes it.
     */
    private @Nullable Task stealTask(WorkerState worker) {
        Deque<Task> longest =
                Collections.max(workers.values(), Comparator.comparingInt(other -> other.queue.size())).queue;
        Optional<Task> task = longest.stream()
                .filter(candidate -> isWithinLimit(worker, candidate)
                        && (!candidate.isPlaced || worker.runningAttemptCount < worker.slotCount))
                .findFirst();
        task.ifPresent(longest::remove);
        return task.orElse(null);
    }

    private boolean isWithinLimit(WorkerState worker, Task task) {
        return worker.startedWeight + task.weight <= maxWorkerWeight;
    }
}

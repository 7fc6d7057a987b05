package org.gngtree.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three workers with two slots hold the input of 20 equal tasks each. */
class TaskQueuesTest {
    private static final List<String> NAMES = List.of("worker-0", "worker-1", "worker-2");

    private final TaskQueues queues = new TaskQueues(/* allowsStealing= */ true);

    @BeforeEach
    void addTasks() {
        setAvailableWorkers(NAMES);
        queues.addTasks(
                IntStream.range(0, 60)
                        .mapToObj(index -> new Task(new TaskSpec(index, 1, NAMES.get(index % 3), null)))
                        .toList(),
                1.3);
    }

    @Test
    void earlyWorkerRelievesALateHolderBeforeItsOwnQueueIsEmpty() {
        finishOwnTasks(2, 6, 6);

        assertThat(pollHolder(1)).isEqualTo("worker-0");
    }

    @Test
    void slightlySlowerHolderKeepsItsTasks() {
        finishOwnTasks(4, 6, 6);

        assertThat(pollHolder(1)).isEqualTo("worker-1");
    }

    @Test
    void lateHolderThatIsAvoidedIsRelievedToo() {
        finishOwnTasks(2, 6, 6);
        setAvailableWorkers(NAMES.subList(1, 3));

        assertThat(pollHolder(1)).isEqualTo("worker-0");
    }

    @Test
    void holderThatWasAvoidedGetsItsQueueBack() {
        setAvailableWorkers(NAMES.subList(1, 3));
        setAvailableWorkers(NAMES);

        assertThat(getWorker(0).queue).hasSize(20);
    }

    private void finishOwnTasks(int... taskCounts) {
        for (int index = 0; index < taskCounts.length; index++) {
            WorkerState worker = getWorker(index);
            for (int count = 0; count < taskCounts[index]; count++) {
                worker.load.finishTask(Objects.requireNonNull(queues.pollTask(worker)), false);
            }
        }
        queues.predictEnds(1);
    }

    private String pollHolder(int workerIndex) {
        Task task = Objects.requireNonNull(queues.pollTask(getWorker(workerIndex)));
        return Objects.requireNonNull(task.holder).name;
    }

    private WorkerState getWorker(int index) {
        return List.copyOf(queues.getWorkers()).get(index);
    }

    private void setAvailableWorkers(List<String> names) {
        SequencedMap<String, Integer> slotCounts = new TreeMap<>();
        names.forEach(name -> slotCounts.put(name, 2));
        queues.updateWorkers(slotCounts, _ -> true);
    }
}

package org.gngtree.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three workers with two slots hold the input of 20 equal tasks each. */
class TaskQueuesTest {
    private static final List<String> NAMES = List.of("worker-0", "worker-1", "worker-2");
    private static final long ELAPSED_NANOS = 10_000_000_000L;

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
    void idleWorkerLeavesTheLastTasksToAHolderThatEndsThemSooner() {
        finishOwnTasks(16, 20, 20);

        assertThat(queues.pollTask(getWorker(1))).isNull();
    }

    /** The import would take the idle worker less than the holder needs for the task, but the holder must send the input first. */
    @Test
    void slowHolderKeepsItsLastTask() {
        finishOwnTasks(16, 20, 20);
        getWorker(1).progress.startWork(100, ELAPSED_NANOS);
        getWorker(1).progress.endWork(100, /* isFinished= */ true, ELAPSED_NANOS);

        assertThat(queues.pollTask(getWorker(1))).isNull();
    }

    @Test
    void slowWorkerImportsNothingFromAFasterHolder() {
        finishOwnTasks(3, 2, 12);

        assertThat(pollHolder(1)).isEqualTo("worker-1");
    }

    @Test
    void holdersTakeBackTheirOwnOrphans() {
        queues.orphanQueue("worker-0");
        queues.orphanQueue("worker-1");

        assertThat(pollHolder(1)).isEqualTo("worker-1");
    }

    @Test
    void onlyAWorkerThatIsFarBehindIsALaggard() {
        finishOwnTasks(2, 6, 7);

        assertThat(queues.listLaggards()).containsExactly("worker-0");
    }

    @Test
    void laggardStaysOneWhenItStartsExports() {
        finishOwnTasks(2, 5, 9);
        assertThat(queues.listLaggards()).containsExactly("worker-0");

        for (int count = 0; count < 3; count++) {
            Task task = getWorker(0).queue.remove();
            getWorker(0).load.countQueuedTask(task, -1);
            Attempt.start(task, getWorker(2), ELAPSED_NANOS);
        }

        assertThat(queues.listLaggards()).containsExactly("worker-0");
    }

    @Test
    @ExpectedToFail("K1002: only a holder with queued tasks is judged")
    void slowHolderWithoutQueuedTasksIsBacklogged() {
        WorkerState holder = getWorker(0);
        while (holder.queue.size() > 3) {
            holder.load.countQueuedTask(holder.queue.remove(), -1);
        }
        finishOwnTasks(0, 20, 20);

        queues.predictEnds(0, 100 * ELAPSED_NANOS);

        assertThat(queues.listBackloggedHolders(Duration.ofSeconds(8))).containsExactly("worker-0");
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

    /** The workers take ten seconds for their elements of {@code taskCounts}, and then start three more. */
    private void finishOwnTasks(int... taskCounts) {
        for (int index = 0; index < taskCounts.length; index++) {
            WorkerState worker = getWorker(index);
            for (int count = 0; count < taskCounts[index]; count++) {
                Attempt.start(
                                Objects.requireNonNull(queues.pollTask(worker)),
                                worker,
                                count * ELAPSED_NANOS / taskCounts[index])
                        .end(/* hasSucceeded= */ true, (count + 1) * ELAPSED_NANOS / taskCounts[index]);
            }
            for (int count = 0; count < 3 && !worker.queue.isEmpty(); count++) {
                Attempt.start(Objects.requireNonNull(queues.pollTask(worker)), worker, ELAPSED_NANOS);
            }
        }
        queues.predictEnds(0, ELAPSED_NANOS);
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

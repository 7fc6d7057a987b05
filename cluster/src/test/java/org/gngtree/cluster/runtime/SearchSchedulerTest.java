package org.gngtree.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.query.ManualScheduler;
import org.junit.jupiter.api.Test;

/** Runs jobs on one simulated core, on which each step takes a millisecond and slices run in the order of their submission. */
class SearchSchedulerTest {
    private static final Duration MAX_BACKLOG = Duration.ofSeconds(2);
    private static final int ENDLESS = Integer.MAX_VALUE;

    private final ManualScheduler scheduler = new ManualScheduler();
    private final SearchScheduler searches = new SearchScheduler(scheduler);
    private int stepCount;

    @Test
    void expensiveJobContinuesInItsOwnClassAndRepeatsNoStep() {
        CompletableFuture<Boolean> job = startJob(45);
        List<Scheduler.WorkClass> classes = new ArrayList<>();
        while (!job.isDone()) {
            classes.add(scheduler.runNextWork());
        }
        assertThat(job).isCompleted();
        assertThat(stepCount).isEqualTo(45);
        assertThat(classes.removeFirst()).isEqualTo(Scheduler.WorkClass.QUERY);
        assertThat(classes).hasSize(4).containsOnly(Scheduler.WorkClass.EXPENSIVE_QUERY);
    }

    @Test
    void largeBatchHasItsOwnClassAndBacklog() {
        for (int index = 0; index < 3; index++) {
            searches.admitBatchJob(MAX_BACKLOG).startSteps(createSteps(ENDLESS));
        }
        assertThat(scheduler.runNextWork()).isEqualTo(Scheduler.WorkClass.BATCH_QUERY);
        scheduler.advanceTime(MAX_BACKLOG.plusMillis(1));

        assertThatThrownBy(() -> searches.admitBatchJob(MAX_BACKLOG)).hasMessageContaining("backlog");
        assertThat(searches.admitJob(MAX_BACKLOG, true).isProgressing()).isTrue();
    }

    @Test
    void floodOfStandbySearchesIsRefusedAndDelaysOtherJobsByFewSlices() {
        for (int index = 0; index < 500; index++) {
            searches.admitStandbyJob(MAX_BACKLOG).startSteps(createSteps(9));
        }
        runSlices(250);
        assertThatThrownBy(() -> searches.admitStandbyJob(MAX_BACKLOG)).hasMessageContaining("backlog");

        CompletableFuture<Boolean> cheap = startJob(1);
        CompletableFuture<Boolean> expensive =
                searches.admitJob(MAX_BACKLOG, true).startSteps(createSteps(30));
        runSlices(10);

        assertThat(cheap).isCompleted();
        assertThat(expensive).isCompleted();
    }

    @Test
    void cheapJobWaitsOnlyForTheRunningSlicesOfExpensiveOnes() {
        startJobs(50, ENDLESS);
        runSlices(100);
        CompletableFuture<Boolean> cheap = startJob(1);
        runSlices(3);
        assertThat(cheap).isCompleted();
    }

    @Test
    void expensiveJobFinishesDuringABacklogOfCheapOnes() {
        CompletableFuture<Boolean> expensive = startJob(100);
        List<CompletableFuture<Boolean>> cheap = startJobs(1000, 1);
        runSlices(80);
        assertThat(expensive).isCompleted();
        assertThat(cheap.getLast()).isNotDone();
    }

    @Test
    void backlogOfCheapJobsRefusesNewOnesUntilItHasDrained() {
        startJobs(7, 1);
        scheduler.advanceTime(MAX_BACKLOG);
        CompletableFuture<Boolean> admitted = startJob(1);
        scheduler.advanceTime(Duration.ofMillis(1));
        assertRefused(false);
        runSlices(8);
        assertThat(admitted).isCompleted();
        assertThat(searches.admitJob(MAX_BACKLOG, false).isProgressing()).isTrue();
    }

    @Test
    void backlogOfExpensiveJobsRefusesOnlyExpensiveOnesAndDoesSoEarly() {
        startJobs(8, ENDLESS);
        runSlices(800);
        assertRefused(true);
        CompletableFuture<Boolean> cheap = startJob(1);
        CompletableFuture<Boolean> expensive = startJob(ENDLESS);
        runSlices(30);
        assertThat(cheap).isCompleted();
        assertThat(expensive).isCompletedExceptionally();
    }

    @Test
    void oneLongJobRefusesNoOther() {
        startJobs(1, ENDLESS);
        runSlices(2000);
        CompletableFuture<Boolean> other = startJob(100);
        runSlices(25);
        assertThat(other).isCompleted();
    }

    @Test
    void jobIsProgressingWhileItsClassIsAndNotOnceThatStalls() {
        SearchScheduler.Job job = searches.admitJob(MAX_BACKLOG, true);
        CompletableFuture<Boolean> completion = job.startSteps(createSteps(ENDLESS));
        startJobs(50, ENDLESS);
        for (int slice = 0; slice < 200; slice++) {
            scheduler.runNextWork();
            assertThat(job.isProgressing()).isTrue();
        }
        scheduler.advanceTime(Duration.ofSeconds(1));
        assertThat(job.isProgressing()).isFalse();
        assertThat(completion).isNotDone();
    }

    private void assertRefused(boolean isLikelyExpensive) {
        assertThatThrownBy(() -> searches.admitJob(MAX_BACKLOG, isLikelyExpensive))
                .isInstanceOfSatisfying(
                        ApiException.class, error -> assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED));
    }

    private List<CompletableFuture<Boolean>> startJobs(int jobCount, int millis) {
        return Stream.generate(() -> startJob(millis)).limit(jobCount).toList();
    }

    private CompletableFuture<Boolean> startJob(int millis) {
        return searches.admitJob(MAX_BACKLOG, false).startSteps(createSteps(millis));
    }

    private BooleanSupplier createSteps(int millis) {
        AtomicInteger remainingCount = new AtomicInteger(millis);
        return () -> {
            stepCount++;
            scheduler.advanceTime(Duration.ofMillis(1));
            return remainingCount.decrementAndGet() > 0;
        };
    }

    private void runSlices(int sliceCount) {
        for (int slice = 0; slice < sliceCount; slice++) {
            scheduler.runNextWork();
        }
    }
}

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.WorkCounters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which indexes a worker keeps when they do not all fit. Every answer is compared with a scan. */
class ShardPriorityTest extends SmallHeapFixture {
    /** Each version takes 27% of the heap, as with 10M rows of 64 dimensions per worker and 4 GiB. */
    @Test
    void noQueryLoadsAnIndexAfterTheSwitchBetweenTwoLargeVersions() {
        ScriptedCluster scripted = createCluster(1, 8 * HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 21 * TENTH_HEAP_ROW_COUNT);
            long buildId = submitBuild(scripted, 2);
            while (!scripted.builds.getStatus(buildId).state().isFinal()) {
                requireAnswer(scripted, QueryRequest.createKnn(new float[2], 1));
            }
            requireSmallAnswers(scripted, 2);
            assertThat(peakBytesByPool.get("shard_cache")).isGreaterThan(8 * HEAP_BYTES * 2 / 5);
            assertThat(workCounters).allMatch(counters -> counters.getCount(WorkCounters.Event.INDEX_LOAD) == 0);
        });
    }

    /** K752. A task slot has 1/16 of the heap in production, and the worker is sent three tasks at once. */
    @ParameterizedTest
    @CsvSource({"16, 2", "32, 3"})
    void nightsOfASmallVersionShareTheirRowBlocks(int slotsPerHeap, int maxBlockCount) {
        assertThat(countRowBlocks(slotsPerHeap, 14 * TENTH_HEAP_ROW_COUNT)).isLessThanOrEqualTo(maxBlockCount);
    }

    /** These are the proportions of 10M rows and 4 GiB. */
    @Test
    @ExpectedToFail("K752: a commit drops the row blocks, so the next night needs contiguous regions in a used heap")
    void nightsOfALargeVersionShareTheirRowBlocks() {
        assertThat(countRowBlocks(16, 21 * TENTH_HEAP_ROW_COUNT)).isLessThanOrEqualTo(2);
    }

    /** Returns the row blocks that one worker allocates in three builds. */
    private long countRowBlocks(int slotsPerHeap, int rowCount) {
        long heapBytes = 8 * HEAP_BYTES;
        ScriptedCluster scripted = createCluster(createSettings(1, heapBytes, 64 << 10, heapBytes / slotsPerHeap));
        scripted.runScenario(() -> {
            importAndBuild(scripted, rowCount);
            for (int night = 0; night < 2; night++) {
                scripted.client.sleep(Duration.ofMinutes(2));
                awaitCommit(scripted, submitBuild(scripted, 1));
            }
        });
        return workCounters.stream()
                .mapToLong(counters -> counters.getCount(WorkCounters.Event.ROW_BLOCK))
                .sum();
    }

    /** K752: the row blocks of a builder without a task have no reservation. A delayed commit leaves the worker in that state. */
    @Test
    void indexesLeaveRoomUntilTheCommit() {
        ScriptedCluster scripted = createCluster(1, 8 * HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 21 * TENTH_HEAP_ROW_COUNT);
            MemoryBudget budget =
                    Collections.max(budgets, Comparator.comparingLong(SmallHeapFixture::getResidentBytes));
            scripted.cluster.getNetwork().delayCalls(_ -> true, "version.load", Duration.ofSeconds(5));
            CompletableFuture<Void> rebuild =
                    scripted.client.startTask(() -> awaitCommit(scripted, submitBuild(scripted, 2)));
            while (scripted.cluster
                    .getCommittedCatalog()
                    .findProgressingBuild()
                    .filter(build -> build.progress().phase().equals("commit"))
                    .isEmpty()) {
                scripted.client.sleep(Duration.ofMillis(10));
            }
            scripted.client.sleep(Duration.ofSeconds(3));

            assertThat(getResidentBytes(budget)).isBetween(8 * HEAP_BYTES / 3, 8 * HEAP_BYTES * 2 / 5);
            rebuild.join();
        });
    }

    /** K752: a worker's own indexes take a tenth of the heap, and its standby indexes fill their limit. */
    @Test
    void standbyIndexesYieldAtTheStartOfABuildAndReturnAfterIt() {
        ScriptedCluster scripted = createCluster(3, 8 * HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 24 * TENTH_HEAP_ROW_COUNT);
            scripted.client.sleep(Duration.ofSeconds(10));
            MemoryBudget budget =
                    Collections.max(budgets, Comparator.comparingLong(SmallHeapFixture::getResidentBytes));
            assertThat(getResidentBytes(budget)).isGreaterThan(8 * HEAP_BYTES / 6);
            Runnable endDelay =
                    scripted.cluster.getNetwork().delayCalls(_ -> true, "build.shard", Duration.ofSeconds(20));

            long buildId = submitBuild(scripted, 2);
            scripted.client.sleep(Duration.ofSeconds(3));

            assertThat(getResidentBytes(budget)).isLessThan(8 * HEAP_BYTES / 6);
            endDelay.run();
            awaitCommit(scripted, buildId);
            scripted.client.sleep(Duration.ofSeconds(10));
            assertThat(getResidentBytes(budget)).isGreaterThan(8 * HEAP_BYTES / 6);
        });
    }

    /** A worker with 10M rows per 4 GiB needs half of its heap once it also answers for a dead one. */
    @Test
    void servingIndexesCanTakeHalfOfTheHeapWithoutABuild() {
        ScriptedCluster scripted = createCluster(1, 8 * HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 39 * TENTH_HEAP_ROW_COUNT);
            requireSmallAnswers(scripted, 1);
            scripted.client.sleep(Duration.ofSeconds(10));
            openedNames.clear();

            requireSmallAnswers(scripted, 1);

            assertThat(budgets).anyMatch(budget -> getResidentBytes(budget) > 8 * HEAP_BYTES * 45 / 100);
            assertThat(openedNames).noneMatch(BlobKind.INDEX::matchesName);
        });
    }

    /** The indexes of an older version have the priority of a requested standby index. */
    @Test
    void requestedIndexesDoNotDisplaceIdleServingOnes() {
        ScriptedCluster scripted = createCluster(1, 8 * HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 28 * TENTH_HEAP_ROW_COUNT);
            long buildId = submitBuild(scripted, 2);
            awaitCommit(scripted, buildId);
            requireSmallAnswers(scripted, 2);
            scripted.client.sleep(Duration.ofMinutes(2));
            openedNames.clear();

            requireSmallAnswers(scripted, 1);
            requireSmallAnswers(scripted, 2);

            assertThat(openedNames)
                    .filteredOn(BlobKind.INDEX::matchesName)
                    .isNotEmpty()
                    .noneMatch(name -> BlobNames.getOwnerId(name) == buildId);
        });
    }
}

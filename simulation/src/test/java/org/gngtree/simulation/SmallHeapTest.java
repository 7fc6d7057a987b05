package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.build.workspace.BuildSizing;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.core.gng.TrainingVariant;
import org.gngtree.core.shuffle.NodeStatistics;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Workers whose indexes or training samples exceed their caches. Every answer is compared with a scan, and every tree with a local build. */
class SmallHeapTest extends SmallHeapFixture {
    @Test
    void answersQueriesThatNeedMoreIndexesThanFit() {
        ScriptedCluster scripted = createCluster(1, HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 7 * TENTH_HEAP_ROW_COUNT);
            requireAnswers(scripted, 1);
            openedNames.clear();
            requireAnswers(scripted, 1);
            assertThat(openedNames).anyMatch(BlobKind.INDEX::matchesName);
        });
    }

    @Test
    void survivorOfThreeWorkersAnswersForAll() {
        ScriptedCluster scripted = createCluster(3, HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 7 * TENTH_HEAP_ROW_COUNT);
            scripted.cluster.getNode("worker-1").getMachine().killProcess();
            scripted.cluster.getNode("worker-2").getMachine().killProcess();
            requireAnswers(scripted, 1);
            openedNames.clear();
            requireAnswers(scripted, 1);
            assertThat(openedNames).anyMatch(BlobKind.INDEX::matchesName);
        });
    }

    @Test
    void answersForTwoVersionsOfWhichOneFits() {
        ScriptedCluster scripted = createCluster(1, HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 4 * TENTH_HEAP_ROW_COUNT);
            awaitCommit(scripted, submitBuild(scripted, 2));
            openedNames.clear();
            LongStream.of(1, 2, 1, 2).forEach(version -> requireAnswers(scripted, version));
            assertThat(openedNames).anyMatch(BlobKind.INDEX::matchesName);
        });
    }

    @Test
    void fullShardCacheLeavesMemoryToTheBuildCache() {
        ScriptedCluster scripted = createCluster(1, HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 5 * TENTH_HEAP_ROW_COUNT);
            assertThat(peakBytesByPool.get("shard_cache")).isGreaterThan(HEAP_BYTES / 3);
            scripted.client.sleep(Duration.ofSeconds(10));
            peakBytesByPool.clear();
            awaitCommit(scripted, submitBuild(scripted, 2));
            assertThat(peakBytesByPool.get("build_cache")).isGreaterThan(HEAP_BYTES / 8);
        });
    }

    @Test
    void otherReplicasAnswerForDamagedCodesThatArePagedOut() {
        ScriptedCluster scripted = createCluster(3, HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 15 * TENTH_HEAP_ROW_COUNT);
            requireAnswers(scripted, 1);
            SimulatedDisk disk =
                    scripted.cluster.getNode("worker-0").getMachine().getDisk();
            SortedMap<String, SimulatedFile> files = new TreeMap<>(disk.getFiles());
            files.keySet().removeIf(name -> !BlobKind.INDEX.matchesName(name));
            files.values().forEach(file -> IntStream.range(0, file.getSize()).forEach(file::invertByte));
            requireAnswers(scripted, 1);
        });
    }

    @Test
    void codesArePagedOutForAnotherPoolAndLoadedAgainAfterwards() {
        ScriptedCluster scripted = createCluster(1, HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 5 * TENTH_HEAP_ROW_COUNT / 2);
            scripted.client.sleep(Duration.ofSeconds(10));
            MemoryBudget budget =
                    Collections.max(budgets, Comparator.comparingLong(SmallHeapFixture::getResidentBytes));
            long residentBytes = getResidentBytes(budget);
            try (var _ = budget.reserveBytes(MemoryPool.IMPORTS, HEAP_BYTES * 5 / 8 - residentBytes * 97 / 100)) {
                assertThat(getResidentBytes(budget)).isBetween(residentBytes * 94 / 100, residentBytes * 97 / 100);
                requireAnswers(scripted, 1);
            }
            scripted.client.sleep(Duration.ofSeconds(10));
            assertThat(getResidentBytes(budget)).isEqualTo(residentBytes);
        });
    }

    /** The serving version takes 3/10 of the heap, as with 10M rows of 64 dimensions per worker and 4 GiB. */
    @Test
    void servingCodesOutlastTheNextVersionAndTheMemoryOfItsBuild() {
        ScriptedCluster scripted = createCluster(1, 8 * HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 24 * TENTH_HEAP_ROW_COUNT);
            scripted.client.sleep(Duration.ofSeconds(10));
            MemoryBudget budget =
                    Collections.max(budgets, Comparator.comparingLong(SmallHeapFixture::getResidentBytes));
            long servingBytes = getResidentBytes(budget);

            // A submission that is retried can return after the commit.
            CompletableFuture<Void> rebuild =
                    scripted.client.startTask(() -> awaitCommit(scripted, submitBuild(scripted, 2)));
            while (getResidentBytes(budget) < servingBytes * 12 / 10) {
                scripted.client.sleep(Duration.ofMillis(1));
            }
            long otherBytes = budget.listUsage().stream()
                            .mapToLong(MemoryBudget.Usage::reservedBytes)
                            .sum()
                    - getResidentBytes(budget);
            // Without the next version, all pools then hold 3/4 of the heap.
            budget.reserveBytes(MemoryPool.SMALL_SEARCHES, 6 * HEAP_BYTES - servingBytes - otherBytes)
                    .close();

            assertThat(getResidentBytes(budget)).isGreaterThanOrEqualTo(servingBytes);
            rebuild.join();
            requireAnswers(scripted, 2);
        });
    }

    /** A worker that misses the leader's deadline is dropped from the replicas, although only it has the row files. */
    @Test
    void saturatedWorkerConfirmsItsFilesAlthoughItStillLoadsThem() {
        ScriptedCluster scripted = createCluster(1, 8 * HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 12 * TENTH_HEAP_ROW_COUNT);
            // This keeps the next version out of the cache until the commit.
            MemoryBudget.Reservation reservation = Collections.max(
                            budgets, Comparator.comparingLong(SmallHeapFixture::getResidentBytes))
                    .reserveBytes(MemoryPool.LARGE_REQUESTS, 3 * HEAP_BYTES);
            Machine worker = scripted.cluster.getNode("worker-0").getMachine();
            scripted.cluster.addListener(new ClusterListener() {
                @Override
                public void observeMessage(
                        SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                    if (method.equals("version.load") && (reply ? source : target).isWorker()) {
                        reservation.close();
                        worker.setBackgroundSlowdown(reply ? 1 : 100_000);
                    }
                }
            });

            BuildStatus build = scripted.builds.awaitBuild(submitBuild(scripted, 2));

            assertThat(build.phaseSeconds().get("commit")).isBetween(5.0, 15.0);
            requireAnswers(scripted, 2);
        });
    }

    /** Two versions take a third of the heap, as they do with 5M rows of 64 dimensions per worker and 4 GiB. */
    @Test
    void bothVersionsStayResidentDuringARebuild() {
        ScriptedCluster scripted = createCluster(1, 8 * HEAP_BYTES);
        scripted.runScenario(() -> {
            importAndBuild(scripted, 14 * TENTH_HEAP_ROW_COUNT);
            long buildId = submitBuild(scripted, 2);
            while (!scripted.builds.getStatus(buildId).state().isFinal()) {
                requireAnswer(scripted, QueryRequest.createKnn(new float[2], 10));
            }
            requireAnswers(scripted, 2);
            assertThat(peakBytesByPool.get("shard_cache")).isGreaterThan(8 * HEAP_BYTES * 32 / 100);
            // A file is opened once to load it, and once to verify it.
            assertThat(openedNames)
                    .filteredOn(BlobKind.INDEX::matchesName)
                    .isNotEmpty()
                    .allMatch(name -> Collections.frequency(openedNames, name) <= 2);
        });
    }

    @ParameterizedTest
    @EnumSource
    void sampleThatExceedsTheBuildCacheGivesTheSameTree(TrainingVariant variant) {
        ScriptedCluster scripted = createCluster(createSettings(1, HEAP_BYTES).withTrainingVariant(variant));
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(40_000);
            awaitCommit(scripted, submitBuild(scripted, 1));
            long limitBytes = budgets.getFirst().getLimitBytes(MemoryPool.BUILD_CACHE);
            assertThat(peakBytesByPool.get("build_cache")).isBetween(limitBytes * 9 / 10, limitBytes);
        });
    }

    @Test
    void shardsAreSizedForTheWorkerAndNotForALargerLeader() {
        coordinatorHeapBytes = 8 * HEAP_BYTES;
        ScriptedCluster scripted = createCluster(1, HEAP_BYTES);
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(4 * TENTH_HEAP_ROW_COUNT);
            long buildId = submitBuild(scripted, 1);
            awaitCommit(scripted, buildId);

            long rowLimit =
                    scripted.cluster.getCommittedCatalog().builds().get(buildId).subtreeRowLimit();
            assertThat(BuildSizing.estimateRowBytes(rowLimit, 2)).isLessThanOrEqualTo(HEAP_BYTES / 32);
        });
    }

    @Test
    void verificationOfAShardThatWasSizedForALargerHeapReservesItsSize() {
        ScriptedCluster scripted = createCluster(1, 8 * HEAP_BYTES);
        SimulatedNode worker = scripted.cluster.getNode("worker-0");
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(5 * TENTH_HEAP_ROW_COUNT);
            long buildId = submitBuild(scripted, 1);
            awaitCommit(scripted, buildId);
            worker.getMachine().killProcess();
            budgets.clear();
            workerHeapBytes = HEAP_BYTES / 2;
            scripted.cluster.startNode(worker);
            AtomicLong peakBytes = new AtomicLong();
            openedFileListener =
                    () -> peakBytes.accumulateAndGet(getReservedBytes(budgets.getFirst(), "build_tasks"), Math::max);

            assertThat(scripted.client
                            .callWithRetries("verify", api -> api.verifyVersion(scripted.dataset.getName(), null))
                            .valid())
                    .isTrue();

            assertThat(peakBytes.get()).isGreaterThan(2 * budgets.getFirst().getLimitBytes(MemoryPool.BUILD_TASKS));
        });
    }

    /** The worker restarts with a smaller heap between the choice of the shard size and its first shard. */
    @Test
    void shardThatWasSizedForALargerHeapReservesItsSize() {
        ScriptedCluster scripted = createCluster(1, 8 * HEAP_BYTES);
        SimulatedNode worker = scripted.cluster.getNode("worker-0");
        scripted.cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (committed && command instanceof BuildCommands.StartBuild) {
                    worker.getMachine().killProcess();
                }
            }
        });
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(5 * TENTH_HEAP_ROW_COUNT);
            long buildId = submitBuild(scripted, 1);
            while (worker.getMachine().getProcess().isAlive()) {
                scripted.client.sleep(Duration.ofMillis(10));
            }
            budgets.clear();
            peakBytesByPool.clear();
            workerHeapBytes = HEAP_BYTES / 2;

            scripted.cluster.startNode(worker);
            awaitCommit(scripted, buildId);

            assertThat(peakBytesByPool.get("build_tasks"))
                    .isGreaterThan(budgets.getFirst().getLimitBytes(MemoryPool.BUILD_TASKS));
        });
    }

    /** Each chunk is one partition, whose sort needs more than one of the two slots of 512 KiB. */
    @Test
    void partitionThatExceedsASlotReservesItsSize() {
        int dimension = 256;
        int chunkRowCount = 600;
        ClusterSettings settings = createSettings(
                1, 8 * HEAP_BYTES, chunkRowCount * (dimension * Float.BYTES + Long.BYTES + Integer.BYTES));
        ScriptedCluster scripted = new ScriptedCluster(this::startNode, createShape(settings), dimension);
        Set<Long> observedBytes = new TreeSet<>();
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(8 * chunkRowCount);
            long buildId = scripted.builds.submitBuild(scripted.dataset, new BuildRequest(1L, 1, LEAF_SIZE));
            while (scripted.cluster.getCommittedCatalog().isOwnerActive(buildId)) {
                scripted.client.sleep(Duration.ofNanos(100_000));
                budgets.forEach(budget -> observedBytes.add(getReservedBytes(budget, "sorts")));
            }
            awaitCommit(scripted, buildId);
        });

        assertThat(observedBytes).contains(BuildSizing.estimateEncodedBytes(chunkRowCount, dimension));
    }

    /**
     * A row of two values takes three times their size in a sort. The bytes per row of a scratch file depend on the tree, so the test derives the rows
     * per run from the number of files in the last pass.
     */
    @Test
    void sortRunsAreSizedWithTheIdsOfTheirRows() {
        int rowCount = 5 * TENTH_HEAP_ROW_COUNT;
        int partitionCount = 100;
        List<byte[]> scratchFiles = new ArrayList<>();
        List<Integer> lastPassFileSizes = new ArrayList<>();
        AtomicBoolean hasStartedShards = new AtomicBoolean();
        // A subtree has up to 2,048 rows of 28 bytes.
        long slotBytes = 2048 * 28;
        ScriptedCluster scripted = createCluster(createSettings(1, HEAP_BYTES, 64 << 10, slotBytes));
        scripted.cluster.addListener(new ClusterListener() {
            @Override
            public void observeDiskOperation(
                    SimulatedNode node,
                    SimulatedDisk.Operation operation,
                    String fileName,
                    @Nullable SimulatedFile file) {
                // Other temporary files are renamed, except the single byte of a write test.
                if (operation == SimulatedDisk.Operation.DELETE && fileName.startsWith("tmp-") && file.getSize() > 1) {
                    scratchFiles.add(file.getContents());
                    if (hasStartedShards.get()) {
                        lastPassFileSizes.add(file.getSize());
                    }
                }
            }

            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                hasStartedShards.compareAndSet(false, method.equals("build.shard"));
            }
        });
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(rowCount);
            awaitCommit(
                    scripted,
                    scripted.builds.submitBuild(scripted.dataset, new BuildRequest(1L, partitionCount, LEAF_SIZE)));
            scripted.convergence.awaitStorage();
        });

        long maxRunRowCount = slotBytes / (3 * 2 * Float.BYTES);
        IntSummaryStatistics sizes =
                lastPassFileSizes.stream().mapToInt(Integer::intValue).summaryStatistics();
        assertThat(rowCount / sizes.getCount()).isBetween(maxRunRowCount / 2, maxRunRowCount);
        assertThat((double) sizes.getMax()).as("bytes of the largest run").isLessThan(1.2 * sizes.getAverage());
        // A file of any pass holds the statistics of its partitions, and then the values and packed ids of its run.
        ByteBuffer largest =
                ByteBuffer.wrap(Collections.max(scratchFiles, Comparator.comparingInt(file -> file.length)));
        assertThat((long) largest.remaining()).isLessThanOrEqualTo(maxRunRowCount * (2 * Float.BYTES + 5));
        LongStream.range(0, maxRunRowCount * partitionCount / rowCount).forEach(_ -> NodeStatistics.readFrom(largest));
        assertThat((long) largest.remaining()).isBetween(slotBytes / 4, slotBytes / 2);
    }

    /** No sort runs once the shards are pulled, so only an index writer can wait for the pool. */
    @Test
    void indexWriterReservesItsBuffers() {
        ScriptedCluster scripted = createCluster(1, HEAP_BYTES);
        List<MemoryBudget.Reservation> reservations = new ArrayList<>();
        scripted.cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                if (method.equals("build.shard") && reservations.isEmpty()) {
                    budgets.forEach(budget -> reservations.add(budget.openReservation(MemoryPool.SORTS)));
                    reservations.forEach(reservation -> reservation.forceResize(HEAP_BYTES));
                }
            }
        });
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(TENTH_HEAP_ROW_COUNT);
            long buildId = submitBuild(scripted, 1);
            while (reservations.isEmpty()) {
                scripted.client.sleep(Duration.ofMillis(10));
            }
            scripted.client.sleep(Duration.ofSeconds(10));
            assertThat(scripted.builds.getStatus(buildId).state()).isNotEqualTo(BuildState.COMMITTED);

            reservations.forEach(MemoryBudget.Reservation::close);

            awaitCommit(scripted, buildId);
        });
    }

    @Test
    void manifestsOfManyVersionsAreCountedAndEvicted() {
        int versionCount = 8;
        ScriptedCluster scripted = createCluster(1, HEAP_BYTES);
        scripted.runUnchecked(() -> {
            buildVersions(scripted, versionCount);
            for (long version = 1; version <= versionCount; version++) {
                requireAnswer(scripted, scripted.queries.createFullQuery().withVersion(version));
            }

            long fileBytes = scripted.cluster.getCommittedCatalog().blobs().values().stream()
                    .filter(blob -> BlobKind.MANIFEST.matchesName(blob.name()))
                    .mapToLong(Blob::size)
                    .sum();
            assertThat(4 * fileBytes).isGreaterThan(HEAP_BYTES / 16);
            assertThat(peakBytesByPool.get("manifest_cache")).isBetween(HEAP_BYTES / 32, HEAP_BYTES / 16);
        });
    }

    @Test
    void smallQueryLoadsItsManifestWhileBatchesFillTheirPool() {
        int versionCount = 8;
        ScriptedCluster scripted = createCluster(1, HEAP_BYTES);
        scripted.runUnchecked(() -> {
            buildVersions(scripted, versionCount);
            budgets.forEach(budget -> budget.openReservation(MemoryPool.BATCH_REQUESTS)
                    .forceResize(budget.getLimitBytes(MemoryPool.BATCH_REQUESTS)));

            for (long version = 1; version <= versionCount; version++) {
                requireAnswer(scripted, QueryRequest.createKnn(new float[2], 1).withVersion(version));
            }

            assertThat(peakBytesByPool.get("manifest_loads")).isPositive();
            assertThat(budgets).allMatch(budget -> getReservedBytes(budget, "manifest_loads") == 0);
        });
    }

    private static void buildVersions(ScriptedCluster scripted, int versionCount) {
        scripted.importer.uploadDistinctRows(TENTH_HEAP_ROW_COUNT);
        scripted.client.callWithRetries(
                "set the retention", api -> api.setRetention(scripted.dataset.getName(), versionCount, "retention"));
        for (int seed = 1; seed <= versionCount; seed++) {
            awaitCommit(scripted, submitBuild(scripted, seed));
        }
    }
}

package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.fault.Faults;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nightly builds read the row files of the previous version. The scenario compares each digest with a single-process build's. */
class RowSourcesTest {
    private static final int ROW_COUNT = RowFileScenario.ROW_COUNT;
    private static final int NEW_ROW_COUNT = 15;

    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;
    private final SimulatedCluster cluster = scripted.cluster;

    static Stream<Arguments> listFaults() {
        return Stream.of(Fault.values())
                .flatMap(fault -> Stream.of(Moment.values()).map(moment -> Arguments.of(fault, moment)));
    }

    @Test
    void nightsReadOnlyTheNewRowsFromChunks() {
        runChecks(() -> {
            assertThat(scripted.builds
                            .getStatus(scenario.getVersion().buildId())
                            .rowFileRowCount())
                    .isZero();
            for (int night = 0; night < 3; night++) {
                BuildStatus status = runNight();
                assertThat(status.rowFileRowCount()).isEqualTo(ROW_COUNT + night * NEW_ROW_COUNT);
                assertThat(status.movedRowCount()).isBetween((long) NEW_ROW_COUNT, status.rowCount());
            }
            assertThat(runBuild().movedRowCount()).isLessThan(ROW_COUNT / 4);
        });
    }

    @ParameterizedTest
    @MethodSource("listFaults")
    void faultOfOneHolderLeavesTheRowFilesOfTheOthersInUse(Fault fault, Moment moment) {
        runChecks(() -> {
            scripted.importer.uploadDistinctRows(NEW_ROW_COUNT);
            Blob index = scenario.getIndexBlob(0);
            long shardRowCount = scenario.readShardIds(0).length;
            String otherName = getRowsName(scenario.getIndexBlob(1));
            byte[] otherContents = scenario.listRowFiles().get(otherName).getContents();
            AtomicBoolean hasHappened = runAt(moment, () -> injectFault(fault, index, otherContents));

            BuildStatus status = runBuild();

            assertThat(hasHappened).isTrue();
            assertThat(status.rowFileRowCount()).isBetween(ROW_COUNT / 2L, (long) ROW_COUNT);
            if (fault.destroysRows && moment != Moment.AFTER_PASS) {
                assertThat(status.rowFileRowCount()).isLessThanOrEqualTo(ROW_COUNT - shardRowCount);
            }
            assertThat(status.elapsedSeconds())
                    .as("simulated seconds, which exceed the limit only if a timeout of minutes was needed")
                    .isLessThan(20);
            scenario.requireAnswer(cluster.getNode("coordinator-0"), scripted.queries.createFullRadiusQuery());
        });
    }

    @ParameterizedTest
    @EnumSource
    void lostZoneIsReplacedInFewGenerations(Moment moment) {
        runChecks(() -> {
            List<Integer> generations = new ArrayList<>();
            observeCommits(BuildSources.ReplaceRowFiles.class::isInstance, () -> generations.add(findGeneration()));
            runAt(
                    moment,
                    () -> new Faults(cluster)
                            .listZone(cluster.getNode("worker-0")).stream()
                                    .filter(SimulatedNode::isWorker)
                                    .forEach(worker -> worker.getMachine().killProcess()));

            assertThat(runBuild().rowFileRowCount())
                    .isBetween(ROW_COUNT / 2L, ROW_COUNT - (moment == Moment.AFTER_PASS ? 0L : 1L));
            assertThat(generations).allMatch(generation -> generation <= 2);
        });
    }

    /** The root's training is a single task, so no sibling shows that it is late. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void slowDiskOfAnyWorkerCostsUnderTenSecondsMoreThanItsLoss(int workerIndex) {
        runChecks(() -> {
            Machine machine = cluster.getNode("worker-" + workerIndex).getMachine();
            runAt(Moment.BEFORE_CHOICE, () -> machine.setDiskSlowdown(2000));
            double slowSeconds = runBuild().elapsedSeconds();
            machine.killProcess();
            scripted.client.sleep(Duration.ofSeconds(10));

            assertThat(slowSeconds).isLessThan(runBuild().elapsedSeconds() + 10);
        });
    }

    @Test
    void newLeaderContinuesWithTheRecordedReplacements() {
        runChecks(() -> {
            Blob index = scenario.getIndexBlob(0);
            long shardRowCount = scenario.readShardIds(0).length;
            runAt(Moment.AFTER_CHOICE, () -> scenario.destroyFile(getRowsName(index)));
            AtomicBoolean isDeposed =
                    runOnce(BuildSources.ReplaceRowFiles.class::isInstance, cluster.getLogGroup()::deposeLeader);

            assertThat(runBuild().rowFileRowCount()).isEqualTo(ROW_COUNT - shardRowCount);
            assertThat(isDeposed).isTrue();
        });
    }

    /** The pass of the earlier term is still waiting for the holder, and can no longer commit a replacement. */
    @Test
    void leaderThatIsElectedAgainDuringThePassReplacesRowFiles() {
        runChecks(() -> {
            cluster.getNetwork().delayCalls(_ -> true, "build.sort-row-files", Duration.ofSeconds(30));
            long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER);
            scripted.convergence.waitUntilResolved(
                    "the pass",
                    () -> scripted.builds.getStatus(buildId).phase().equals("partition") ? null : "it has not begun");
            Machine leader = cluster.getLogGroup().findLeader();
            do {
                cluster.getLogGroup().deposeLeader();
                while (cluster.getLogGroup().findLeader() == null) {
                    scripted.client.sleep(Duration.ofMillis(1));
                }
            } while (!Objects.equals(cluster.getLogGroup().findLeader(), leader));
            cluster.getNode(scenario.getIndexBlob(0).replicas().getFirst())
                    .getMachine()
                    .killProcess();

            scripted.convergence.runWithDeadline("build-commits", () -> scripted.builds.awaitBuild(buildId));

            assertThat(scripted.builds.getStatus(buildId).rowFileRowCount()).isBetween(ROW_COUNT / 2L, ROW_COUNT - 1L);
        });
    }

    @Test
    void lossOfMostRowFilesMakesTheBuildReadTheChunks() {
        runChecks(() -> {
            runAt(Moment.AFTER_CHOICE, () -> scenario.listRowFiles().keySet().forEach(scenario::destroyFile));

            assertThat(runBuild().rowFileRowCount()).isZero();
            assertThat(runNight().rowFileRowCount()).isEqualTo(ROW_COUNT);
        });
    }

    /** Adding the polynomial of CRC32C to a block preserves its checksum, so only the import's checksum reveals the change. */
    @Test
    void wrongRowWithAValidBlockChecksumMakesTheBuildReadTheChunks() {
        runChecks(() -> {
            SimulatedFile file = scenario.listRowFiles().get(getRowsName(scenario.getIndexBlob(0)));
            byte[] contents = file.getContents();
            for (int index = 0; index < 5; index++) {
                contents[contents.length / 2 + index] ^= (byte) (0x105EC76F1L >>> (index * Byte.SIZE));
            }
            file.replaceContents(contents);

            assertThat(runNight().rowFileRowCount()).isZero();
        });
    }

    /** A root within the subtree limit needs no sample, so the build reads no chunk. The first scrub starts after ten minutes. */
    @Test
    void buildRevealsDeletedChunksThatItDoesNotRead() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(20);
            runBuild();
            Blob chunk = scripted.findFirstChunk();
            scenario.destroyFile(chunk.name());

            assertThat(runBuild().rowFileRowCount()).isEqualTo(20);

            scripted.client.sleep(Duration.ofMinutes(2));
            assertThat(scripted.findFirstChunk().replicas())
                    .hasSize(3)
                    .allMatch(worker -> cluster.hasIntactFile(worker, chunk.name()));
        });
    }

    @Test
    void addedWorkerReceivesRows() {
        runChecks(() -> {
            cluster.addWorker("zone-0");
            scripted.convergence.awaitNodes();

            assertThat(runNight().rowFileRowCount()).isEqualTo(ROW_COUNT);
            assertThat(cluster.getNodes()
                            .getLast()
                            .getMachine()
                            .getDisk()
                            .getFiles()
                            .keySet())
                    .anyMatch(BlobKind.ROWS::matchesName);
        });
    }

    @Test
    void rowFilesWithoutIdsTakeThemFromTheIndex() {
        scripted.runScenario(() -> {
            scripted.importer.uploadDistinctRows(ROW_COUNT);
            scenario.buildVersionWithoutRowFileIds();

            assertThat(runNight().rowFileRowCount()).isEqualTo(ROW_COUNT);
        });
    }

    @Test
    void labelsComeFromTheChunksIfTheIndexHasNone() {
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(ROW_COUNT, /* labelled= */ true);
            scenario.buildVersionWithoutRowFileIds();

            assertThat(runNight().rowFileRowCount()).isZero();
            assertThat(runNight().rowFileRowCount()).isEqualTo(ROW_COUNT + NEW_ROW_COUNT);
            scenario.requireAnswers();
        });
    }

    @Test
    void versionWithoutRowFilesIsSkippedForAnEarlierOne() {
        runChecks(() -> {
            scripted.importer.uploadDistinctRows(NEW_ROW_COUNT);
            scenario.buildVersion(ExecutionPlan.RowFiles.NONE);

            assertThat(runNight().rowFileRowCount()).isEqualTo(ROW_COUNT);
        });
    }

    @Test
    void rowFilesOutliveTheirVersionUntilTheBuildEnds() {
        scripted.runUnchecked(() -> {
            scripted.importer.uploadDistinctRows(ROW_COUNT);
            scenario.buildVersion(ExecutionPlan.RowFiles.ON_BUILDER);
            BuildStatus source = runNight();
            String rowsName = getRowsName(scenario.getIndexBlob(0));
            cluster.getNetwork().delayCalls(_ -> true, "build.reduce.SortBySubtree", Duration.ofSeconds(100));
            long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER);
            scripted.convergence.waitUntilResolved(
                    "the choice", () -> findGeneration() == 0 ? null : "no sources are chosen");
            String name = scripted.dataset.getName();
            scripted.client.runWithRetries("rollback", api -> api.rollBackDataset(name, 1, true, "rollback"));
            scripted.client.runWithRetries("retain", api -> api.setRetention(name, 1, null));

            BuildStatus status = scripted.builds.awaitBuild(buildId);

            assertThat(status.elapsedSeconds()).isGreaterThan(90);
            assertThat(status.rowFileRowCount()).isEqualTo(source.rowCount());
            assertThat(status.treeDigest()).isEqualTo(source.treeDigest());
            scripted.convergence.awaitStorage();
            assertThat(scenario.listRowFiles()).doesNotContainKey(rowsName);
        });
    }

    private void runChecks(Runnable checks) {
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, checks);
    }

    private BuildStatus runNight() {
        scripted.importer.uploadDistinctRows(NEW_ROW_COUNT);
        return runBuild();
    }

    private BuildStatus runBuild() {
        long buildId = scenario.submitBuild(ExecutionPlan.RowFiles.ON_BUILDER);
        scripted.convergence.runWithDeadline("build-commits", () -> scripted.builds.awaitBuild(buildId));
        BuildStatus status = scripted.builds.getStatus(buildId);
        assertThat(status.state()).isEqualTo(BuildState.COMMITTED);
        return status;
    }

    private int findGeneration() {
        return cluster.getCommittedCatalog()
                .findActiveBuild()
                .map(build -> build.sources())
                .map(BuildSources::findGeneration)
                .orElse(BuildSources.NO_GENERATION);
    }

    private static String getRowsName(Blob index) {
        return BlobNames.getSiblingName(index.name(), BlobKind.ROWS);
    }

    private void injectFault(Fault fault, Blob index, byte[] otherContents) {
        SimulatedNode holder = cluster.getNode(index.replicas().getFirst());
        String name = getRowsName(index);
        SimulatedFile file =
                Objects.requireNonNull(holder.getMachine().getDisk().getFiles().get(name));
        switch (fault) {
            case MISSING_FILE -> scenario.destroyFile(name);
            case TRUNCATED_FILE -> file.truncateContents(file.getSize() - 1);
            case DAMAGED_ROW -> file.invertByte(file.getSize() / 2);
            case DAMAGED_ID -> file.invertByte(file.getSize() - 20);
            case OTHER_FILE -> file.replaceContents(otherContents);
            case KILL -> holder.getMachine().killProcess();
            case PAUSE -> holder.getMachine().getProcess().pauseProcess();
            case RESTART -> {
                holder.getMachine().killProcess();
                cluster.startNode(holder);
            }
            case CUT_OFF_FROM_WORKERS ->
                cluster.getNetwork()
                        .addPartition((source, target) -> source.startsWith("worker")
                                && target.startsWith("worker")
                                && source.equals(holder.getName()) != target.equals(holder.getName()));
            case SLOW_DISK -> holder.getMachine().setDiskSlowdown(2000);
            case DRAIN ->
                scripted.client.startTask(() ->
                        scripted.client.runWithRetries("drain", api -> api.setDraining(holder.getName(), true, null)));
        }
    }

    /** Returns whether {@code action} has run. */
    private AtomicBoolean runAt(Moment moment, Runnable action) {
        Class<? extends Command> trigger = switch (moment) {
            case BEFORE_CHOICE -> BuildCommands.StartBuild.class;
            case AFTER_CHOICE -> BuildSources.ChooseSources.class;
            case AFTER_PASS -> ShardLayout.SaveShardLayout.class;
        };
        return runOnce(trigger::isInstance, action);
    }

    private AtomicBoolean runOnce(Predicate<Command> isTrigger, Runnable action) {
        AtomicBoolean hasRun = new AtomicBoolean();
        observeCommits(command -> isTrigger.test(command) && !hasRun.getAndSet(true), action);
        return hasRun;
    }

    private void observeCommits(Predicate<Command> isTrigger, Runnable action) {
        cluster.addListener(new ClusterListener() {
            @Override
            public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                if (committed && isTrigger.test(command)) {
                    action.run();
                }
            }
        });
    }

    enum Moment {
        BEFORE_CHOICE,
        AFTER_CHOICE,
        AFTER_PASS
    }

    enum Fault {
        MISSING_FILE(true),
        TRUNCATED_FILE(true),
        DAMAGED_ROW(true),
        DAMAGED_ID(true),
        OTHER_FILE(true),
        KILL(true),
        PAUSE(true),
        RESTART(false),
        CUT_OFF_FROM_WORKERS(false),
        SLOW_DISK(false),
        DRAIN(false);

        private final boolean destroysRows;

        Fault(boolean destroysRows) {
            this.destroysRows = destroysRows;
        }
    }
}

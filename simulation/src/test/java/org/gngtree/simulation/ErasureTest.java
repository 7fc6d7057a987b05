package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.DeletionRequest;
import org.gngtree.api.ErasureStatus;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Follows deleted rows until no disk has them, and checks that the remaining rows keep their ids, answers and digests. */
class ErasureTest {
    private static final Duration COLLECTION_TIME = Duration.ofMinutes(3);

    private FeatureLevels installedLevels = FeatureLevels.SUPPORTED;
    private final DeletionScenario scenario =
            new DeletionScenario(new ScriptedCluster(NodeFactory.createWithLevels(() -> installedLevels)));
    private final SimulatedCluster cluster = scenario.cluster;
    private final Client client = scenario.client;

    /** The build reads no old value, but the edit file cannot be rewritten while it runs. */
    @Test
    void statusNamesARunningBuildThatDelaysTheErasureOfACorrection() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 1, row -> "p" + row / 50);
            scenario.updatePerson("p1", "corrected", null);
            scenario.scripted.convergence.waitUntilResolved(
                    "compaction", () -> scenario.listChunks().stream().anyMatch(Chunk::hasEdits) ? "pending" : null);
            Runnable resumeBuild = cluster.getNetwork().delayCalls(_ -> true, "build.shard", Duration.ofMinutes(10));
            long buildId = scenario.submitBuild();
            client.sleep(COLLECTION_TIME);

            ErasureStatus status = scenario.getErasureStatus();
            assertThat(status.pendingRowCount()).isPositive();
            assertThat(status.blockingBuilds()).as(status.toString()).containsExactly(buildId);

            resumeBuild.run();
            client.callWithRetries("cancel", api -> api.cancelBuild(buildId));
            scenario.awaitErasure();
        });
    }

    @Test
    @ExpectedToFail(
            value = "K1115: the status names nothing while an erasure waits for a timer",
            withExceptions = AssertionError.class)
    void statusNamesAReasonWhileTheEditFileAwaitsItsRewrite() {
        List<ErasureStatus> statuses = new ArrayList<>();
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 1, row -> "p" + row / 50);
            scenario.updatePerson("p1", "corrected", null);
            scenario.scripted.convergence.waitUntilResolved(
                    "compaction", () -> scenario.listChunks().stream().anyMatch(Chunk::hasEdits) ? "pending" : null);
            do {
                statuses.add(scenario.getErasureStatus());
                client.sleep(Duration.ofSeconds(1));
            } while (statuses.getLast().pendingRowCount() > 0);
        });

        assertThat(statuses)
                .noneMatch(status -> status.pendingRowCount() > 0
                        && status.compactingRowCount() == 0
                        && status.blockingBuilds().isEmpty()
                        && status.blockingNodes().isEmpty());
    }

    /** The persons include the first and the last id, a whole chunk, and rows that are scattered over all chunks. */
    @Test
    void pinnedVersionAnswersWithoutTheRowsAndBlocksTheirErasure() {
        scenario.runWithVersion(() -> {
            client.callWithRetries("pin", api -> api.pinVersion(DATASET, 1, "pin"));
            scenario.setRetention(1);
            long rowCount = scenario.deletePersons("p0", "p4", "p5", "p6", "p7", "p39", "scattered")
                    .deletedRowCount();
            scenario.buildVersion();
            String digest = scenario.buildVersion().treeDigest();
            client.sleep(COLLECTION_TIME);

            assertThat(scenario.getStatus().versions())
                    .map(version -> version.version() + " " + version.pinned())
                    .containsExactly("1 true", "3 false");
            assertThat(scenario.getErasureStatus())
                    .isEqualTo(new ErasureStatus(
                            DATASET,
                            2,
                            rowCount,
                            List.of(1L),
                            List.of(),
                            0,
                            List.of(),
                            List.of(),
                            List.of(),
                            List.of(),
                            List.of(),
                            List.of()));
            assertThat(scenario.findDeletedRows())
                    .anyMatch(name -> name.contains("-labels-"))
                    .anyMatch(name -> name.contains("-rows-"));
            scenario.checkReads(client.drawNode());
            scenario.verifyVersions();

            client.callWithRetries("unpin", api -> api.unpinVersion(DATASET, 1, "unpin"));
            for (int second = 0; second < 20; second++) {
                scenario.checkReads(client.drawNode());
                client.sleep(Duration.ofSeconds(1));
            }
            assertThat(scenario.getErasureStatus().blockingNodes()).isNotEmpty();
            scenario.awaitErasure();

            assertThat(scenario.listChunks())
                    .hasSize(9)
                    .allMatch(chunk -> chunk.deletions().isEmpty());
            assertThat(scenario.getStatus().revision()).isEqualTo(2);
            scenario.checkShardRepair();
            assertThat(scenario.buildVersion().treeDigest()).isEqualTo(digest);
            assertThatThrownBy(() -> client.callWithRetries("pin", api -> api.pinVersion(DATASET, 1, "late")))
                    .hasMessageContaining("has no version 1");
        });
    }

    @Test
    void slowWorkerIsNotReportedAsUnreachable() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p0");
            SimulatedNode worker = cluster.getNode("worker-1");
            worker.getMachine().setDiskSlowdown(100_000);

            ErasureStatus status = scenario.getErasureStatus();

            assertThat(status.unreachableNodes()).isEmpty();
            assertThat(status.blockingNodes()).contains("worker-1");
        });
    }

    @Test
    void openImportBlocksTheErasureUntilItsChunksAreDeleted() {
        scenario.scripted.runUnchecked(() -> {
            scenario.addRows(1, row -> "p" + row / 50);
            long importId = scenario.uploadFile("interrupted.csv", 0, 1, null);
            scenario.sendFile("base.csv", 0, 1);
            long rowCount = scenario.deletePersons("p0").deletedRowCount();
            client.sleep(COLLECTION_TIME);

            assertThat(scenario.findDeletedRows()).isNotEmpty();
            assertThat(scenario.getErasureStatus().pendingRowCount()).isEqualTo(rowCount);
            assertThat(scenario.getErasureStatus().blockingImports()).containsExactly(importId);

            client.runWithRetries("abort", api -> api.abortImport(importId, "abort"));
            scenario.awaitErasure();
        });
    }

    @Test
    void catalogKeepsNoGuessableDigestOfAnErasedPerson() {
        scenario.scripted.runUnchecked(() -> {
            scenario.importFile("base.csv", 1, row -> "p" + row / 50);
            scenario.deletePersons("p1");
            scenario.awaitErasure();
            ClientRequest guess =
                    ClientRequest.create("guess", "delete-rows", DATASET, DeletionScenario.selectPersons("p1"));

            assertThat(cluster.getCommittedCatalog().idempotentResults().toString())
                    .doesNotContain(guess.parameterDigest());

            DeletionRequest request = new DeletionRequest(DeletionScenario.selectPersons("p0"), null);
            scenario.client.callWithRetries("delete", api -> api.submitDeletion(DATASET, request, "secret key"));
            assertThat(cluster.getCommittedCatalog().idempotentResults().toString())
                    .doesNotContain("secret key");
            assertThatThrownBy(() -> scenario.client.callWithRetries(
                            "delete",
                            api -> api.submitDeletion(
                                    DATASET,
                                    new DeletionRequest(DeletionScenario.selectPersons("p2"), null),
                                    "secret key")))
                    .hasMessageContaining("with other parameters");
            assertThat(cluster.getCommittedCatalog().idempotentResults().toString())
                    .doesNotContain("secret key");
        });
    }

    @Test
    @ExpectedToFail("K870: at feature level 1, the catalog keeps an unkeyed digest of the deletion's filter")
    void catalogKeepsNoGuessableDigestOfAnErasedPersonAtFeatureLevel1() {
        installedLevels = new FeatureLevels(1, 1);
        catalogKeepsNoGuessableDigestOfAnErasedPerson();
    }

    /** The compaction moves the chunk's first id, on which the checksum of the later deletion depends. */
    @Test
    void laterDeletionOfTheSameChunkSurvivesACompaction() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p0", "scattered");
            scenario.buildVersion();
            long laterCount = scenario.deletePersons("p1", "p3").deletedRowCount();
            scenario.buildVersion();
            scenario.scripted.convergence.waitUntilResolved(
                    "erasure", () -> scenario.getErasureStatus().pendingRowCount() == laterCount ? null : "pending");

            assertThat(scenario.getErasureStatus().blockingVersions()).containsExactly(2L);
            assertThat(scenario.listChunks().getFirst().firstId()).isEqualTo(50);
            scenario.checkShardRepair();
            scenario.buildVersion();
            scenario.awaitErasure();
        });
    }

    @Test
    void emptiedFileLosesItsNameAndStaysHeld() {
        scenario.runWithVersion(() -> {
            scenario.importFile("jane-doe.csv", 2, _ -> "jane");
            scenario.deletePersons("jane");
            scenario.awaitErasure();

            assertThat(cluster.getCommittedCatalog().toString())
                    .contains("base.csv")
                    .doesNotContain("jane");
            assertThat(scenario.sendFile("copy.csv", 2000, 2).rowCount()).isEqualTo(2000);
            assertThatThrownBy(() -> scenario.sendFile("jane-doe.csv", 2000, 1)).hasMessageContaining("same path");
            scenario.importFile("other.csv", 1, _ -> "other");
            scenario.buildVersion();
        });
    }

    @Test
    void deletionOfAllRowsLeavesADatasetThatAcceptsImports() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons(
                    Stream.concat(IntStream.range(0, 40).mapToObj(index -> "p" + index), Stream.of("scattered"))
                            .toArray(String[]::new));
            scenario.setRetention(1);
            scenario.checkReads(client.drawNode());
            scenario.buildVersion();
            scenario.awaitErasure();

            scenario.importFile("next.csv", 1, _ -> "next");
            scenario.buildVersion();
            scenario.checkReads(client.drawNode());
        });
    }

    @Test
    void downWorkerBlocksTheErasureUntilItHasDeletedItsFiles() {
        scenario.runWithVersion(() -> {
            scenario.setRetention(1);
            scenario.deletePersons("scattered");
            SimulatedNode worker = cluster.getNode("worker-0");
            worker.getMachine().cutPower();
            scenario.buildVersion();
            client.sleep(COLLECTION_TIME);

            assertThat(scenario.getErasureStatus().pendingRowCount()).isPositive();
            assertThat(scenario.getErasureStatus().unreachableNodes()).containsExactly("worker-0");
            cluster.startNode(worker);
            scenario.awaitErasure();
        });
    }

    /** The row files of the retired version still have the erased rows, which must not fill the gaps. */
    @Test
    void lostSuccessorIsRestoredWithItsGaps() {
        scenario.runWithVersion(() -> {
            scenario.setRetention(1);
            scenario.deletePersons("p1", "scattered");
            scenario.buildVersion();
            scenario.scripted.convergence.waitUntilResolved(
                    "compaction", () -> scenario.listChunks().getFirst().hasGaps() ? null : "pending");
            Chunk successor = scenario.listChunks().getFirst();
            scenario.destroyFile(successor.blobName());
            client.callWithRetries("verify", api -> api.verifyVersion(DATASET, null));

            scenario.awaitErasure();
            scenario.scripted.convergence.awaitStorage();
            assertThat(scenario.listChunks().getFirst()).isEqualTo(successor);
            scenario.verifyVersions();
        });
    }

    /** No row file has the deleted rows, so the chunk cannot be restored bit for bit. */
    @Test
    void lostChunkIsCompactedFromItsSurvivingRows() {
        scenario.runWithVersion(() -> {
            scenario.importFile("night.csv", 1, row -> "n" + row % 2);
            Runnable resumeCompaction =
                    cluster.getNetwork().delayCalls(_ -> true, "erasure.rewrite", Duration.ofSeconds(30));
            scenario.deletePersons("n0");
            scenario.buildVersion();
            scenario.destroyFile(scenario.listChunks().getLast().blobName());
            assertThat(scenario.listChunks().getLast().deletions()).hasSize(1);
            resumeCompaction.run();

            scenario.awaitErasure();
            scenario.verifyVersions();
            scenario.buildVersion();
        });
    }
}

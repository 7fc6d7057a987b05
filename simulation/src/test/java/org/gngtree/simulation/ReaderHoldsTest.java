package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gngtree.simulation.DeletionScenario.DATASET;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.GroupBy;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.VerifyReport;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A retirement and the compaction that follows it overlap a reader. */
class ReaderHoldsTest {
    /** Exceeds the time for which a file outlives its last reference. */
    private static final Duration READ_DELAY = Duration.ofSeconds(90);

    private final DeletionScenario scenario = new DeletionScenario(new ScriptedCluster());
    private final Client client = scenario.client;
    private final SimulatedNode receiver = scenario.cluster.getNode("coordinator-0");

    @Test
    void longVerificationFindsNoDamage() {
        runDuringCompaction("verify.files", () -> {
            VerifyReport report = client.callNode(receiver, api -> api.verifyVersion(DATASET, null));
            assertThat(report.problems()).isEmpty();
            assertThat(report.hasAllReplicas()).isTrue();
        });
    }

    @Test
    void longFilteredScanIsAnswered() {
        QueryRequest request = DeletionScenario.createPersonQuery("zoe", "p2");
        runDuringCompaction(
                "query.scan",
                () -> scenario.checkAnswer(request, client.callNode(receiver, api -> api.runScan(DATASET, request))));
    }

    @Test
    void searchOutlastsTheRetirementOfAVersionWithMergedCorrections() {
        scenario.runWithVersion(() -> {
            scenario.buildVersion();
            for (int index = 0; index < 20; index++) {
                scenario.updatePerson("p" + index, "q" + index, null);
            }
            scenario.scripted.convergence.waitUntilResolved(
                    "merge", () -> scenario.listEdits().size() < 20 ? null : "not merged");
            for (String method : List.of("query.search", "query.search-without-deferral", "query.search-large")) {
                scenario.cluster.getNetwork().delayCalls(_ -> true, method, Duration.ofSeconds(4));
            }
            QueryRequest request = DeletionScenario.createPersonQuery("q1").withVersion(1L);

            CompletableFuture<Void> search = client.startTask(() ->
                    scenario.checkAnswer(request, client.callNode(receiver, api -> api.runQuery(DATASET, request))));
            client.sleep(Duration.ofMillis(100));
            scenario.setRetention(1);
            search.join();
        });
    }

    /** The request outlasts the catalog and the files that a node keeps for a query. */
    @Test
    void longCandidateSearchOutlastsTheRetirementOfItsVersion() {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p0");
            scenario.buildVersion();
            for (String method : List.of("query.search", "query.search-without-deferral", "query.search-large")) {
                scenario.cluster.getNetwork().delayCalls(_ -> true, method, Duration.ofSeconds(85));
            }
            CandidatesRequest request = CandidatesRequest.createBuilder(
                            new float[][] {scenario.model.getRow(120).vector()}, GroupBy.fromColumn("person"))
                    .setK(1)
                    .setVersion(1L)
                    .setIncludeMatches(true)
                    .build();

            CompletableFuture<Void> search = client.startTask(() -> assertThat(
                            client.callNode(receiver, api -> api.findCandidates(DATASET, request))
                                    .candidates())
                    .singleElement()
                    .satisfies(
                            candidate -> assertThat(candidate.matches()[0][1]).isEqualTo(120)));
            client.sleep(Duration.ofMillis(100));
            scenario.setRetention(1);
            search.join();
        });
    }

    /** Also checks that the hold ends with the reader. */
    private void runDuringCompaction(String delayedMethod, Runnable reader) {
        scenario.runWithVersion(() -> {
            scenario.deletePersons("p0");
            scenario.updatePerson("p1", "zoe", null);
            scenario.buildVersion();
            List<Chunk> listedChunks = scenario.listChunks();
            scenario.cluster.getNetwork().delayCalls(_ -> true, delayedMethod, READ_DELAY);

            CompletableFuture<Void> read = client.startTask(reader);
            client.sleep(Duration.ofSeconds(1));
            scenario.setRetention(1);
            read.join();

            assertThat(scenario.listChunks()).isNotEqualTo(listedChunks);
            scenario.awaitErasure();
        });
    }
}

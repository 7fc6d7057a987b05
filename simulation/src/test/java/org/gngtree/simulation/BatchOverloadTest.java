package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Batches arrive faster than one worker, or all of them, can search them. */
class BatchOverloadTest {
    private static final int PRINT_BATCH_SIZE = 128;
    private static final int LATENT_SIZE = 40;

    private final RowFileScenario scenario = new RowFileScenario();
    private final ScriptedCluster scripted = scenario.scripted;
    private final List<CompletableFuture<Void>> calls = new ArrayList<>();
    private QueryPlan plan = QueryPlan.DEFAULT;

    @ParameterizedTest
    @CsvSource({LATENT_SIZE + ", 4000", PRINT_BATCH_SIZE + ", 1000"})
    void otherReplicasAnswerTheBatchesThatOneWorkerRefuses(int queryCount, int slowdown) {
        List<ApiException> errors = new ArrayList<>();
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            Machine slow =
                    scripted.listHolders(scenario.getIndexBlob(0)).getFirst().getMachine();
            // A busy worker counts neither as slow nor as blocked, so only its refusals move searches.
            slow.setProcessorBusy(true);
            slow.setSearchSlowdown(slowdown);
            for (int index = 0; index < 400; index++) {
                startBatch(scripted.client.drawNode(), queryCount, errors);
                scripted.client.sleep(Duration.ofMillis(100));
            }
            calls.forEach(CompletableFuture::join);
            slow.setSearchSlowdown(1);
        });

        assertThat(errors).isEmpty();
    }

    @Test
    void workersRefuseLargeBatchesAndStillAnswerLatents() {
        List<ApiException> printErrors = new ArrayList<>();
        List<ApiException> latentErrors = new ArrayList<>();
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            setSearchSlowdown(200);
            SimulatedNode receiver = scripted.cluster.getNode("coordinator-0");
            for (int index = 0; index < 300; index++) {
                // The receiving nodes admit this burst, so only the workers can refuse it.
                startBatch(index % 4 == 0 ? receiver : scripted.client.drawNode(), PRINT_BATCH_SIZE, printErrors);
                scripted.client.sleep(Duration.ofMillis(5));
            }
            for (int index = 0; index < 10; index++) {
                startBatch(receiver, LATENT_SIZE, latentErrors);
                scripted.client.sleep(Duration.ofMillis(500));
            }
            calls.forEach(CompletableFuture::join);
            setSearchSlowdown(1);
        });

        assertThat(printErrors)
                .allMatch(error -> error.getCode() == ErrorCode.OVERLOADED)
                .anyMatch(error -> error.getMessage().contains("backlog of over 4 s"));
        assertThat(latentErrors).isEmpty();
    }

    /** No worker has spare capacity, and a second relay would repeat the calls of a whole group. */
    @Test
    void noOtherRelayRepeatsWhatTheWorkersHaveRefused() {
        List<ApiException> errors = new ArrayList<>();
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            setSearchSlowdown(200);
            scenario.takeCallCount("query.relay");
            plan = new QueryPlan(QueryPlan.FanOut.RELAY, null);
            for (int index = 0; index < 300; index++) {
                startBatch(scripted.client.drawNode(), PRINT_BATCH_SIZE, errors);
                scripted.client.sleep(Duration.ofMillis(5));
            }
            calls.forEach(CompletableFuture::join);
            setSearchSlowdown(1);
        });

        assertThat(errors).anyMatch(error -> error.getMessage().startsWith("the replicas behind a relay"));
        // Six workers form three groups, and a batch has two steps.
        assertThat(scenario.getCallCount("query.relay")).isLessThanOrEqualTo(300 * 3 * 2);
    }

    private void setSearchSlowdown(int factor) {
        scripted.cluster.getNodes().forEach(node -> node.getMachine().setSearchSlowdown(factor));
    }

    private void startBatch(SimulatedNode receiver, int queryCount, List<ApiException> errors) {
        QueryBatchRequest batch = QueryBatchRequest.create(IntStream.range(0, queryCount)
                .mapToObj(index -> QueryRequest.createKnn(
                                scripted.dataset.getRow(index * RowFileScenario.ROW_COUNT / queryCount), 3)
                        .withPlan(plan))
                .toList());
        calls.add(scripted.client.startTask(() -> {
            try {
                scripted.client.callNode(receiver, api -> api.runQueryBatch(scripted.dataset.getName(), batch));
            } catch (ApiException error) {
                errors.add(error);
            }
        }));
    }
}

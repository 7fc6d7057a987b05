package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.QueryRequest;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The search slices of one worker are slow, as on a slow disk, while all other workers are idle. */
class SlowSearchWorkerTest {
    @ParameterizedTest
    @CsvSource({"6, 3000", "6, 10000", "6, 100000", "12, 10000"})
    void otherReplicasAnswerAllQueries(int workerCount, int slowdown) {
        RowFileScenario scenario = new RowFileScenario(2, workerCount);
        ScriptedCluster scripted = scenario.scripted;
        Map<ErrorCode, Integer> failureCounts = new TreeMap<>();
        scenario.runChecks(ExecutionPlan.RowFiles.ON_BUILDER, () -> {
            Machine slow =
                    scripted.listHolders(scenario.getIndexBlob(0)).getFirst().getMachine();
            slow.setSearchSlowdown(slowdown);
            List<CompletableFuture<Void>> calls = new ArrayList<>();
            for (int index = 0; index < 1200; index++) {
                QueryRequest request = scripted.queries.drawQuery();
                calls.add(scripted.client.startTask(() -> {
                    try {
                        scripted.client.callNode(
                                scripted.client.drawNode(), api -> api.runQuery(scripted.dataset.getName(), request));
                    } catch (ApiException error) {
                        failureCounts.merge(error.getCode(), 1, Integer::sum);
                    }
                }));
                scripted.client.sleep(Duration.ofMillis(50));
            }
            calls.forEach(CompletableFuture::join);
            slow.setSearchSlowdown(1);
        });
        assertThat(failureCounts).isEmpty();
    }
}

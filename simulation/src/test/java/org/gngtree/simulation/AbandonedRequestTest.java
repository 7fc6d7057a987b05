package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.simulation.QueryScenario.DATASET;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.runtime.RequestContext;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long read ends on all nodes once its client has disconnected. */
class AbandonedRequestTest {
    private final QueryScenario scenario = new QueryScenario(1);

    /** The worker needs about a second for each of 100 chunks. */
    @ParameterizedTest
    @ValueSource(strings = {"query.scan", "verify.files"})
    void workerStopsAfterTheClientDisconnects(String workerMethod) {
        scenario.runChecks(() -> scenario.importLine(100, 10), () -> {
            scenario.cluster.getNode("worker-0").getMachine().setBackgroundSlowdown(1000);
            List<String> finishedMethods = new ArrayList<>();
            scenario.cluster.addListener(new ClusterListener() {
                @Override
                public void observeMessage(
                        SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                    if (reply) {
                        finishedMethods.add(method);
                    }
                }
            });
            RequestContext context = new RequestContext(null, null, () -> false);

            assertThatThrownBy(() -> scenario.client.callNode(
                            scenario.cluster.getNode("coordinator-0"),
                            api -> context.callAsCurrent(() -> workerMethod.equals("query.scan")
                                    ? api.runScan(DATASET, QueryRequest.createKnn(new float[] {0}, 1))
                                    : api.verifyVersion(DATASET, null))))
                    .hasMessageContaining("closed the connection");

            scenario.client.sleep(Duration.ofSeconds(15));
            assertThat(finishedMethods).containsOnlyOnce(workerMethod);
        });
    }
}

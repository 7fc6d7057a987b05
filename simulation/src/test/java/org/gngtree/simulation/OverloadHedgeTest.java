package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.simulation.runtime.Machine;
import org.junit.jupiter.api.Test;

/** K1070. One node receives more kNN queries than the workers can search, and each query reaches all of them. */
class OverloadHedgeTest {
    private static final int WORKER_COUNT = 6;

    private final RowFileScenario scenario = new RowFileScenario(16, WORKER_COUNT);
    private final ScriptedCluster scripted = scenario.scripted;
    private final QueryFlood flood = new QueryFlood(scenario);

    /**
     * The pauses stand for full collections. Each is longer than the hedging delay, and too short for a worker to count as down. The
     * leader moves no searches either, because one worker is dead already and no probe arrives.
     */
    @Test
    void shortPausesOfWorkersCauseNoHedge() {
        flood.runInOverload(() -> {
            scripted.cluster.getNetwork().delayCalls(_ -> true, "probe.compare", Duration.ofMinutes(1));
            getWorker(WORKER_COUNT - 1).killProcess();
            flood.sendQueries(Duration.ofSeconds(8));
            long hedgeCount = scenario.sumWorkCounts(WorkCounters.Event.SEARCH_HEDGE);
            for (int index = 0; index < 3; index++) {
                getWorker(index).getProcess().pauseProcess();
                flood.sendQueries(Duration.ofSeconds(3));
                getWorker(index).getProcess().resumeProcess();
                flood.sendQueries(Duration.ofSeconds(1));
            }
            assertThat(scenario.sumWorkCounts(WorkCounters.Event.SEARCH_HEDGE)).isEqualTo(hedgeCount);
        });
    }

    @Test
    void workerWithBlockedSearchesFailsNoAdmittedQuery() {
        flood.runInOverload(() -> {
            getWorker(0).setSearchSlowdown(10_000_000);
            flood.sendQueries(Duration.ofSeconds(12));
        });
    }

    private Machine getWorker(int index) {
        return scripted.cluster.getNode("worker-" + index).getMachine();
    }
}

package org.gngtree.system.fault;

import java.util.List;
import java.util.Locale;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Injects each fault into a worker and into the leader at different moments. While it lasts, an append must be
 * acknowledged, a build must commit, and no query may fail on any other node.
 *
 * <p>The property {@code gngtree.faults.moments} sets the moments per fault and role, from 1 to all 7. They rotate
 * with the fault, so that every moment is used even with 1.
 */
@FaultTest
@Order(0) // Its scenarios are the longest.
class SingleFaultIT {
    private static final int MOMENT_COUNT =
            Integer.getInteger("gngtree.faults.moments", Runtime.getRuntime().availableProcessors() >= 16 ? 2 : 1);

    @ParameterizedTest
    @EnumSource(names = {"KILL", "PAUSE", "PARTITION", "DAMAGED_FILES"})
    void masksFault(Fault fault) throws Exception {
        runScenario(fault);
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"KILL", "PAUSE", "PARTITION", "DAMAGED_FILES"})
    @FullSuiteOnly
    void masksOtherFault(Fault fault) throws Exception {
        runScenario(fault);
    }

    private static void runScenario(Fault fault) throws Exception {
        Scenario.runScenario(fault.name().toLowerCase(Locale.ROOT), scenario -> {
            ProcessCluster cluster = scenario.getCluster();
            for (int index = 0; index < MOMENT_COUNT; index++) {
                NodeProcess worker =
                        cluster.getWorkers().get(index % cluster.getWorkers().size());
                runFault(scenario, fault, worker, chooseMoment(fault.ordinal() + 2 * index));
                runFault(scenario, fault, cluster.getLeader(), chooseMoment(fault.ordinal() + 2 * index + 5));
            }
        });
    }

    private static Moment chooseMoment(int index) {
        return Moment.values()[index % Moment.values().length];
    }

    private static void runFault(Scenario scenario, Fault fault, NodeProcess node, Moment moment) throws Exception {
        fault.prepareFault(scenario, node);
        scenario.requireQueries(List.of(node), () -> {
            scenario.awaitMoment(moment);
            fault.injectFault(scenario.getCluster(), node, moment);
            scenario.logEvent(fault + " on " + node + " at " + moment);
            scenario.awaitWrites();
        });
        fault.endFault(scenario, node);
        scenario.logEvent(node + " has recovered");
    }
}

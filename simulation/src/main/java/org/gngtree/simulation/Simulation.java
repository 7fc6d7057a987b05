package org.gngtree.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.VerifyReport;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.simulation.check.BuildHistory;
import org.gngtree.simulation.check.DatasetHistory;
import org.gngtree.simulation.check.FileMonitor;
import org.gngtree.simulation.check.LeaderTrafficMeter;
import org.gngtree.simulation.check.LeaseMonitor;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.fault.FaultInjector;
import org.gngtree.simulation.fault.Faults;
import org.gngtree.simulation.runtime.EventLoop;
import org.gngtree.simulation.runtime.Trace;
import org.gngtree.simulation.workload.BuildClient;
import org.gngtree.simulation.workload.DatasetClient;
import org.gngtree.simulation.workload.DatasetWorkload;
import org.gngtree.simulation.workload.ScheduleClient;
import org.jspecify.annotations.Nullable;

/** One seeded run: clients under faults, then recovery, one controlled outage, and the checks of the whole history. */
public final class Simulation {
    private final Scenario scenario;
    private final SimulatedCluster cluster;
    private final Trace trace;
    private final Client client;
    private final Faults faults;
    private final FaultInjector injector;
    private final LeaderTrafficMeter trafficMeter;
    private final Convergence convergence;
    private final BuildHistory buildHistory;
    private final BuildClient builds;
    private final List<DatasetWorkload> workloads = new ArrayList<>();

    private Simulation(EventLoop loop, Scenario scenario, NodeFactory nodeFactory) {
        this.scenario = scenario;
        this.cluster = new SimulatedCluster(loop, scenario.shape(), nodeFactory);
        this.trace = loop.getTrace();
        this.client = new Client(cluster);
        this.faults = new Faults(cluster);
        this.injector = new FaultInjector(cluster, faults, scenario.faultKinds());
        this.trafficMeter = new LeaderTrafficMeter(cluster);
        FileMonitor fileMonitor = new FileMonitor(cluster);
        this.convergence = new Convergence(cluster, fileMonitor);
        this.buildHistory = new BuildHistory(trace);
        this.builds = new BuildClient(cluster, buildHistory);
        List.of(fileMonitor, trafficMeter, injector).forEach(cluster::addListener);
        LeaseMonitor.startMonitor(cluster);
        for (int index = 0; index < scenario.datasetCount(); index++) {
            DatasetHistory history = new DatasetHistory(
                    trace,
                    "dataset-" + index,
                    scenario.dimension(),
                    scenario.shape().settings().trainingVariant());
            cluster.addListener(new ClusterListener() {
                @Override
                public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
                    if (committed) {
                        history.recordProvisionalVersions(cluster.getCommittedCatalog());
                        buildHistory.recordAutomaticBuilds(cluster.getCommittedCatalog());
                    }
                }
            });
            workloads.add(new DatasetWorkload(cluster, history, buildHistory, builds, scenario.rowCount()));
        }
    }

    /** Runs {@code seed} on the calling platform thread, and writes its log to {@code logSink} if that is not null. */
    public static SimulationResult runSeed(long seed, NodeFactory nodeFactory, @Nullable Consumer<String> logSink) {
        EventLoop loop = new EventLoop(seed, logSink);
        Trace trace = loop.getTrace();
        Scenario scenario = Scenario.draw(seed, loop.getRandom());
        trace.writeLog("simulation", scenario.toString());
        Simulation simulation = new Simulation(loop, scenario, nodeFactory);
        loop.runUntil(simulation.client.startTask(simulation::runStages)::isDone);
        return new SimulationResult(
                seed,
                trace.getViolation(),
                trace.getHash(),
                trace.getEventCount(),
                loop.getNowNanos() / 1e9,
                trace.getCounters());
    }

    private void runStages() {
        DatasetWorkload firstWorkload = workloads.getFirst();
        OutageChecks outages = new OutageChecks(cluster, faults, convergence, builds, firstWorkload);
        if (scenario.buildsBeforeFaults()) {
            convergence.awaitNodes();
            convergence.runWithDeadline("first-build", () -> buildWithoutFaults(firstWorkload, outages));
        }
        runClientsUnderFaults();
        workloads.forEach(workload -> workload.findSchedule().ifPresent(this::endSchedule));
        awaitRecovery();
        if (firstWorkload.getHistory().getAcknowledgedVersion() == 0) {
            builds.submitBuild(firstWorkload.getHistory());
            awaitRecovery();
        }
        convergence.awaitStorage();
        convergence.runWithDeadline("verify", () -> workloads.forEach(this::verifyVersions));
        outages.runRandomCheck();
        awaitRecovery();
        if (cluster.getRandom().drawChance(0.1)) {
            convergence.awaitStorage();
            outages.checkLostInput(buildHistory);
            checkHistory();
            deleteDataset(firstWorkload.getHistory().getName());
            convergence.awaitStorage();
        } else {
            checkHistory();
        }
    }

    /** Builds the first version, which every node must serve once it is reported as committed. */
    private void buildWithoutFaults(DatasetWorkload workload, OutageChecks outages) {
        workload.importBaseRows();
        Runnable build = () -> builds.awaitBuild(builds.submitBuild(workload.getHistory()));
        if (scenario.shape().isLarge()) {
            trafficMeter.measureBuild(build);
        } else {
            build.run();
        }
        workload.getQueries()
                .createFullQueries()
                .forEach(request -> outages.requireAnswer(client.drawNode(), request, 1));
    }

    private void runClientsUnderFaults() {
        CompletableFuture<Void> end = cluster.getClientProcess().startTimer(scenario.faultDuration());
        injector.startInjection();
        List<CompletableFuture<Void>> clients = workloads.stream()
                .map(workload -> client.startTask(() -> workload.runClients(() -> !end.isDone())))
                .toList();
        end.join();
        injector.stopInjection();
        convergence.waitUntilResolved("faults-end", () -> injector.hasActiveFault() ? "a fault is active" : null);
        convergence.runWithDeadline("requests-finish", () -> {
            faults.awaitOperator();
            clients.forEach(CompletableFuture::join);
        });
    }

    /** Whatever the clocks and the leaders did, the schedule must be running on the true clock again. */
    private void endSchedule(ScheduleClient schedule) {
        convergence.waitUntilResolved("schedule-resumes", schedule::findProblem);
        convergence.runWithDeadline("requests-finish", schedule::deleteSchedule);
    }

    private void awaitRecovery() {
        convergence.awaitNodes();
        convergence.waitUntilResolved(
                "builds-finish",
                () -> builds.listBuilds().stream()
                        .filter(build -> !build.state().isFinal())
                        .findFirst()
                        .map(BuildStatus::toString)
                        .orElse(null));
    }

    private void verifyVersions(DatasetWorkload workload) {
        DatasetClient datasetClient = workload.getDatasetClient();
        for (DatasetStatus.Version version : datasetClient.getStatus().versions()) {
            Optional<VerifyReport> report = datasetClient.verifyVersion(version);
            trace.require(
                    report.isPresent() && report.get().valid() && report.get().hasAllReplicas(),
                    "verify",
                    () -> version + " has the report " + report);
        }
    }

    private void checkHistory() {
        convergence.runWithDeadline("final-status", () -> {
            List<BuildStatus> statuses = builds.listBuilds();
            buildHistory.checkOutcome(statuses);
            for (DatasetWorkload workload : workloads) {
                workload.getHistory().checkOutcome(workload.getDatasetClient().getStatus(), statuses);
            }
        });
    }

    private void deleteDataset(String name) {
        convergence.runWithDeadline(
                "dataset-deleted",
                () -> client.runWithRetries("delete " + name, api -> api.deleteDataset(name, "final-deletion")));
    }
}

package org.gngtree.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ExecutionPlan;
import org.gngtree.api.NodeRole;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.simulation.check.BuildHistory;
import org.gngtree.simulation.check.DatasetHistory;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.fault.FaultKind;
import org.gngtree.simulation.fault.Faults;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.gngtree.simulation.runtime.Trace;
import org.gngtree.simulation.workload.BuildClient;
import org.gngtree.simulation.workload.DatasetWorkload;
import org.gngtree.simulation.workload.QueryClient;

/** Checks what a fully replicated cluster promises during specific outages. The dataset must have a version. */
final class OutageChecks {
    private static final int QUERY_COUNT = 12;
    /** The documented 30 s, and the time that the request and its reply take to travel. */
    private static final Duration QUERY_ERROR_TIMEOUT = Duration.ofMillis(30_100);

    /** The documented time for which reads continue without a leader and without a majority of the workers. */
    private static final Duration MIN_REMAINING_LEASE = Duration.ofSeconds(80);

    private final SimulatedCluster cluster;
    private final SimulationRandom random;
    private final Trace trace;
    private final Client client;
    private final Faults faults;
    private final Convergence convergence;
    private final BuildClient builds;
    private final DatasetWorkload workload;
    private final DatasetHistory dataset;

    /** From this time on, the current outage may have ended the read leases. */
    private long leaseEndNanos = Long.MAX_VALUE;

    OutageChecks(
            SimulatedCluster cluster,
            Faults faults,
            Convergence convergence,
            BuildClient builds,
            DatasetWorkload workload) {
        this.cluster = cluster;
        this.random = cluster.getRandom();
        this.trace = cluster.getTrace();
        this.client = new Client(cluster);
        this.faults = faults;
        this.convergence = convergence;
        this.builds = builds;
        this.workload = workload;
        this.dataset = workload.getHistory();
    }

    /** Runs one of the checks that the size of the cluster permits, and ends its outage. */
    void runRandomCheck() {
        List<SimulatedNode> workers = cluster.listNodes(SimulatedNode::isWorker);
        SortedMap<String, Runnable> checks = new TreeMap<>();
        checks.put("all coordinators", () -> checkAvailability(cluster.listNodes(node -> !node.isWorker())));
        checks.put("all replicas of a shard", this::checkUnreachableShard);
        checks.put("all replicas of a chunk", this::checkUnreachableInput);
        if (cluster.getReplicaCount() == 3) {
            checks.put("two workers", () -> checkAvailability(random.drawElements(drawShardHolders(), 2)));
        }
        if (cluster.getReplicaCount() > 1 && countZones(listDataWorkers()) > 1) {
            checks.put("one zone", () -> checkAvailability(faults.listZone(random.drawElement(workers))));
        }
        if (listDataWorkers().size() > 4) {
            checks.put("two workers for a whole build", this::checkBuildWithoutTwoWorkers);
        }
        if (listDataWorkers().size() > 3) {
            checks.put("a drained worker", () -> checkDraining(random.drawElement(listDataWorkers())));
        }
        String name = random.drawElement(List.copyOf(checks.keySet()));
        trace.writeLog("simulation", "checks the outage of " + name);
        trace.incrementCounter("outage of " + name);
        Objects.requireNonNull(checks.get(name)).run();
    }

    /**
     * Destroys every replica of an input chunk twice. With row files, queries must answer and a build must commit. Without
     * them, a build must fail, name the chunk and change nothing.
     */
    void checkLostInput(BuildHistory buildHistory) {
        trace.incrementCounter("loss of input");
        Catalog catalog = cluster.getCommittedCatalog();
        long buildId =
                catalog.requireDataset(dataset.getName()).requireVersion(null).buildId();
        // The plan decides, not the state of the disks, so that a row file that was never refilled is a violation.
        if (catalog.requireBuild(buildId).specification().plan().rowFiles() != ExecutionPlan.RowFiles.NONE) {
            checkRestoredInput(random.drawElement(catalog.getInput(buildId)).blobName());
        }
        long version = dataset.getAcknowledgedVersion();
        String chunkName = drawChunk().name();
        faults.destroyRowFiles();
        faults.destroyFile(chunkName);
        buildHistory.expectFailure();
        convergence.runWithDeadline("lost-input-fails-build", () -> {
            BuildStatus status = builds.awaitBuild(builds.submitBuild(dataset));
            trace.require(
                    status.state() == BuildState.FAILED
                            && String.valueOf(status.error()).contains(chunkName),
                    "lost-input-fails-build",
                    status::toString);
        });
        checkQueryWithoutChunk(workload.getQueries().createFullQuery(), chunkName, version);
        checkQueryWithoutChunk(workload.getQueries().createFullRadiusQuery(), chunkName, version);
    }

    private void checkRestoredInput(String chunkName) {
        trace.incrementCounter("queries from row files after a loss of input");
        faults.destroyFile(chunkName);
        for (QueryRequest request : workload.getQueries().createFullQueries()) {
            requireAnswer(client.drawNode(), request, dataset.getAcknowledgedVersion());
        }
        convergence.runWithDeadline("lost-input-is-restored", () -> builds.awaitBuild(builds.submitBuild(dataset)));
        convergence.awaitStorage();
    }

    /** The history check rejects a wrong answer; this one adds that an error names the lost chunk. */
    private void checkQueryWithoutChunk(QueryRequest request, String chunkName, long minVersion) {
        workload.getQueries()
                .sendQuery(client.drawNode(), request, false, minVersion)
                .ifPresent(error -> trace.require(
                        error.getCode() == ErrorCode.UNAVAILABLE
                                && String.valueOf(error.getMessage()).contains(chunkName),
                        "lost-input-is-named",
                        error::toString));
    }

    /** Sends a query that must succeed at the first attempt, from version {@code minVersion} or a later one. */
    void requireAnswer(SimulatedNode node, QueryRequest request, long minVersion) {
        workload.getQueries()
                .sendQuery(node, request, false, minVersion)
                .filter(error -> cluster.getLoop().getNowNanos() < leaseEndNanos
                        || !String.valueOf(error.getMessage()).contains("has no read lease"))
                .ifPresent(error -> trace.reportViolation(
                        "availability", "a query on " + node.getName() + " failed: " + error.getMessage()));
    }

    /** Disables {@code victims}, in half of the cases during a build, and queries the remaining nodes. */
    private void checkAvailability(List<SimulatedNode> victims) {
        long version = dataset.getAcknowledgedVersion();
        if (random.nextBoolean()) {
            builds.submitBuild(dataset);
            client.sleepBetween(Duration.ofMillis(10), Duration.ofSeconds(5));
        }
        List<SimulatedNode> survivors = cluster.listNodes(node -> !victims.contains(node));
        if (!hasMajority(survivors, NodeRole.COORDINATOR) && !hasMajority(survivors, NodeRole.WORKER)) {
            leaseEndNanos = cluster.getLoop().getNowNanos() + MIN_REMAINING_LEASE.toNanos();
        }
        Runnable recovery = disableNodes(victims);
        for (int index = 0; index < QUERY_COUNT; index++) {
            QueryClient queries = workload.getQueries();
            requireAnswer(
                    random.drawElement(survivors),
                    index % 4 == 0 ? queries.createFullQuery() : queries.drawQuery(),
                    version);
            if (index % 4 == 0) {
                requireAnswer(random.drawElement(survivors), queries.createFullRadiusQuery(), version);
            }
            client.sleepBetween(Duration.ofMillis(10), Duration.ofSeconds(15));
        }
        leaseEndNanos = Long.MAX_VALUE;
        recovery.run();
    }

    private boolean hasMajority(List<SimulatedNode> survivors, NodeRole role) {
        List<SimulatedNode> nodes =
                cluster.listNodes(node -> node.getDescriptor().role() == role);
        return 2 * nodes.stream().filter(survivors::contains).count() > nodes.size();
    }

    /** A build must not wait for workers that are unreachable or have a full or slow disk, if others can replace them. */
    private void checkBuildWithoutTwoWorkers() {
        List<SimulatedNode> victims = random.drawElements(listDataWorkers(), 2);
        List<SimulatedNode> survivors = listDataWorkers().stream()
                .filter(node -> !victims.contains(node))
                .toList();
        if (countZones(survivors) < Math.min(2, countZones(listDataWorkers()))) {
            return;
        }
        long buildId = builds.submitBuild(dataset);
        client.sleepBetween(Duration.ofMillis(1), Duration.ofSeconds(3));
        List<Runnable> recoveries = victims.stream().map(this::impairWorker).toList();
        convergence.waitUntilResolved("build-replaces-workers", () -> {
            Build build = cluster.getCommittedCatalog().requireBuild(buildId);
            return build.state().isFinal() ? null : build.toStatus().toString();
        });
        recoveries.forEach(Runnable::run);
    }

    private Runnable impairWorker(SimulatedNode worker) {
        if (random.nextBoolean()) {
            return disableNodes(List.of(worker));
        }
        FaultKind kind = random.nextBoolean() ? FaultKind.FULL_DISK : FaultKind.SLOW_DISK;
        trace.writeLog("fault", "starts " + kind + " on " + worker.getName());
        return faults.injectFault(kind, worker).orElseThrow();
    }

    /** The history check rejects a partial answer; this one adds that the error comes in time. */
    private void checkUnreachableShard() {
        List<SimulatedNode> holders = drawShardHolders();
        Runnable recovery = disableNodes(holders);
        SimulatedNode node = random.drawElement(cluster.listNodes(other -> !holders.contains(other)));
        long startNanos = cluster.getLoop().getNowNanos();
        workload.getQueries().sendQuery(node, workload.getQueries().createFullQuery(), false, 0);
        trace.require(
                cluster.getLoop().getNowNanos() - startNanos < QUERY_ERROR_TIMEOUT.toNanos(),
                "query-timeout",
                () -> "a query on " + node.getName() + " took longer than " + QUERY_ERROR_TIMEOUT);
        recovery.run();
    }

    private void checkUnreachableInput() {
        Runnable recovery = disableNodes(listHolders(drawChunk()));
        long buildId = builds.submitBuild(dataset);
        SimulatedNode coordinator = random.drawElement(cluster.listNodes(node -> !node.isWorker()));
        convergence.waitUntilResolved("build-says-why-it-waits", () -> {
            BuildStatus status = client.callNode(coordinator, api -> api.getBuild(buildId));
            // A build that needs no training sample can take all rows of that chunk from row files.
            boolean hasAvoidedChunk = Objects.requireNonNullElse(status.rowFileRowCount(), 0L) > 0;
            return status.waitingReason() == null && !hasAvoidedChunk ? status.toString() : null;
        });
        client.sleepBetween(Duration.ofSeconds(1), Duration.ofMinutes(2));
        recovery.run();
    }

    private void checkDraining(SimulatedNode worker) {
        String name = worker.getName();
        client.runWithRetries("drain " + name, api -> api.setDraining(name, true, null));
        convergence.awaitDrain(name);
        // With the drained worker off, the others must still tolerate the loss of two workers.
        List<SimulatedNode> victims = new ArrayList<>(random.drawElements(drawShardHolders(), 2));
        victims.add(worker);
        client.sleep(Duration.ofSeconds(5));
        checkAvailability(victims);
    }

    private Runnable disableNodes(List<SimulatedNode> nodes) {
        trace.writeLog(
                "fault",
                "disables " + nodes.stream().map(SimulatedNode::getName).toList());
        return faults.disableNodes(nodes);
    }

    private List<SimulatedNode> listDataWorkers() {
        Catalog catalog = cluster.getCommittedCatalog();
        return cluster.listNodes(node -> catalog.requireMember(node.getName()).acceptsData());
    }

    private static long countZones(List<SimulatedNode> nodes) {
        return nodes.stream()
                .map(node -> node.getDescriptor().zone())
                .distinct()
                .count();
    }

    private List<SimulatedNode> drawShardHolders() {
        Catalog catalog = cluster.getCommittedCatalog();
        Version version = catalog.requireDataset(dataset.getName()).requireVersion(null);
        return listHolders(catalog.requireBlob(
                catalog.getBuildKey(version.buildId()).getIndexName(random.nextInt(version.shardCount()))));
    }

    private Blob drawChunk() {
        Catalog catalog = cluster.getCommittedCatalog();
        return catalog.requireBlob(random.drawElement(
                        catalog.requireDataset(dataset.getName()).input().listChunks(catalog.lastId() + 1))
                .blobName());
    }

    private List<SimulatedNode> listHolders(Blob blob) {
        return blob.replicas().stream().map(cluster::getNode).toList();
    }
}

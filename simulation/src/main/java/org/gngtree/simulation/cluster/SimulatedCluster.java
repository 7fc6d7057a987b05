package org.gngtree.simulation.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.CatalogStateMachine;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.LogEntry;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.HistoryMarker;
import org.gngtree.cluster.runtime.ClusterIdentity;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.formats.storage.AllowedSources;
import org.gngtree.simulation.runtime.EventLoop;
import org.gngtree.simulation.runtime.LogGroup;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.gngtree.simulation.runtime.SimulatedNetwork;
import org.gngtree.simulation.runtime.SimulatedProcess;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.gngtree.simulation.runtime.Trace;
import org.jspecify.annotations.Nullable;

/** The nodes of one simulation, wired to a simulated network, simulated disks and the model of the log. */
public final class SimulatedCluster {
    private final EventLoop loop;
    private final ClusterShape shape;
    private final NodeFactory nodeFactory;
    private final SimulatedNetwork network;
    private final LogGroup logGroup;
    private final SimulatedProcess clientProcess;
    private final CatalogStateMachine committedState = new CatalogStateMachine();
    private final Map<String, SimulatedNode> nodesByName = new HashMap<>();
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<ClusterListener> listeners = new ArrayList<>();
    private int createdWorkerCount;

    /** Creates the cluster and starts its nodes. */
    public SimulatedCluster(EventLoop loop, ClusterShape shape, NodeFactory nodeFactory) {
        this.loop = loop;
        this.shape = shape;
        this.nodeFactory = nodeFactory;
        List<String> coordinatorNames = shape.settings().coordinatorAddresses();
        this.network = new SimulatedNetwork(loop, shape.latencyNanos(), this::publishMessage);
        this.logGroup = new LogGroup(loop, network, coordinatorNames, new CommandPublisher());
        this.clientProcess = new Machine(loop, "client", shape.hardware(), this::publishDiskOperation).startProcess();
        for (int index = 0; index < coordinatorNames.size(); index++) {
            addNode(coordinatorNames.get(index), NodeRole.COORDINATOR, "zone-" + index % shape.zoneCount());
        }
        for (int index = 0; index < shape.workerCount(); index++) {
            addWorker("zone-" + index % shape.zoneCount());
        }
    }

    public EventLoop getLoop() {
        return loop;
    }

    public SimulationRandom getRandom() {
        return loop.getRandom();
    }

    public Trace getTrace() {
        return loop.getTrace();
    }

    public ClusterShape getShape() {
        return shape;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public LogGroup getLogGroup() {
        return logGroup;
    }

    /** Returns the process of the clients and the operator, which no fault affects. */
    public SimulatedProcess getClientProcess() {
        return clientProcess;
    }

    /** Returns the catalog that results from all committed commands, independent of any node. */
    public Catalog getCommittedCatalog() {
        return committedState.getCatalog();
    }

    /** Returns an action that resets the log to its present state. The coordinators must be stopped when it runs. */
    public Runnable backUpLog() {
        Runnable restoreLog = logGroup.backUpLog();
        byte[] snapshot = committedState.captureSnapshot().get();
        return () -> {
            restoreLog.run();
            committedState.restoreSnapshot(snapshot);
        };
    }

    /** Replaces each committed command, as if another release had written the log. All nodes must be stopped. */
    public void rewriteLog(UnaryOperator<Command> rewriter) {
        committedState.restoreSnapshot(
                new CatalogStateMachine().captureSnapshot().get());
        logGroup.rewriteLog((term, bytes) -> {
            byte[] rewritten = rewriteEntry(bytes, rewriter);
            committedState.applyCommand(term, rewritten);
            return rewritten;
        });
    }

    /** Applies {@code rewriter} to each command that a leader proposes from now on. */
    public void rewriteProposals(UnaryOperator<Command> rewriter) {
        logGroup.setProposalRewriter(bytes -> rewriteEntry(bytes, rewriter));
    }

    private static byte[] rewriteEntry(byte[] bytes, UnaryOperator<Command> rewriter) {
        LogEntry entry = LogEntry.fromBytes(bytes);
        return new LogEntry(entry.fencingTerm(), entry.leaderId(), rewriter.apply(entry.command())).toBytes();
    }

    /** Returns the nodes that have not been retired. */
    public List<SimulatedNode> getNodes() {
        return Collections.unmodifiableList(nodes);
    }

    public List<SimulatedNode> listNodes(Predicate<SimulatedNode> filter) {
        return nodes.stream().filter(filter).toList();
    }

    public SimulatedNode getNode(String name) {
        return Objects.requireNonNull(nodesByName.get(name), name);
    }

    /** Returns the replica count that the configured workers and the registered, non-draining ones imply. */
    public int getReplicaCount() {
        long workerCount = getCommittedCatalog().members().values().stream()
                .filter(Member::acceptsData)
                .count();
        return Math.clamp(Math.max(workerCount, shape.workerCount()), 1, 3);
    }

    public boolean hasIntactFile(String nodeName, String fileName) {
        return getNode(nodeName).getMachine().getDisk().hasIntactFile(fileName);
    }

    /** Returns whether each shard of {@code version} has a replica with an intact index file and row file. */
    public boolean hasAllRowFiles(Version version) {
        Catalog catalog = getCommittedCatalog();
        BuildKey build = catalog.getBuildKey(version.buildId());
        return IntStream.range(0, version.shardCount())
                .allMatch(shard -> catalog.requireBlob(build.getIndexName(shard)).replicas().stream()
                        .anyMatch(replica -> hasIntactFile(replica, build.getIndexName(shard))
                                && hasIntactFile(replica, build.getRowsName(shard))));
    }

    public void addListener(ClusterListener listener) {
        listeners.add(listener);
    }

    /** Starts a worker with a new name and an empty disk. */
    public void addWorker(String zone) {
        addNode("worker-" + createdWorkerCount++, NodeRole.WORKER, zone);
    }

    /** Switches a node off for good and destroys its disk. */
    public void retireNode(SimulatedNode node) {
        nodes.remove(node);
        node.getMachine().cutPower();
        node.getMachine().getDisk().replaceFiles(Collections.emptySortedMap());
    }

    /** Starts the process of {@code node} unless it is alive or retired. */
    public void startNode(SimulatedNode node) {
        Machine machine = node.getMachine();
        if (machine.getProcess().isAlive() || !nodes.contains(node)) {
            return;
        }
        SimulatedProcess process = machine.startProcess();
        node.recordStart(getCommittedCatalog(), logGroup.getClusterId());
        ClusterIdentity identity = new ClusterIdentity(new UUID(0, 0));
        identity.setClusterId(
                node.isWorker()
                        ? HistoryMarker.findClusterId(
                                        machine.getDisk().getFiles().keySet())
                                .orElse(identity.getConfiguredId())
                        : logGroup.getClusterId());
        NodeRuntime runtime = new NodeRuntime(
                process,
                network.createTransport(process, identity),
                machine.getDisk().openFor(process),
                AllowedSources.NONE,
                identity);
        ReplicatedLog log = node.isWorker() ? null : logGroup.createMember(process);
        process.startThread(() -> {
            process.sleepNanos(getRandom().nextLong(Duration.ofSeconds(1).toNanos()));
            List<NodeDescriptor> workers = listNodes(SimulatedNode::isWorker).stream()
                    .map(SimulatedNode::getDescriptor)
                    .toList();
            node.setApi(nodeFactory.startNode(
                    node.getDescriptor(), shape.settings().withConfiguredWorkers(workers), runtime, log));
        });
    }

    private void addNode(String name, NodeRole role, String zone) {
        Machine machine = new Machine(loop, name, shape.hardware(), this::publishDiskOperation);
        SimulatedNode node = new SimulatedNode(new NodeDescriptor(name, role, zone, name, "http://" + name), machine);
        network.addMachine(machine);
        nodesByName.put(name, node);
        nodes.add(node);
        startNode(node);
    }

    private void publishMessage(Machine source, Machine target, String method, boolean reply, int size) {
        SimulatedNode sourceNode = getNode(source.getName());
        SimulatedNode targetNode = getNode(target.getName());
        listeners.forEach(listener -> listener.observeMessage(sourceNode, targetNode, method, reply, size));
    }

    private void publishDiskOperation(
            Machine machine, SimulatedDisk.Operation operation, String fileName, @Nullable SimulatedFile file) {
        if (operation == SimulatedDisk.Operation.RENAME || operation == SimulatedDisk.Operation.DELETE) {
            getTrace().writeLog(machine.getName(), "disk: " + operation + " " + fileName);
        }
        SimulatedNode node = getNode(machine.getName());
        listeners.forEach(listener -> listener.observeDiskOperation(node, operation, fileName, file));
    }

    private final class CommandPublisher implements LogGroup.Observer {
        @Override
        public void observeProposal(Machine leader, byte[] command) {
            publishCommand(leader, LogEntry.fromBytes(command).command(), false);
        }

        @Override
        public void observeCommit(Machine leader, long term, byte[] bytes) {
            committedState.applyCommand(term, bytes);
            Command command = LogEntry.fromBytes(bytes).command();
            if (getTrace().isLogging()) {
                getTrace()
                        .writeLog(
                                leader.getName(),
                                "revision " + getCommittedCatalog().revision() + ": " + command);
            }
            publishCommand(leader, command, true);
        }

        private void publishCommand(Machine leader, Command command, boolean committed) {
            SimulatedNode node = getNode(leader.getName());
            listeners.forEach(listener -> listener.observeCommand(node, command, committed));
        }
    }
}

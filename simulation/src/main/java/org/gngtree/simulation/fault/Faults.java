package org.gngtree.simulation.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.gngtree.simulation.runtime.SimulatedNetwork;
import org.gngtree.simulation.runtime.SimulatedProcess;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.jspecify.annotations.Nullable;

/** Carries out faults. Each one takes effect at once, without blocking, and returns the action that ends it. */
public final class Faults {
    private final SimulatedCluster cluster;
    private final Client client;
    private final SimulationRandom random;
    private final DataLossGuard guard;
    private final Map<String, SortedMap<String, SimulatedFile>> backups = new HashMap<>();
    private final List<CompletableFuture<Void>> operatorTasks = new ArrayList<>();

    public Faults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.client = new Client(cluster);
        this.random = cluster.getRandom();
        this.guard = new DataLossGuard(cluster);
    }

    /** Injects a fault of {@code kind} on or around {@code node}. Returns nothing if it does not apply at present. */
    public Optional<Runnable> injectFault(FaultKind kind, SimulatedNode node) {
        Machine machine = node.getMachine();
        return Optional.ofNullable(
                switch (kind) {
                    case KILL -> stopNodes(List.of(node), Machine::killProcess);
                    case POWER_LOSS -> stopNodes(List.of(node), Machine::cutPower);
                    case POWER_LOSS_EVERYWHERE -> stopNodes(cluster.listNodes(_ -> true), Machine::cutPower);
                    case ZONE_OUTAGE -> disableNodes(listZone(node));
                    case PAUSE, LONG_PAUSE -> pauseNodes(List.of(node));
                    case TWO_WAY_PARTITION -> partitionNodes(drawGroup(node), true, true);
                    case ONE_WAY_PARTITION -> {
                        boolean blocksOutgoing = random.nextBoolean();
                        yield partitionNodes(drawGroup(node), blocksOutgoing, !blocksOutgoing);
                    }
                    case PARTIAL_PARTITION ->
                        cutLinks(drawGroup(node), drawGroup(random.drawElement(cluster.getNodes())));
                    case LOSS_AND_DELAY -> degradeLinks(drawGroup(node));
                    case ELECTION -> {
                        cluster.getLogGroup().deposeLeader();
                        yield Faults::skipRecovery;
                    }
                    case CLOCK_JUMP -> {
                        machine.setWallClockOffset(
                                (random.nextBoolean() ? 1 : -1) * random.drawLogUniform(1000, 400L * 86_400_000));
                        yield () -> machine.setWallClockOffset(0);
                    }
                    case SLOW_DISK -> {
                        machine.setDiskSlowdown((int) random.drawLogUniform(10, 500));
                        yield () -> machine.setDiskSlowdown(1);
                    }
                    case FULL_DISK -> {
                        machine.getDisk().fillSpace(random.drawLogUniform(1, 20_000) - 1);
                        yield machine.getDisk()::freeSpace;
                    }
                    case CORRUPT_FILES -> corruptFiles(node);
                    case EMPTY_DISK -> restoreDisk(node, Collections.emptySortedMap());
                    case OLD_DISK -> restoreDisk(node, backups.get(node.getName()));
                    case SHARD_LOSS -> destroyShard();
                    case CHUNK_LOSS -> destroyChunk();
                    case ADD_WORKER -> {
                        cluster.addWorker(node.getDescriptor().zone());
                        yield Faults::skipRecovery;
                    }
                    case DRAIN_WORKER -> drainWorker(node);
                    case REPLACE_WORKER -> replaceWorker(node);
                });
    }

    /** Takes the backup to which a later {@link FaultKind#OLD_DISK} returns. */
    void backUpDisk(SimulatedNode node) {
        backups.put(node.getName(), node.getMachine().getDisk().copyFiles());
    }

    /** Blocks until the API calls that operator actions have started are complete. */
    public void awaitOperator() {
        List.copyOf(operatorTasks).forEach(CompletableFuture::join);
    }

    /** Returns all nodes in the zone of {@code node}. */
    public List<SimulatedNode> listZone(SimulatedNode node) {
        return cluster.listNodes(other ->
                other.getDescriptor().zone().equals(node.getDescriptor().zone()));
    }

    /** Makes {@code nodes} unreachable by a kill, a power loss, a pause or a partition. */
    public Runnable disableNodes(List<SimulatedNode> nodes) {
        return switch (random.nextInt(6)) {
            case 0 -> stopNodes(nodes, Machine::killProcess);
            case 1 -> stopNodes(nodes, Machine::cutPower);
            case 2 -> pauseNodes(nodes);
            case 3 -> partitionNodes(nodes, true, false);
            case 4 -> partitionNodes(nodes, false, true);
            default -> partitionNodes(nodes, true, true);
        };
    }

    /** Ends a fault whose consequences the cluster must repair by itself. */
    private static void skipRecovery() {}

    private Runnable stopNodes(List<SimulatedNode> nodes, Consumer<Machine> stop) {
        nodes.forEach(node -> stop.accept(node.getMachine()));
        return () -> nodes.forEach(cluster::startNode);
    }

    private static Runnable pauseNodes(List<SimulatedNode> nodes) {
        List<SimulatedProcess> processes =
                nodes.stream().map(node -> node.getMachine().getProcess()).toList();
        processes.forEach(SimulatedProcess::pauseProcess);
        return () -> processes.forEach(SimulatedProcess::resumeProcess);
    }

    private Runnable partitionNodes(List<SimulatedNode> nodes, boolean blocksOutgoing, boolean blocksIncoming) {
        Set<String> side = collectNames(nodes);
        return cluster.getNetwork()
                .addPartition((source, target) -> side.contains(source) != side.contains(target)
                        && (side.contains(source) ? blocksOutgoing : blocksIncoming));
    }

    private Runnable cutLinks(List<SimulatedNode> firstNodes, List<SimulatedNode> secondNodes) {
        Set<String> first = collectNames(firstNodes);
        Set<String> second = collectNames(secondNodes);
        return cluster.getNetwork()
                .addPartition((source, target) -> !source.equals(target)
                        && ((first.contains(source) && second.contains(target))
                                || (second.contains(source) && first.contains(target))));
    }

    private Runnable degradeLinks(List<SimulatedNode> nodes) {
        long maxDelayNanos = random.drawNanos(Duration.ofMillis(1), Duration.ofSeconds(2));
        return cluster.getNetwork()
                .addDegradation(
                        new SimulatedNetwork.Degradation(collectNames(nodes), random.nextDouble(0.3), maxDelayNanos));
    }

    /** Returns {@code node} alone, or with a random share of the other nodes. */
    private List<SimulatedNode> drawGroup(SimulatedNode node) {
        double share = random.nextBoolean() ? 0 : random.nextDouble(0.6);
        return cluster.listNodes(other -> other.equals(node) || random.drawChance(share));
    }

    private static Set<String> collectNames(List<SimulatedNode> nodes) {
        return nodes.stream().map(SimulatedNode::getName).collect(Collectors.toSet());
    }

    private @Nullable Runnable corruptFiles(SimulatedNode node) {
        SortedMap<String, SimulatedFile> files = node.getMachine().getDisk().getFiles();
        List<String> blobNames =
                files.keySet().stream().filter(BlobNames::isBlobName).toList();
        boolean hasDamaged = false;
        for (String name : random.drawElements(blobNames, (int) random.drawLogUniform(1, 20))) {
            if (guard.permitLoss(node, List.of(name))) {
                cluster.getTrace().writeLog("fault", "damages " + name + " on " + node.getName());
                Objects.requireNonNull(files.get(name)).damageContents(random);
                hasDamaged = true;
            }
        }
        return hasDamaged ? Faults::skipRecovery : null;
    }

    private @Nullable Runnable restoreDisk(SimulatedNode node, @Nullable SortedMap<String, SimulatedFile> backup) {
        if (backup == null) {
            return null;
        }
        SimulatedDisk disk = node.getMachine().getDisk();
        List<String> lostNames = disk.getFiles().keySet().stream()
                .filter(name -> !backup.containsKey(name) || backup.get(name).isDamaged())
                .toList();
        if (!guard.permitLoss(node, lostNames)) {
            return null;
        }
        Runnable recovery = stopNodes(List.of(node), Machine::cutPower);
        disk.replaceFiles(backup);
        return recovery;
    }

    private @Nullable Runnable destroyShard() {
        List<String> shardNames = cluster.getCommittedCatalog().blobs().keySet().stream()
                .filter(BlobKind.INDEX::matchesName)
                .toList();
        if (shardNames.isEmpty() || guard.hasLostChunk()) {
            return null;
        }
        destroyAllReplicas(random.drawElement(shardNames), file -> file.damageContents(random));
        return Faults::skipRecovery;
    }

    private @Nullable Runnable destroyChunk() {
        List<String> chunkNames = guard.listRestorableChunks();
        if (chunkNames.isEmpty()) {
            return null;
        }
        String name = random.drawElement(chunkNames);
        guard.recordChunkLoss(name);
        destroyAllReplicas(name, file -> file.damageContents(random));
        cluster.getTrace().incrementCounter("destroyed chunks");
        return Faults::skipRecovery;
    }

    /** Empties all row files, and from now on each new one. */
    public void destroyRowFiles() {
        ClusterListener destroyer = new ClusterListener() {
            @Override
            public void observeDiskOperation(
                    SimulatedNode node,
                    SimulatedDisk.Operation operation,
                    String fileName,
                    @Nullable SimulatedFile file) {
                if (file != null && operation == SimulatedDisk.Operation.RENAME) {
                    truncateRowFile(fileName, file);
                }
            }
        };
        cluster.addListener(destroyer);
        cluster.getNodes()
                .forEach(node -> node.getMachine().getDisk().getFiles().forEach(Faults::truncateRowFile));
    }

    private static void truncateRowFile(String name, SimulatedFile file) {
        if (BlobKind.ROWS.matchesName(name)) {
            file.truncateContents(0);
        }
    }

    /** Truncates or deletes every replica of a file. Damage to single blocks could leave each row readable somewhere. */
    public void destroyFile(String fileName) {
        destroyAllReplicas(fileName, file -> file.truncateContents(random.nextInt(file.getSize())));
    }

    private void destroyAllReplicas(String fileName, Consumer<SimulatedFile> damage) {
        cluster.getTrace().writeLog("fault", "destroys every replica of " + fileName);
        for (SimulatedNode node : cluster.getNodes()) {
            SimulatedDisk disk = node.getMachine().getDisk();
            SimulatedFile file = disk.getFiles().get(fileName);
            if (file != null && random.nextBoolean()) {
                damage.accept(file);
            } else if (file != null) {
                disk.destroyFile(fileName);
            }
        }
    }

    private @Nullable Runnable drainWorker(SimulatedNode node) {
        if (!node.isWorker() || !cluster.getCommittedCatalog().members().containsKey(node.getName())) {
            return null;
        }
        CompletableFuture<Void> end = new CompletableFuture<>();
        operatorTasks.add(client.startTask(() -> {
            setDraining(node, true);
            end.join();
            setDraining(node, false);
        }));
        return () -> end.complete(null);
    }

    private void setDraining(SimulatedNode node, boolean draining) {
        // Without a key, an attempt that has timed out could take effect after the next call.
        String key = "draining-" + node.getName() + "-" + draining + "-"
                + cluster.getLoop().getNowNanos();
        try {
            client.runWithRetries(
                    "set draining of " + node.getName() + " to " + draining,
                    api -> api.setDraining(node.getName(), draining, key));
        } catch (ApiException error) {
            // Too few workers would remain, or the worker has been replaced in the meantime.
            if (error.getCode() != ErrorCode.CONFLICT && error.getCode() != ErrorCode.NOT_FOUND) {
                throw error;
            }
        }
    }

    private @Nullable Runnable replaceWorker(SimulatedNode node) {
        if (!node.isWorker()
                || !guard.permitLoss(
                        node, node.getMachine().getDisk().getFiles().keySet())) {
            return null;
        }
        cluster.retireNode(node);
        return () -> {
            cluster.addWorker(node.getDescriptor().zone());
            operatorTasks.add(client.startTask(() -> removeWorker(node.getName())));
        };
    }

    private void removeWorker(String name) {
        // The leader refuses until the worker has been unresponsive for a while, and a delayed registration may undo
        // it.
        do {
            try {
                client.runWithRetries("remove " + name, api -> api.removeNode(name, null));
            } catch (ApiException error) {
                if (error.getCode() != ErrorCode.CONFLICT && error.getCode() != ErrorCode.NOT_FOUND) {
                    throw error;
                }
            }
            client.sleep(Duration.ofSeconds(2));
        } while (cluster.getCommittedCatalog().members().containsKey(name));
    }
}

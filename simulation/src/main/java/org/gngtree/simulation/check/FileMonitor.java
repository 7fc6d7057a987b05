package org.gngtree.simulation.check;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.MemberCommands;
import org.gngtree.cluster.membership.HistoryMarker;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.OrphanedFiles;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.jspecify.annotations.Nullable;

/** Watches all disks, and checks that a file name always stands for the same bytes, apart from the two forms of a cell file. */
public final class FileMonitor implements ClusterListener {
    /** The header without its instance id, the prefix of the first frame, and the dimension. */
    private static final int CELL_FORM_OFFSET = 19 + 8 + 4;

    private final SimulatedCluster cluster;
    private final Map<String, byte[]> originalContents = new HashMap<>();

    private final Map<String, Set<String>> writersByName = new HashMap<>();

    /** The last catalog of each cluster id. */
    private final Map<UUID, Catalog> catalogsByCluster = new HashMap<>();

    public FileMonitor(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void observeDiskOperation(
            SimulatedNode node, SimulatedDisk.Operation operation, String fileName, @Nullable SimulatedFile file) {
        if (file == null || !BlobNames.isBlobName(fileName)) {
            return;
        }
        if (operation == SimulatedDisk.Operation.RENAME) {
            writersByName.computeIfAbsent(fileName, _ -> new HashSet<>()).add(node.getName());
            originalContents.computeIfAbsent(getContentKey(fileName, file), _ -> file.getContents());
            cluster.getTrace()
                    .require(
                            isOriginal(fileName, file),
                            "file-changed",
                            () -> node.getName() + " stored other bytes than before under " + fileName);
        } else if (operation == SimulatedDisk.Operation.DELETE) {
            checkDeletion(node, fileName, file);
        }
    }

    @Override
    public void observeCommand(SimulatedNode leader, Command command, boolean committed) {
        catalogsByCluster.put(cluster.getLogGroup().getClusterId(), cluster.getCommittedCatalog());
        if (committed && command instanceof MemberCommands.ChangeReplicas(var changes)) {
            changes.stream()
                    .filter(change -> BlobKind.CHUNK.matchesName(change.blobName()))
                    .forEach(this::checkReplicaChange);
        }
    }

    /** A worker that is not draining stays a replica until enough others have stored the chunk. */
    private void checkReplicaChange(MemberCommands.ChangeReplicas.Change change) {
        boolean dropsIntactReplica = change.expectedReplicas().stream()
                .anyMatch(worker -> !change.replicas().contains(worker)
                        && acceptsData(worker)
                        && cluster.hasIntactFile(worker, change.blobName()));
        if (dropsIntactReplica) {
            Set<String> writers = writersByName.getOrDefault(change.blobName(), Set.of());
            cluster.getTrace().incrementCounter("chunk moves");
            cluster.getTrace()
                    .require(
                            writers.containsAll(change.replicas())
                                    && change.replicas().size()
                                            >= Math.min(cluster.getShape().workerCount(), cluster.getReplicaCount()),
                            "replica-dropped",
                            () -> change + " is committed, but only " + writers + " have stored the file");
        }
    }

    private boolean acceptsData(String worker) {
        Member member = cluster.getCommittedCatalog().members().get(worker);
        return member != null && member.acceptsData();
    }

    /** Describes a file that lacks replicas, differs from its original or is garbage; returns null if there is none. */
    public @Nullable String findStorageProblem() {
        Catalog catalog = cluster.getCommittedCatalog();
        int replicaCount = cluster.getReplicaCount();
        for (Blob blob : catalog.blobs().values()) {
            if (new HashSet<>(blob.replicas()).size() != replicaCount) {
                return blob + " should have " + replicaCount + " replicas";
            }
            for (String replica : blob.replicas()) {
                if (!holdsOriginal(cluster.getNode(replica), blob.name())) {
                    return "the replica of " + blob + " on " + replica + " is missing or damaged";
                }
            }
        }
        for (SimulatedNode node : cluster.getNodes()) {
            SimulatedDisk disk = node.getMachine().getDisk();
            for (String name : disk.getFiles().keySet()) {
                Blob blob = catalog.blobs()
                        .get(
                                BlobKind.ROWS.matchesName(name) || BlobKind.CELLS.matchesName(name)
                                        ? BlobNames.getSiblingName(name, BlobKind.INDEX)
                                        : name);
                // Every node may keep the manifests of the retained versions.
                boolean isExpected = blob == null
                        ? HistoryMarker.isMarkerName(name)
                                || OrphanedFiles.isHistoryMarkerName(name)
                                || BlobStore.isArchivedFileName(name)
                                || marksDamagedFile(name, disk)
                        : blob.replicas().contains(node.getName()) || BlobKind.MANIFEST.matchesName(name);
                if (!isExpected) {
                    return name + " on " + node.getName() + " is garbage";
                }
            }
        }
        return null;
    }

    private static boolean marksDamagedFile(String name, SimulatedDisk disk) {
        String markedName = name.substring(name.indexOf('-') + 1);
        return name.startsWith("damaged-")
                && disk.getFiles().containsKey(markedName)
                && !disk.hasIntactFile(markedName);
    }

    private void checkDeletion(SimulatedNode node, String fileName, SimulatedFile file) {
        Blob blob = cluster.getCommittedCatalog().blobs().get(fileName);
        if (blob != null
                && blob.replicas().contains(node.getName())
                && isOriginal(fileName, file)
                && !isFormerGarbage(node, fileName)) {
            cluster.getTrace()
                    .require(
                            cluster.getNodes().stream().anyMatch(other -> holdsOriginal(other, fileName)),
                            "file-deleted",
                            () -> node.getName() + " deleted the last intact replica of " + blob);
        }
    }

    /** Until a process from before a forced recovery adopts the restored catalog, it deletes the files that its own history no longer lists. */
    private boolean isFormerGarbage(SimulatedNode node, String fileName) {
        UUID clusterId = HistoryMarker.findClusterId(
                        node.getMachine().getDisk().getFiles().keySet())
                .orElse(new UUID(0, 0));
        Catalog catalog = catalogsByCluster.get(clusterId);
        UUID currentId = cluster.getLogGroup().getClusterId();
        return !node.getClusterIdAtStart().equals(currentId)
                && !clusterId.equals(currentId)
                && catalog != null
                && !catalog.blobs().containsKey(fileName);
    }

    private boolean holdsOriginal(SimulatedNode node, String fileName) {
        SimulatedFile file = node.getMachine().getDisk().getFiles().get(fileName);
        return file != null && isOriginal(fileName, file);
    }

    private boolean isOriginal(String fileName, SimulatedFile file) {
        return Arrays.equals(originalContents.get(getContentKey(fileName, file)), file.getContents());
    }

    /** Adds to the name of a cell file the byte that tells exact cells from decoded ones. */
    private static String getContentKey(String name, SimulatedFile file) {
        int formPosition = CELL_FORM_OFFSET + name.length();
        return BlobKind.CELLS.matchesName(name) && formPosition < file.getSize()
                ? name + "/" + file.getContents()[formPosition]
                : name;
    }
}

package org.gngtree.cluster.orphan;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.OrphanReport;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.OrphanedFiles;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the irreplaceable {@link OrphanedFiles} at their replica count, from feature level 2 on. The catalog does not list them, so their
 * holders compare their lists. The first holder copies a file that has lacked a copy in two passes, which are one repair delay apart. Used
 * by one thread. See journal/K600-orphan-repair.md.
 */
public final class OrphanRepair {
    private final NodeContext node;
    private final BlobReplicator replicator;
    private final OrphanedFiles orphans;
    private final OrphanService service;
    private final OrphanDrainer drainer;

    /** The files that lacked a copy in the last pass. */
    private Set<String> degradedNames = Set.of();

    /** The state in which the last pass got all replies and found no such file. A pass calls every worker, so it is not repeated in that state. */
    private @Nullable ClusterState healthyState;

    public OrphanRepair(
            NodeContext node,
            BlobReplicator replicator,
            OrphanedFiles orphans,
            OrphanService service,
            OrphanDrainer drainer) {
        this.node = node;
        this.replicator = replicator;
        this.orphans = orphans;
        this.service = service;
        this.drainer = drainer;
    }

    public void start() {
        node.tasks()
                .repeatWhile(
                        "Repairing orphaned files", () -> true, node.settings().repairDelay(), this::repairFiles);
    }

    private void repairFiles() {
        Catalog catalog = node.getCatalog();
        List<String> names = orphans.listSizes().keySet().stream()
                .filter(name -> BlobKind.fromName(name).getReplication() == BlobKind.Replication.IRREPLACEABLE
                        && !catalog.blobs().containsKey(name))
                .toList();
        Set<String> dueNames = degradedNames;
        degradedNames = new TreeSet<>();
        if (names.isEmpty() || catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2) {
            return;
        }
        List<String> workers = catalog.listAcceptingWorkers().stream()
                .filter(worker -> !node.catalogClient().hasHeartbeatTimedOut(worker))
                .toList();
        ClusterState state = new ClusterState(workers, catalog.orphanReports());
        if (state.equals(healthyState)) {
            return;
        }
        SortedMap<String, OrphanService.NodeFiles> filesByWorker = service.collectFiles(catalog, workers);
        for (String name : names) {
            List<String> holders = drainer.listHolders(name, filesByWorker);
            if (holders.indexOf(node.getName()) == 0
                    && !(replicator.getPlacement(catalog).isSufficient(holders)
                            && listDamagedHolders(name, filesByWorker).isEmpty())
                    && filesByWorker.values().stream().noneMatch(files -> files.hasPurged(name))) {
                degradedNames.add(name);
                if (dueNames.contains(name)) {
                    Tasks.tryAction("Repairing " + name, () -> repairFile(catalog, name, filesByWorker));
                }
            }
        }
        healthyState = degradedNames.isEmpty() && filesByWorker.size() == workers.size() ? state : null;
    }

    /** Replaced copies may suffice, which the next pass finds out. */
    private void repairFile(Catalog catalog, String name, Map<String, OrphanService.NodeFiles> filesByWorker) {
        service.checkFile(name);
        boolean hasReplacedCopy = false;
        for (String holder : listDamagedHolders(name, filesByWorker)) {
            hasReplacedCopy |= drainer.trySendCopy(catalog, name, holder);
        }
        if (!hasReplacedCopy) {
            drainer.copyFile(catalog, name, filesByWorker);
        }
    }

    private static List<String> listDamagedHolders(String name, Map<String, OrphanService.NodeFiles> filesByWorker) {
        return filesByWorker.entrySet().stream()
                .filter(entry -> entry.getValue().sizes().getOrDefault(name, -1L) == 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** A report changes when its node loses a file or finds one damaged. */
    private record ClusterState(List<String> liveWorkers, Map<String, OrphanReport> reports) {}
}

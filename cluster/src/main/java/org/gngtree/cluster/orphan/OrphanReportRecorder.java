package org.gngtree.cluster.orphan;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.OrphanReport;
import org.gngtree.cluster.membership.Heartbeat;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.membership.UnknownWorkers;
import org.gngtree.cluster.storage.LostEdits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the {@link OrphanReport}s of the heartbeats. Runs on the leader, on one thread.
 *
 * <p>Every node awaits the members without a report, but knows nothing of the workers that were added after the backup. The first reports
 * are therefore withheld while those, together with the silent members, can hold all replicas of a file. See journal/K723-late-workers.md.
 */
public final class OrphanReportRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(OrphanReportRecorder.class);

    private final NodeContext node;
    private final Leadership leadership;
    private List<String> loggedWorkers = List.of();

    public OrphanReportRecorder(NodeContext node, Leadership leadership) {
        this.node = node;
        this.leadership = leadership;
    }

    /** Commits the reports that differ from those in the catalog. */
    public void recordReports() {
        Catalog catalog = leadership.getCatalog();
        SortedMap<String, OrphanReport> changedReports = new TreeMap<>();
        for (String name : catalog.members().keySet()) {
            leadership
                    .findHeartbeat(name)
                    .map(Heartbeat::orphans)
                    .filter(report -> !report.equals(catalog.orphanReports().get(name)))
                    .ifPresent(report -> changedReports.put(name, report));
        }
        if (!changedReports.isEmpty()
                && (LostEdits.hasWorkerReport(catalog) || !awaitsAddedWorkers(catalog, changedReports))) {
            leadership.commitCommand(new OrphanReport.RecordOrphanReports(changedReports));
        }
    }

    /** Zones are ignored, and the lowest replica count applies, because the placement of the lost history is unknown. */
    private boolean awaitsAddedWorkers(Catalog catalog, Map<String, OrphanReport> newReports) {
        List<String> silentWorkers = Stream.concat(
                        UnknownWorkers.collectWorkers(node, catalog, newReports.keySet()).keySet().stream(),
                        catalog.listWorkers().stream())
                .filter(name -> !newReports.containsKey(name)
                        || !newReports.get(name).historyId().equals(catalog.findHistoryId()))
                .toList();
        long replacedCount = newReports.values().stream()
                .filter(report -> report.replacedDirectory() != null)
                .count();
        boolean isWaiting = silentWorkers.size() + replacedCount >= catalog.findMinReplicaCount(1)
                && silentWorkers.stream()
                        .anyMatch(name -> !catalog.members().containsKey(name)
                                || Optional.ofNullable(catalog.orphanReports().get(name))
                                        .filter(OrphanReport::isPlaceholder)
                                        .isPresent());
        if (isWaiting && !silentWorkers.equals(loggedWorkers)) {
            loggedWorkers = silentWorkers;
            LOG.warn(
                    "The restored datasets wait for {}; start and adopt these workers, or run 'gngtree node remove'",
                    silentWorkers);
        }
        return isWaiting;
    }
}

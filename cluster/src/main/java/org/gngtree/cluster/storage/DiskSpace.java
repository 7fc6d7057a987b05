package org.gngtree.cluster.storage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.Heartbeat;
import org.gngtree.cluster.membership.Leadership;

/** The usable space of the workers that accept data, according to the heartbeats that the leader has received. */
public final class DiskSpace {
    /** In descending order. Workers on one volume have equal shares of it. */
    private final List<Long> usableBytes = new ArrayList<>();

    /** A worker without a report has unlimited space. */
    private final Map<String, Long> usableBytesByWorker = new HashMap<>();

    private long oldestRevision = Long.MAX_VALUE;
    private boolean hasPendingReports;

    public DiskSpace(Leadership leadership) {
        Map<Volume, List<Heartbeat>> reportsByVolume = new HashMap<>();
        for (Member member : leadership.getCatalog().members().values()) {
            if (!member.acceptsData()) {
                continue;
            }
            NodeDescriptor worker = member.descriptor();
            usableBytesByWorker.put(worker.name(), Long.MAX_VALUE);
            Optional<Heartbeat> heartbeat = leadership.findHeartbeat(worker.name());
            hasPendingReports |= heartbeat.isEmpty() && !leadership.hasHeartbeatTimedOut(worker.name());
            oldestRevision = Math.min(
                    oldestRevision, heartbeat.map(Heartbeat::reconciledRevision).orElse(Long.MAX_VALUE));
            String host = worker.address().replaceFirst(":\\d+$", "");
            heartbeat.ifPresent(report -> reportsByVolume
                    .computeIfAbsent(new Volume(host, report.volumeId()), _ -> new ArrayList<>())
                    .add(report));
        }
        for (List<Heartbeat> reports : reportsByVolume.values()) {
            for (Heartbeat report : reports) {
                long shareBytes = report.usableDiskBytes() / reports.size();
                usableBytes.add(shareBytes);
                usableBytesByWorker.put(report.node(), shareBytes);
            }
        }
        usableBytes.sort(Comparator.reverseOrder());
    }

    /** Returns whether a worker has neither reported to this leader nor timed out. */
    public boolean hasPendingReports() {
        return hasPendingReports;
    }

    /** Returns the size of the files that are newer than some report, which may therefore count their space as free. */
    public long countUnreportedBytes(Catalog catalog) {
        return catalog.blobs().values().stream()
                .filter(blob -> blob.findLastReplicaRevision() > oldestRevision)
                .mapToLong(Blob::size)
                .sum();
    }

    public int getReportCount() {
        return usableBytes.size();
    }

    public long getTotalBytes() {
        return sumUsableBytes(0);
    }

    /** Returns how many bytes fit with {@code replicaCount} replicas, each on another worker. */
    public long computeCapacity(int replicaCount) {
        // The largest workers hold at most one replica each, and the others must hold the remaining replicas.
        return IntStream.range(0, replicaCount)
                .mapToLong(largeCount -> sumUsableBytes(largeCount) / (replicaCount - largeCount))
                .min()
                .orElseThrow();
    }

    /** Returns how many workers report at least {@code minBytes}. */
    public long countWorkersWithSpace(long minBytes) {
        return usableBytes.stream().filter(bytes -> bytes >= minBytes).count();
    }

    /** Returns whether full disks prevent the replicas or the zones that a new file needs, whatever the unresponsive workers have. */
    public boolean isExhausted(long fileBytes, Placement placement) {
        List<String> workers = usableBytesByWorker.entrySet().stream()
                .filter(entry -> entry.getValue() >= fileBytes)
                .map(Map.Entry::getKey)
                .toList();
        return workers.size() < usableBytesByWorker.size() && !placement.isSufficient(workers);
    }

    /** Sums in floating point, because elastic file systems report up to 2^63 bytes. */
    private long sumUsableBytes(int skippedCount) {
        return (long) usableBytes.stream()
                .skip(skippedCount)
                .mapToDouble(Long::doubleValue)
                .sum();
    }

    private record Volume(String host, long volumeId) {}
}

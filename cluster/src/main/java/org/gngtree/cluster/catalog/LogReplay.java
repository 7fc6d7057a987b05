package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.pcollections.TreePMap;

/**
 * The stored log of a coordinator, as a committed catalog and the entries after it. The catalogs that it yields share their
 * unchanged parts with {@code base}.
 *
 * @param entries may be uncommitted
 */
public record LogReplay(Catalog base, List<byte[]> entries) {
    /** Starts from the snapshot of {@code log}, which takes the memory of a whole catalog. */
    public static LogReplay decodeLog(ReplicatedLog.StoredLog log) {
        byte[] snapshot = log.snapshot();
        return new LogReplay(
                snapshot == null ? Catalog.EMPTY : CatalogFormat.decodeValue(snapshot, Catalog.class),
                listEntries(log));
    }

    /** Starts from the latest of {@code committedCatalogs} that has reached the snapshot of {@code log} and agrees with its entries. */
    public static Optional<LogReplay> continueCatalog(ReplicatedLog.StoredLog log, List<Catalog> committedCatalogs) {
        if (committedCatalogs.isEmpty()) {
            return Optional.empty();
        }
        byte[] snapshot = log.snapshot();
        long snapshotRevision = snapshot == null
                ? 0
                : CatalogFormat.decodeValue(snapshot, SnapshotHeader.class).revision();
        List<byte[]> entries = listEntries(log);
        LogReplay latest = null;
        for (Catalog catalog : committedCatalogs) {
            if (catalog.revision() < snapshotRevision
                    || (latest != null && latest.base.revision() >= catalog.revision())) {
                continue;
            }
            int appliedCount = (int) Math.min(entries.size(), catalog.revision() - snapshotRevision);
            if (appliedCount == 0
                    || catalog.includesPosition(LogEntry.fromBytes(entries.get(appliedCount - 1))
                            .createPosition(snapshotRevision + appliedCount))) {
                latest = new LogReplay(catalog, entries.subList(appliedCount, entries.size()));
            }
        }
        return Optional.ofNullable(latest);
    }

    /** Applies all entries, and keeps only what is small. */
    public Outcome computeOutcome() {
        Catalog end = base;
        HistoryPosition lastVersionChange = base.findPosition();
        for (byte[] bytes : entries) {
            Catalog previous = end;
            end = LogEntry.fromBytes(bytes).applyTo(previous, bytes).catalog();
            if (!end.tombstones().equals(previous.tombstones())
                    || !listVersions(end).equals(listVersions(previous))) {
                lastVersionChange = end.findPosition();
            }
        }
        return new Outcome(createOutline(end), base.revision(), lastVersionChange);
    }

    /** Returns the catalog of this log that is nearest to {@code revision}. */
    public Catalog replayTo(long revision) {
        int entryCount = Math.clamp(revision - base.revision(), 0, entries.size());
        return new CatalogUpdate(null, base.revision(), entries.subList(0, entryCount)).applyEntries(base);
    }

    private static List<byte[]> listEntries(ReplicatedLog.StoredLog log) {
        return log.commands().stream()
                .filter(command -> LogEntry.fromBytes(command.bytes()).fencingTerm() == command.term())
                .map(ReplicatedLog.StoredCommand::bytes)
                .toList();
    }

    private static Map<String, List<Version>> listVersions(Catalog catalog) {
        return catalog.datasets().values().stream()
                .filter(dataset -> !dataset.versions().isEmpty())
                .collect(Collectors.toMap(Dataset::name, Dataset::versions));
    }

    private static Catalog createOutline(Catalog catalog) {
        return new Catalog(
                catalog.revision(),
                catalog.historyHash(),
                catalog.leaderStarts(),
                catalog.lastId(),
                catalog.members(),
                TreePMap.empty(),
                TreePMap.empty(),
                TreePMap.empty(),
                TreePMap.empty(),
                TreePMap.empty(),
                TreePMap.empty(),
                catalog.minReplicaCount(),
                catalog.requiredRecovery(),
                catalog.epochStart());
    }

    /**
     * What the entries lead to.
     *
     * @param outline the history and the members at the end of the log, without any data
     * @param committedRevision the highest revision that is known to be committed
     * @param lastVersionChange the last entry that adds or retires a version or deletes a dataset, or else the position of the base
     */
    public record Outcome(Catalog outline, long committedRevision, HistoryPosition lastVersionChange) {}

    /** Without the annotation, Jackson would buffer the other fields of the snapshot. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    private record SnapshotHeader(long revision) {}
}

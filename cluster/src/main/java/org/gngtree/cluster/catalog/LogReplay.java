package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;
import java.util.Optional;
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
        long committedRevision = base.revision();
        HistoryPosition lastServable = base.findPosition();
        for (byte[] bytes : entries) {
            Catalog previous = end;
            LogEntry entry = LogEntry.fromBytes(bytes);
            end = entry.applyTo(previous, bytes).catalog();
            if (entry.command() instanceof RecordCommit(HistoryPosition position)
                    && position.revision() > committedRevision) {
                committedRevision = position.revision();
                lastServable = position;
            } else if (!CatalogFormat.hasCommitRecords(bytes)
                    && VersionChanges.differsFrom(previous, end.datasets(), end.tombstones())) {
                lastServable = end.findPosition();
            }
        }
        return new Outcome(createOutline(end), committedRevision, lastServable);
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

    private static Catalog createOutline(Catalog catalog) {
        return new Catalog(
                catalog.revision(),
                catalog.historyHash(),
                catalog.leaderStarts(),
                catalog.lastId(),
                catalog.featureLevel(),
                catalog.members(),
                catalog.memberChanges(),
                TreePMap.empty(),
                TreePMap.empty(),
                TreePMap.empty(),
                TreePMap.empty(),
                TreePMap.empty(),
                TreePMap.empty(),
                TreePMap.empty(),
                catalog.minReplicaCount(),
                catalog.requiredRecovery(),
                catalog.epochStart(),
                catalog.unrecordedChange(),
                TreePMap.empty(),
                TreePMap.empty(),
                TreePMap.empty(),
                null);
    }

    /**
     * What the entries lead to.
     *
     * @param outline the history and the members at the end of the log, without any data
     * @param committedRevision the highest revision that is known to be committed
     * @param lastServable includes every version of this log that a leader may have sent to a node. Only in the log of an earlier
     *     release can it follow {@code committedRevision}
     */
    public record Outcome(Catalog outline, long committedRevision, HistoryPosition lastServable) {}

    /** Without the annotation, Jackson would buffer the other fields of the snapshot. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    private record SnapshotHeader(long revision) {}
}

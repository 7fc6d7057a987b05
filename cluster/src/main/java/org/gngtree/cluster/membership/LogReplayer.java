package org.gngtree.cluster.membership;

import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Epoch;
import org.gngtree.cluster.catalog.LogReplay;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * Replays the stored log of a coordinator within the memory of its two catalogs, that of the state machine and the replica.
 * Thread-safe. See journal/K123-replay-memory.md.
 *
 * <p>A replay continues one of the two. Only before the state machine has loaded does it decode the snapshot, and the replica
 * loads none meanwhile. Its result either becomes the replica or is dropped.
 */
final class LogReplayer {
    private final ReplicatedLog log;
    private final Supplier<Catalog> stateMachineCatalog;
    private final CatalogReplica replica;
    private final SnapshotTransfer transfer;

    /** A replay can take as long as loading the catalog. */
    private volatile @Nullable Summary cachedSummary;

    LogReplayer(CatalogClient client, ReplicatedLog log, Supplier<Catalog> stateMachineCatalog) {
        this.log = log;
        this.stateMachineCatalog = stateMachineCatalog;
        this.replica = client.getReplica();
        this.transfer = client.getSnapshotTransfer();
    }

    Summary summarizeLog() {
        return replica.runWithSnapshotPermit(() -> {
            ReplicatedLog.StoredLog stored = readStoredLog();
            Summary summary = cachedSummary;
            if (summary == null
                    || summary.lastTerm() != stored.lastTerm()
                    || summary.lastIndex() != stored.lastIndex()) {
                summary = new Summary(
                        stored.lastTerm(),
                        stored.lastIndex(),
                        stored.voterSets(),
                        replayLog(stored, LogReplay::computeOutcome));
                cachedSummary = summary;
            }
            return summary;
        });
    }

    /** Moves the replica to at least {@code revision} of {@code epoch}, which is committed, unless {@code check} throws. */
    void advanceReplica(Epoch epoch, long revision, Consumer<Catalog> check) {
        replica.runWithSnapshotPermit(() -> {
            Catalog committed = replica.findCatalog(epoch)
                    .filter(current -> current.revision() >= revision)
                    .orElseGet(() -> replayLog(readStoredLog(), replay -> replay.replayTo(revision)));
            check.accept(committed);
            replica.adoptCatalog(epoch, committed);
            return true;
        });
    }

    private <T> T replayLog(ReplicatedLog.StoredLog stored, Function<LogReplay, T> action) {
        Catalog applied = stateMachineCatalog.get();
        List<Catalog> loadedCatalogs = Stream.concat(
                        replica
                                .findCatalog(new Epoch(
                                        replica.getAppliedRevision().epoch().clusterId(),
                                        stored.lastTerm() / ReplicatedLog.TERMS_PER_EPOCH))
                                .stream(),
                        Stream.of(applied))
                .filter(catalog -> catalog.revision() > 0)
                .toList();
        return transfer.runCodec(() ->
                action.apply(LogReplay.continueCatalog(stored, loadedCatalogs).orElseGet(() -> {
                    if (applied.revision() > 0) {
                        throw new ApiException(ErrorCode.UNAVAILABLE, "it is loading a snapshot");
                    }
                    return LogReplay.decodeLog(stored);
                })));
    }

    private ReplicatedLog.StoredLog readStoredLog() {
        try {
            return log.readStoredLog().join();
        } catch (CompletionException error) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "its log is unusable: " + error.getMessage());
        }
    }

    /** See {@link ReplicatedLog.StoredLog}. */
    record Summary(long lastTerm, long lastIndex, List<List<String>> voterSets, LogReplay.Outcome outcome) {
        Epoch computeEpoch() {
            return outcome.outline().findEpoch();
        }
    }
}

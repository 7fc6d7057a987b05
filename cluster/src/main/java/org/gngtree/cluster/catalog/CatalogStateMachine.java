package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.ReplicatedLog;

/** The catalog on a coordinator.  */
public final class CatalogStateMachine implements ReplicatedLog.StateMachine {

    /** Keeps an update well below the size limit of a message. A replica that lags by more receives a snapshot. */
    static final int MAX_RECENT_BYTES = 16 << 20;

    private final CatalogLog log = new CatalogLog(MAX_RECENT_BYTES);

    public Catalog getCatalog() {
        return log.getCatalog();
    }

    /** Returns a future that completes when the next command is applied. */
    public CompletableFuture<Boolean> getNextChange() {
        return log.getNextChange();
    }

    @Override
    public byte[] applyCommand(long term, byte[] command) {
        LogEntry entry = LogEntry.fromBytes(command);
        if (entry.fencingTerm() != term) {
            return CommandResult.CODEC
                    .encoder()
                    .apply(CommandResult.createRefusal(ErrorCode.UNAVAILABLE, "the leader changed"));
        }
        Catalog catalog = getCatalog();
        LogEntry.Transition transition = entry.applyTo(catalog, command);
        log.recordUpdate(catalog, new CatalogUpdate(null, catalog.revision(), List.of(command)), transition.catalog());
        return CommandResult.CODEC.encoder().apply(transition.result());
    }

    @Override
    public Supplier<byte[]> captureSnapshot() {
        return log.captureSnapshot();
    }

    @Override
    public void restoreSnapshot(byte[] restoredSnapshot) {
        Catalog restored = CatalogFormat.decodeValue(restoredSnapshot, Catalog.class);
        log.recordUpdate(restored, new CatalogUpdate(restoredSnapshot, restored.revision(), List.of()), restored);
        log.cacheSnapshot(restored, restoredSnapshot);
    }

    /** See {@link CatalogLog#countBytesAfter}. */
    public long countBytesAfter(Catalog earlier) {
        return log.countBytesAfter(earlier);
    }

    /** See {@link CatalogLog#createUpdate}. */
    public CatalogUpdate createUpdate(
            long revision, long historyHash, Function<Supplier<byte[]>, byte[]> encoderRunner) {
        return log.createUpdate(revision, historyHash, encoderRunner);
    }
}

package org.gngtree.cluster.catalog;

import java.util.Objects;
import java.util.zip.CRC32C;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the replicated log.
 *
 * @param fencingTerm the term of the leader that issued the command; it has no effect if appended in another term
 * @param leaderId see {@link HistoryPosition}; absent in format 2
 */
public record LogEntry(long fencingTerm, @Nullable Long leaderId, Command command) {
    /** Encodes this entry at the highest feature level of this program. */
    public byte[] toBytes() {
        return toBytes(FeatureLevels.SUPPORTED.max());
    }

    /** Encodes this entry so that every program with {@code featureLevel} can apply it, or throws. */
    public byte[] toBytes(int featureLevel) {
        int requiredLevel = RequiredLevels.findRequiredLevel(command);
        if (requiredLevel > featureLevel) {
            throw new ApiException(
                    ErrorCode.INTERNAL,
                    "the command needs feature level " + requiredLevel + ", but the cluster has feature level "
                            + featureLevel + "; run 'gngtree cluster finalize-upgrade' first");
        }
        return CatalogFormat.encodeValue(this, featureLevel);
    }

    public static LogEntry fromBytes(byte[] bytes) {
        return CatalogFormat.decodeValue(bytes, LogEntry.class);
    }

    /** Applies the command. A rejected command can only record its rejection. {@code bytes} is this entry's encoding. */
    Transition applyTo(Catalog catalog, byte[] bytes) {
        long historyHash = extendHistoryHash(catalog.historyHash(), bytes);
        HistoryPosition position = createPosition(catalog.revision() + 1);
        long appenderId = position.leaderId();
        try {
            CatalogEditor editor = new CatalogEditor(catalog, fencingTerm, CatalogFormat.hasDatasetRevisions(bytes));
            long value = command.applyTo(editor);
            if (CatalogFormat.hasCommitRecords(bytes)) {
                editor.trackVersionChange();
            }
            return new Transition(
                    editor.toCatalog(historyHash, appenderId), new CommandResult(position, value, null, ""));
        } catch (ApiException error) {
            CatalogEditor editor = new CatalogEditor(catalog, fencingTerm, CatalogFormat.hasDatasetRevisions(bytes));
            command.recordRejection(editor, error);
            return new Transition(
                    editor.toCatalog(historyHash, appenderId),
                    new CommandResult(position, 0, error.getCode(), String.valueOf(error.getMessage())));
        }
    }

    /** Returns the position of this entry, given that it creates {@code revision}. */
    HistoryPosition createPosition(long revision) {
        return new HistoryPosition(Objects.requireNonNullElse(leaderId, 0L), revision);
    }

    static long extendHistoryHash(long historyHash, byte[] entryBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(entryBytes);
        return historyHash * 0x9E3779B97F4A7C15L + checksum.getValue();
    }

    record Transition(Catalog catalog, CommandResult result) {}
}

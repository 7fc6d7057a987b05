package org.gngtree.cluster.catalog;

import java.util.zip.CRC32C;
import org.gngtree.api.ApiException;

/**
 * One entry of the replicated log.
 *
 * @param fencingTerm the term of the leader that issued the command; it has no effect if appended in another term
 */
public record LogEntry(long fencingTerm, Command command) {
    public byte[] toBytes() {
        return CatalogFormat.encodeValue(this);
    }

    public static LogEntry fromBytes(byte[] bytes) {
        return CatalogFormat.decodeValue(bytes, LogEntry.class);
    }

    /** Applies the command. A rejected command only advances the revision. {@code bytes} is this entry's encoding. */
    Transition applyTo(Catalog catalog, byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        long historyHash = catalog.historyHash() * 0x9E3779B97F4A7C15L + checksum.getValue();
        try {
            CatalogEditor editor = new CatalogEditor(catalog, fencingTerm);
            long value = command.applyTo(editor);
            return new Transition(
                    editor.toCatalog(historyHash), new CommandResult(catalog.revision() + 1, value, null, ""));
        } catch (ApiException error) {
            return new Transition(
                    new CatalogEditor(catalog, fencingTerm).toCatalog(historyHash),
                    new CommandResult(catalog.revision() + 1, 0, error.getCode(), String.valueOf(error.getMessage())));
        }
    }

    record Transition(Catalog catalog, CommandResult result) {}
}

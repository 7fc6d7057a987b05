package org.gngtree.cluster.catalog;

import org.jspecify.annotations.Nullable;

/**
 * Records that this log lacks a revision that a node has applied. Every later leader of the log then refuses requests,
 * whether or not it can reach that node.
 *
 * @param epoch the epoch that a forced recovery must exceed
 * @param lostEpoch the epoch of the revision that the log lacks; absent before format 5
 * @param message the error message of the refused requests
 */
public record RequireRecovery(long epoch, @Nullable Long lostEpoch, String message) implements Command {
    @Override
    public long applyTo(CatalogEditor editor) {
        if (editor.getBase().findRequiredRecovery(epoch).isEmpty()) {
            editor.setRequiredRecovery(this);
        }
        return 0;
    }
}

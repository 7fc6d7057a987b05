package org.gngtree.cluster.catalog;

/**
 * States that {@code position} is committed, which lets any log with this entry prove it without a leader. No node learns of a
 * change of the versions before such an entry is committed too. See journal/K15-queries-without-leader.md.
 */
public record RecordCommit(HistoryPosition position) implements Command {
    @Override
    public long applyTo(CatalogEditor editor) {
        editor.recordCommit(position.revision());
        return 0;
    }
}

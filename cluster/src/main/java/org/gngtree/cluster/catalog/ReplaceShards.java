package org.gngtree.cluster.catalog;

import java.util.List;

/** Applies {@link ReplaceShard} for each of {@code indexes}, in one log entry. */
public record ReplaceShards(List<Blob> indexes) implements Command {
    @Override
    public long applyTo(CatalogEditor editor) {
        indexes.forEach(index -> new ReplaceShard(index).applyTo(editor));
        return 0;
    }
}

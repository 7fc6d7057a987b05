package org.gngtree.core.search;

import org.gngtree.core.cells.BoxFilter;
import org.gngtree.core.cells.CellFile;
import org.gngtree.core.shard.ShardIndex;

/** The source of the {@link CellFile}s that speed up box queries. No answer needs one. */
public interface CellStore {

    /** Applies {@link CellFile#filterRows}. Returns false if {@code shard} has no readable cell file, and its codes must be scanned. */
    boolean filterRows(ShardIndex shard, BoxFilter filter);
}

package org.gngtree.core.shard;

import java.util.List;

/**
 * The attributes of one subtree. A column that is not listed is null in all rows.
 *
 * @param checksum the subtree's term of {@link ShardSummary#getAttributeChecksum}
 */
public record SubtreeColumns(List<ColumnFrames> columns, long checksum) {}

package org.gngtree.cluster.build.workspace;

import java.util.Map;
import java.util.stream.Stream;
import org.gngtree.core.data.RowBlock;

/**
 * The training sample of some tree nodes in one partition.
 *
 * @param pieces the rows by tree node id, possibly with those of other tree nodes. A piece that is not cached is read when the stream
 *     reaches it, so the stream must not be consumed in a unit of work.
 */
public record SelectedSample(int rowCount, Stream<Map<Integer, RowBlock>> pieces) {}

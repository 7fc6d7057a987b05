package org.gngtree.cluster.build.source;

import java.util.List;
import org.gngtree.core.attributes.ColumnSelector;

/**
 * The rows that the sources of build {@code buildId} must supply.
 *
 * @param partitions the slices of all its chunks
 * @param columns those that the rows carry as payloads; empty if no row has a value
 */
public record SourceInput(long buildId, int dimension, List<Partition> partitions, List<ColumnSelector> columns) {}

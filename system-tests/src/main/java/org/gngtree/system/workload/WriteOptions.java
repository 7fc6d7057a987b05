package org.gngtree.system.workload;

import java.time.Duration;

/**
 * The writes of a {@link Workload}.
 *
 * @param appendRowCount the mean size of each later import or generate request
 * @param interval the mean pause between appends and between rounds of builds
 */
public record WriteOptions(int appendRowCount, int leafSize, Duration interval) {}

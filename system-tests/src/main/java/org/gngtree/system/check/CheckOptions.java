package org.gngtree.system.check;

import java.util.List;

/**
 * What the checker cannot learn from the history.
 *
 * @param windows the times at which queries must succeed
 * @param listings file hashes from any nodes at any times
 * @param allowFailedBuilds true if the faults destroyed every replica of some input
 * @param allowDamagedFiles true if the faults corrupted or removed files, so that verify may report an invalid
 *     version before the audit
 */
public record CheckOptions(
        List<AvailabilityWindow> windows,
        List<FileListing> listings,
        boolean allowFailedBuilds,
        boolean allowDamagedFiles) {}

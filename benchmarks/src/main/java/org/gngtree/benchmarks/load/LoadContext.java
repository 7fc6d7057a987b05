package org.gngtree.benchmarks.load;

import java.util.List;
import org.gngtree.api.ClusterApi;

/**
 * A load and its target.
 *
 * @param clients one connection for each of the profile's clients
 * @param calibrationThreadCount the number of concurrent queries while range queries are calibrated
 */
public record LoadContext(
        LoadProfile profile,
        List<ClusterApi> clients,
        String dataset,
        ProbeSource probeSource,
        int calibrationThreadCount) {}
